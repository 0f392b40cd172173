package dev.fenceline.testkit.simulation.world;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Curve;
import dev.fenceline.protocol.crypto.KeyAgreement;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.MacKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Signatures without cryptography. A signature is the index of an entry that only the signer's
 * {@link Keyring} can create, so it verifies if and only if that principal signed that message.
 */
public final class SignatureRegistry {
  /** A signed message. */
  public record Statement(Principal signer, Keyring.Domain domain, ByteString message) {}

  private record Entry(Statement statement, ByteString publicKey, ByteString signature) {}

  /** A pair's key is their two names, and only the keyring of one of them derives it. */
  private record SimulatedKeyAgreement(ByteString getPublicKey) implements KeyAgreement {
    @Override
    public MacKey deriveKey(ByteString peerPublicKey) {
      List<String> names = Arrays.asList(getPublicKey.toStringUtf8(), peerPublicKey.toStringUtf8());
      names.sort(null);
      return new MacKey(ByteString.copyFromUtf8(names.toString()));
    }
  }

  private static final int SIGNATURE_BYTES = 64;

  private final List<Entry> entries = new ArrayList<>();
  private final Map<Statement, Entry> signatures = new HashMap<>();
  private final Map<Principal.Role, Long> verificationCounts = new HashMap<>();
  private Consumer<Statement> listener;
  private BiConsumer<Principal, Statement> verificationListener = (_, _) -> {};

  /** {@code listener} receives each statement when it is first signed. */
  public SignatureRegistry(Consumer<Statement> listener) {
    this.listener = listener;
  }

  /** Returns the verifications by principals of {@code role} that a signature cache would miss. */
  public long getVerificationCount(Principal.Role role) {
    return verificationCounts.getOrDefault(role, 0L);
  }

  /** {@code newListener} receives each counted verification, and the principal that performs it. */
  public void setVerificationListener(BiConsumer<Principal, Statement> newListener) {
    verificationListener = newListener;
  }

  /** Hides later statements from the listener, for a test that signs with stolen keys. */
  public void stopReporting() {
    listener = _ -> {};
  }

  public boolean isSigned(Statement statement) {
    return signatures.containsKey(statement);
  }

  /**
   * Creates the keyring of a principal that has {@code ownKey}.
   *
   * @param isCurrentKey whether {@link Keyring#verify} accepts a signer's key
   */
  public Keyring createKeyring(
      Principal principal, ByteString ownKey, BiPredicate<Principal, ByteString> isCurrentKey) {
    BitSet verifiedIndexes = new BitSet();
    return new Keyring() {
      @Override
      public Principal getPrincipal() {
        return principal;
      }

      @Override
      public KeyAgreement createKeyAgreement() {
        return new SimulatedKeyAgreement(ownKey);
      }

      @Override
      public Curve getCurve() {
        return SignatureRegistry::multiplyPoint;
      }

      @Override
      public ByteString sign(Domain domain, ByteString message) {
        return signStatement(new Statement(principal, domain, message), ownKey);
      }

      @Override
      public boolean verify(
          Principal signer, Domain domain, ByteString message, ByteString signature) {
        return verifyAndCount(
            new Statement(signer, domain, message),
            signature,
            key -> isCurrentKey.test(signer, key));
      }

      @Override
      public boolean verifyWithKey(
          Principal signer,
          ByteString publicKey,
          Domain domain,
          ByteString message,
          ByteString signature) {
        return verifyAndCount(new Statement(signer, domain, message), signature, publicKey::equals);
      }

      private boolean verifyAndCount(
          Statement statement, ByteString signature, Predicate<ByteString> isKey) {
        boolean isValid = verifyStatement(statement, signature, isKey);
        int index = isValid ? signature.asReadOnlyByteBuffer().getInt() : 0;
        if (isValid && !verifiedIndexes.get(index)) {
          verifiedIndexes.set(index);
          verificationListener.accept(principal, entries.get(index).statement());
          verificationCounts.merge(principal.role(), 1L, Long::sum);
        }
        return isValid;
      }
    };
  }

  /** A key agreement without secrecy. Like X25519, it refuses the point 0. */
  private static boolean multiplyPoint(byte[] scalar, byte[] point, byte[] product) {
    boolean isValid = false;
    for (int index = 0; index < Curve.KEY_BYTES; index++) {
      isValid |= point[index] != 0;
      product[index] = (byte) (scalar[index] ^ point[index]);
    }
    return isValid;
  }

  private ByteString signStatement(Statement statement, ByteString publicKey) {
    Entry entry = signatures.get(statement);
    if (entry == null || !entry.publicKey().equals(publicKey)) {
      byte[] signature = ByteBuffer.allocate(SIGNATURE_BYTES).putInt(entries.size()).array();
      entry = new Entry(statement, publicKey, UnsafeByteOperations.unsafeWrap(signature));
      entries.add(entry);
      if (signatures.put(statement, entry) == null) {
        listener.accept(statement);
      }
    }
    return entry.signature();
  }

  private boolean verifyStatement(
      Statement statement, ByteString signature, Predicate<ByteString> isKey) {
    if (signature.size() != SIGNATURE_BYTES) {
      return false;
    }
    int index = signature.asReadOnlyByteBuffer().getInt();
    return index >= 0
        && index < entries.size()
        && entries.get(index).signature().equals(signature)
        && isKey.test(entries.get(index).publicKey())
        && entries.get(index).statement().equals(statement);
  }
}
