package dev.fenceline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.SealedVote;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class VoteCipherTest {
  private static final ByteString RECEIPT = ByteString.copyFromUtf8("receipt");
  private static final ByteString HASH = ByteString.copyFromUtf8("block hash");
  private static final ByteString SIGNATURE = ByteString.copyFromUtf8("signature".repeat(7) + "!");
  private static final int SIGNER_INDEX = 2;

  private final TestGroup group = new TestGroup(1, Map.of());
  private final VoteCipher cipher = new VoteCipher();
  private final List<TokenKeys> keys =
      IntStream.range(0, Quorums.GROUP_SIZE).mapToObj(this::createKeys).toList();

  @BeforeEach
  void exchangeKeys() {
    for (int index = 0; index < keys.size(); index++) {
      for (int peerIndex = 0; peerIndex < keys.size(); peerIndex++) {
        if (peerIndex != index) {
          keys.get(index).derivePairKey(0, peerIndex, keys.get(peerIndex).getPublicKey());
        }
      }
    }
  }

  @Test
  void opensWithEverySetOfFourTokensAndWithNoSmallerOne() {
    for (int voterMask = 0; voterMask < 1 << Quorums.GROUP_SIZE; voterMask++) {
      int peerMask = voterMask & ~(1 << SIGNER_INDEX);
      assertThat(openVote(peerMask, 1, HASH))
          .as("peerMask=%d", peerMask)
          .isEqualTo(Integer.bitCount(peerMask) >= 4 ? SIGNATURE : null);
    }
  }

  @Test
  void opensWithNoTokenOfAPeerWhoseKeyIsMissing() {
    keys.get(SIGNER_INDEX).derivePairKey(0, 0, ByteString.copyFrom(new byte[32]));

    assertThat(openVote(0b0011011, 1, HASH)).isNull();
    assertThat(openVote(0b0111011, 1, HASH)).isEqualTo(SIGNATURE);
  }

  @Test
  void opensWithNoTokenOfAnotherBlockOrEpoch() {
    assertThat(openVote(0b0011011, 2, HASH)).isNull();
    assertThat(openVote(0b0011011, 1, ByteString.copyFromUtf8("rival hash"))).isNull();

    keys.get(0).derivePairKey(1, SIGNER_INDEX, keys.get(SIGNER_INDEX).getPublicKey());
    assertThat(openVote(0b0011011, 1, HASH)).isNull();
  }

  @Test
  void releasesNoTokenThatOpensTheOwnVote() {
    TokenKeys.Tokens tokens = keys.get(SIGNER_INDEX).computeTokens(1, HASH);

    assertThat(ByteString.copyFrom(tokens.own()).substring(0, TokenKeys.TOKEN_BYTES))
        .isNotEqualTo(ByteString.copyFrom(tokens.expected()).substring(0, TokenKeys.TOKEN_BYTES));
  }

  private ByteString openVote(int peerMask, long peerSequence, ByteString peerHash) {
    SealedVote[] votes = new SealedVote[Quorums.GROUP_SIZE];
    for (int index = 0; index < votes.length; index++) {
      if ((peerMask & 1 << index) != 0) {
        votes[index] =
            VoteCipher.encodeTokens(keys.get(index).computeTokens(peerSequence, peerHash)).build();
      }
    }
    TokenKeys.Tokens tokens = keys.get(SIGNER_INDEX).computeTokens(1, HASH);
    votes[SIGNER_INDEX] = cipher.sealSignature(SIGNATURE, RECEIPT, tokens).build();
    assertThat(VoteCipher.isWellFormed(SIGNER_INDEX, votes[SIGNER_INDEX])).isTrue();
    return cipher.openSignature(SIGNER_INDEX, votes, RECEIPT);
  }

  private TokenKeys createKeys(int index) {
    TestKeyring keyring = new TestKeyring(index, (_, _) -> {});
    TokenKeys created =
        new TokenKeys(
            new Environment(
                group.config, keyring, group.getReplica(index), _ -> null, group.random));
    created.generateOwnKey();
    return created;
  }
}
