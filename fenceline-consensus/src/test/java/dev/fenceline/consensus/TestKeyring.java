package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.ReplicaSignature;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Signatures that are digests of the signer and the statement. */
final class TestKeyring implements Keyring {
  private final int index;
  private final BiConsumer<Domain, ByteString> onSign;
  int verificationCount;

  TestKeyring(int index, BiConsumer<Domain, ByteString> onSign) {
    this.index = index;
    this.onSign = onSign;
  }

  static ByteString computeSignature(int index, Domain domain, ByteString message) {
    return new DigestKeyring(Principal.ofReplica(0, index)).sign(domain, message);
  }

  static List<ReplicaSignature> signAs(Domain domain, ByteString message, int... indexes) {
    return Arrays.stream(indexes)
        .mapToObj(
            index ->
                ReplicaSignature.newBuilder()
                    .setReplicaIndex(index)
                    .setSignature(computeSignature(index, domain, message))
                    .build())
        .toList();
  }

  @Override
  public Principal getPrincipal() {
    return Principal.ofReplica(0, index);
  }

  @Override
  public ByteString sign(Domain domain, ByteString message) {
    onSign.accept(domain, message);
    return computeSignature(index, domain, message);
  }

  @Override
  public boolean verify(Principal signer, Domain domain, ByteString message, ByteString signature) {
    verificationCount++;
    return signer.isReplicaOf(0)
        && signature.equals(computeSignature(signer.index(), domain, message));
  }

  /** Returns {@code message} with a valid suspect of its epoch. */
  static ConsensusMessage addSuspect(int signerIndex, ConsensusMessage message, int skipCount) {
    ByteString statement = ConsensusEncoding.encodeSuspect(0, message.getEpoch(), skipCount);
    return message.toBuilder()
        .setSuspectSkipCount(skipCount)
        .setSuspectSignature(computeSignature(signerIndex, Domain.SUSPECT, statement))
        .build();
  }

  static EpochProof proveEpoch1(int... signerIndexes) {
    ByteString suspect = ConsensusEncoding.encodeSuspect(0, 0);
    return EpochProof.newBuilder()
        .setEpoch(1)
        .addAllSuspects(signAs(Keyring.Domain.SUSPECT, suspect, signerIndexes))
        .build();
  }
}
