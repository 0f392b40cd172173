package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.StreamPage;
import dev.fenceline.protocol.wire.StreamRequest;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.StorageFixture;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Streams three stored blocks, of which the second needs three fragments. */
class StreamServiceTest {
  private final BlockResults largeBlock =
      BlockResults.newBuilder()
          .addResults(
              StorageFixture.createRecord(new Random(1), 2 * Limits.MAX_FRAGMENT_BYTES).getValue())
          .build();
  private final RecordingConnection connection = new RecordingConnection(Principal.OPERATOR);
  private DataDirectory data;
  private RocksStateStore store;
  private StreamService service;
  private Membership membership;

  @BeforeEach
  void storeBlocks(@TempDir Path path) throws IOException {
    data = StorageFixture.formatDirectory(path);
    store = new StorageFixture().openStore(data, Long.MAX_VALUE);
    var config = new ClusterConfig(StorageFixture.CLUSTER_ID, "", 1, Map.of(), Map.of(), Map.of());
    var keyring = new DigestKeyring(Principal.ofReplica(0, 0));
    var scheduler = new ManualScheduler();
    var environment =
        new Environment(
            config, keyring, scheduler, RecordingConnection::new, new SplittableRandom(1));
    var chain =
        new ExecutionChain(
            environment,
            new CertificateVerifier(config, keyring),
            store,
            new BackgroundExecution(scheduler, () -> {}),
            (_, view) -> view.close());
    for (long sequence = 1; sequence <= 3; sequence++) {
      chain.executeBlock(
          Block.newBuilder().setSequence(sequence).setTimeMs(sequence * 60_000).build(),
          ByteString.EMPTY,
          new BlockContent(ByteString.EMPTY, List::of, List.of(), null, RulesVersion.CURRENT, 0));
      chain.commitBlocks(sequence, CommitProof.getDefaultInstance());
    }
    Checkpoint replacement = new Checkpoint(3);
    replacement.addChange(
        writer ->
            writer.put(
                StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, 2),
                largeBlock.toByteArray()));
    store.storeCheckpoint(replacement, StateStore.View::close);
    store.awaitCheckpoints();
    chain.loadSnapshot();
    membership = environment.membership();
    service =
        new StreamService(
            environment, chain, store, new FileWithdrawals(environment.membership(), 0));
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
    data.close();
  }

  @Test
  void endsAPageBeforeALargeBlock() {
    StreamPage page = requestPage(1, 0);
    assertThat(page.getBlocksCount()).isEqualTo(1);
    assertThat(page.hasProof()).isTrue();
    assertThat(page.hasFragment()).isFalse();
  }

  @Test
  void sendsALargeBlockInFragmentsAndItsProofWithTheLast() {
    ByteString received = ByteString.EMPTY;
    for (int index = 0; index < 3; index++) {
      StreamPage page = requestPage(2, received.size());
      assertThat(page.getBlocksCount()).isZero();
      assertThat(page.hasProof()).isEqualTo(index == 2);
      assertThat(page.getFragment().getOffset()).isEqualTo(received.size());
      assertThat(page.getFragment().getTotalBytes()).isEqualTo(largeBlock.getSerializedSize());
      received = received.concat(page.getFragment().getData());
    }
    assertThat(received.equals(largeBlock.toByteString())).isTrue();
  }

  @Test
  void sendsNoDataForAnOffsetOutsideTheBlock() {
    for (int offset : new int[] {-1, Integer.MAX_VALUE}) {
      StreamPage page = requestPage(2, offset);
      assertThat(page.getFragment().getOffset()).isEqualTo(largeBlock.getSerializedSize());
      assertThat(page.getFragment().getData().size()).isZero();
    }
  }

  @Test
  void deniesNoReaderWhoseGrantTheGroupHasYetToOrder() {
    Principal added = Principal.ofConsumer(7);
    ClusterConfig applied = membership.getConfig();
    var entry =
        new ClusterConfig.Member(ByteString.copyFrom(new byte[32]), "", 0, 0, Set.of(), List.of(0));
    membership.restoreChanges(
        List.of(
            MembershipChanges.signChange(
                applied,
                new DigestKeyring(Principal.OPERATOR),
                MembershipChanges.createMemberChange(applied, added, entry))));

    assertThat(requestRefusal(added)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(requestRefusal(Principal.ofConsumer(8))).isEqualTo(ErrorCode.PERMISSION_DENIED);
    service.setConfig(membership.getConfig());
    assertThat(requestRefusal(added)).isEqualTo(ErrorCode.ERROR_CODE_UNSPECIFIED);
  }

  private ErrorCode requestRefusal(Principal reader) {
    var readerConnection = new RecordingConnection(reader);
    service.onStreamRequest(
        readerConnection, StreamRequest.newBuilder().setFromSequence(1).build());
    return readerConnection.frames.removeLast().getStreamPage().getRefusal().getCode();
  }

  private StreamPage requestPage(long fromSequence, int fragmentOffset) {
    service.onStreamRequest(
        connection,
        StreamRequest.newBuilder()
            .setFromSequence(fromSequence)
            .setFragmentOffset(fragmentOffset)
            .build());
    return connection.frames.removeLast().getStreamPage();
  }
}
