package dev.fenceline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.crypto.Keyring.Domain;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ReplicaSignature;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Map;
import java.util.Random;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteSetTest {
  private static final ByteString RECEIPT = ByteString.copyFromUtf8("receipt");
  private static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  @Test
  void refusesAValidVoteWhoseCommitmentIsTheIdentity(@TempDir Path root) throws Exception {
    ClusterDirectory directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of()).writeTo(root);
    Principal faultySigner = Principal.ofReplica(0, 0);
    var verifier =
        new Signatures(
            new Environment(
                directory.getConfig(),
                directory.loadKeyring(faultySigner),
                new ManualScheduler(),
                _ -> {
                  throw new AssertionError("unexpected connection");
                },
                new Random(1)),
            () -> 0);
    ByteString faultyVote = signWithIdentityCommitment(directory, faultySigner);
    assertThat(verifier.isValid(0, Domain.COMMIT, RECEIPT, faultyVote)).isTrue();

    var votes = new VoteSet();
    votes.addSignature(0, faultyVote, false);
    for (int index = 1; index <= 5; index++) {
      assertThat(votes.findQuorum(verifier, Domain.COMMIT, RECEIPT)).isNull();
      votes.addSignature(
          index,
          directory.loadKeyring(Principal.ofReplica(0, index)).sign(Domain.COMMIT, RECEIPT),
          false);
    }

    assertThat(votes.findQuorum(verifier, Domain.COMMIT, RECEIPT))
        .extracting(ReplicaSignature::getReplicaIndex)
        .containsExactly(1, 2, 3, 4, 5);
  }

  /** Signs as RFC 8032 does, but with the nonce 0. */
  private static ByteString signWithIdentityCommitment(ClusterDirectory directory, Principal signer)
      throws Exception {
    String base64 = Files.readString(directory.getSigningKeyFile(signer)).replaceAll("-----.*", "");
    PrivateKeyInfo key = PrivateKeyInfo.getInstance(Base64.getMimeDecoder().decode(base64));
    MessageDigest sha512 = MessageDigest.getInstance("SHA-512");
    byte[] secret =
        Arrays.copyOf(
            sha512.digest(ASN1OctetString.getInstance(key.parsePrivateKey()).getOctets()), 32);
    secret[0] &= (byte) 0xf8;
    secret[31] = (byte) ((secret[31] & 0x7f) | 0x40);
    ByteString identity = encodeInteger(BigInteger.ONE);
    ByteString hashedBytes =
        identity
            .concat(directory.getConfig().getMember(signer).publicKey())
            .concat(ByteString.copyFromUtf8(Domain.COMMIT.getTag() + "\0"))
            .concat(directory.getConfig().clusterId())
            .concat(RECEIPT);
    BigInteger challenge = decodeInteger(sha512.digest(hashedBytes.toByteArray()));
    return identity.concat(
        encodeInteger(challenge.multiply(decodeInteger(secret)).mod(GROUP_ORDER)));
  }

  private static BigInteger decodeInteger(byte[] littleEndianBytes) {
    return new BigInteger(1, Arrays.reverse(littleEndianBytes));
  }

  private static ByteString encodeInteger(BigInteger value) {
    return ByteString.copyFrom(Arrays.reverse(BigIntegers.asUnsignedByteArray(32, value)));
  }
}
