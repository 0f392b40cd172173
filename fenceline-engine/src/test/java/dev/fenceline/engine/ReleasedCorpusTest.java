package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Replays blocks that releases 0.2.0 and 0.3.0 have executed. A failure means that a change of a
 * result or a row lacks its predicate in {@link ExecutionRules}. src/test/corpus/*-coverage.txt
 * list the fields and texts that occur.
 */
class ReleasedCorpusTest {
  /** Repeats the outcome of each recorded verification. */
  private record RecordedKeyring(Set<ByteString> invalidSignatures) implements Keyring {
    @Override
    public Principal getPrincipal() {
      return Principal.OPERATOR;
    }

    @Override
    public ByteString sign(Domain domain, ByteString message) {
      throw new UnsupportedOperationException("the engine signs nothing");
    }

    @Override
    public boolean verify(
        Principal signer, Domain domain, ByteString message, ByteString signature) {
      return !invalidSignatures.contains(
          ByteString.copyFromUtf8(signer.toString()).concat(message).concat(signature));
    }
  }

  @TestFactory
  Stream<DynamicTest> replaysVersion3WithTheReleasedReceiptsAndRows() throws IOException {
    return createTests(RecordedHistory.readCorpus(Path.of("src/test/corpus/0.2.0.gz"), false));
  }

  @TestFactory
  Stream<DynamicTest> replaysVersion4WithTheReleasedReceiptsAndRows() throws IOException {
    return createTests(RecordedHistory.readCorpus(Path.of("src/test/corpus/0.3.0.gz"), true));
  }

  private static Stream<DynamicTest> createTests(List<RecordedHistory> histories) {
    assertThat(histories).isNotEmpty();
    return IntStream.range(0, histories.size())
        .mapToObj(
            index ->
                DynamicTest.dynamicTest(
                    "history " + index, () -> replayHistory(histories.get(index))));
  }

  private static void replayHistory(RecordedHistory history) throws NoSuchAlgorithmException {
    var keyring = new RecordedKeyring(new HashSet<>());
    var verifier = new CertificateVerifier(history.config(), keyring);
    var store = new MemoryStateReader();
    var engine = new Engine(history.config(), history.group(), verifier, store, 0);
    int checkpointCount = 0;
    for (RecordedHistory.Block block : history.blocks()) {
      long sequence = block.input().sequence();
      keyring.invalidSignatures().addAll(block.invalidSignatures());
      BlockOutput output = engine.executeBlock(block.input());
      assertThat(engine.getLastReceipt())
          .as(() -> "the receipt of the results " + parseResults(output))
          .isEqualTo(block.receipt());
      ByteString stateDigest = ByteString.EMPTY;
      if (output.checkpoint() != null) {
        output.checkpoint().writeTo(store);
        engine.onCheckpointStored(sequence);
        stateDigest = computeStateDigest(store);
        if (++checkpointCount % 3 == 0) {
          engine = new Engine(history.config(), history.group(), verifier, store, 0);
        }
      }
      assertThat(stateDigest)
          .as("the digest of the rows at sequence=%d", sequence)
          .isEqualTo(block.stateDigest());
    }
  }

  private static List<Result> parseResults(BlockOutput output) {
    return output.results().getResultsList().stream()
        .limit(20)
        .map(bytes -> KeySpace.parseRow(Result.parser(), bytes.toByteArray()))
        .toList();
  }

  private static ByteString computeStateDigest(MemoryStateReader store)
      throws NoSuchAlgorithmException {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    store.listKeysAndValues().forEach(bytes -> digest.update(bytes.asReadOnlyByteBuffer()));
    return ByteString.copyFrom(digest.digest());
  }
}
