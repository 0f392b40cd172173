package dev.fenceline.consensus;

import static dev.fenceline.consensus.TokenKeys.TOKEN_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.ByteStrings;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.SealedVote;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts a commit signature so that the tokens of any 4 peers open it. A pad depends on the
 * receipt, whose signature is deterministic, so no pad ever covers two plaintexts. Not thread-safe.
 */
final class VoteCipher {
  private static final int SET_SIZE = Quorums.QUORUM - 1;
  private static final int[] SET_COUNTS_BY_PEER_COUNT = {0, 0, 0, 0, 1, 5, 15};

  private final MessageDigest sha512;
  private final byte[] pad = new byte[Signatures.MAX_SIGNATURE_BYTES];

  VoteCipher() {
    try {
      sha512 = MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Returns only the own tokens, for a vote whose signature is plain. */
  static SealedVote.Builder encodeTokens(TokenKeys.Tokens tokens) {
    return SealedVote.newBuilder()
        .setPeerMask(tokens.peerMask())
        .setTokens(UnsafeByteOperations.unsafeWrap(tokens.own()));
  }

  SealedVote.Builder sealSignature(
      ByteString signature, ByteString receipt, TokenKeys.Tokens tokens) {
    int peerCount = Integer.bitCount(tokens.peerMask());
    byte[] hashes = new byte[peerCount * TOKEN_BYTES];
    for (int offset = 0; offset < hashes.length; offset += TOKEN_BYTES) {
      System.arraycopy(hashToken(tokens.expected(), offset), 0, hashes, offset, TOKEN_BYTES);
    }
    byte[] plaintext = ByteStrings.getArray(signature);
    byte[] receiptDigest = hashReceipt(receipt);
    byte[] ciphertexts = new byte[SET_COUNTS_BY_PEER_COUNT[peerCount] * plaintext.length];
    int offset = 0;
    for (int set = 0; set < 1 << peerCount; set++) {
      if (Integer.bitCount(set) == SET_SIZE) {
        computePad(receiptDigest, set, tokens.expected());
        for (int index = 0; index < plaintext.length; index++) {
          ciphertexts[offset++] = (byte) (plaintext[index] ^ pad[index]);
        }
      }
    }
    return encodeTokens(tokens)
        .setTokenHashes(UnsafeByteOperations.unsafeWrap(hashes))
        .setCiphertexts(UnsafeByteOperations.unsafeWrap(ciphertexts));
  }

  /** Returns whether the sizes in {@code vote} fit its mask, as {@link #openSignature} requires. */
  static boolean isWellFormed(int signerIndex, SealedVote vote) {
    int mask = vote.getPeerMask();
    if (mask >>> Quorums.GROUP_SIZE != 0 || (mask & 1 << signerIndex) != 0) {
      return false;
    }
    int peerCount = Integer.bitCount(mask);
    int ciphertextBytes = vote.getCiphertexts().size();
    return vote.getTokens().size() == peerCount * TOKEN_BYTES
        && ciphertextBytes <= SET_COUNTS_BY_PEER_COUNT[peerCount] * Signatures.MAX_SIGNATURE_BYTES
        && (ciphertextBytes == 0 || vote.getTokenHashes().size() == peerCount * TOKEN_BYTES);
  }

  /**
   * Returns the unverified signature of {@code votes[signerIndex]}, or null if fewer than 4 of the
   * other votes have a token that it expects.
   */
  @Nullable ByteString openSignature(
      int signerIndex, @Nullable SealedVote[] votes, ByteString receipt) {
    SealedVote vote = votes[signerIndex];
    if (vote == null || vote.getCiphertexts().isEmpty()) {
      return null;
    }
    byte[] hashes = ByteStrings.getArray(vote.getTokenHashes());
    byte[] tokens = new byte[hashes.length];
    int set = 0;
    for (int index = 0; index < votes.length && Integer.bitCount(set) < SET_SIZE; index++) {
      SealedVote peerVote = votes[index];
      int position = findPosition(vote, index);
      int peerPosition = peerVote == null ? -1 : findPosition(peerVote, signerIndex);
      if (peerVote != null && position >= 0 && peerPosition >= 0) {
        int offset = position * TOKEN_BYTES;
        byte[] peerTokens = ByteStrings.getArray(peerVote.getTokens());
        System.arraycopy(peerTokens, peerPosition * TOKEN_BYTES, tokens, offset, TOKEN_BYTES);
        byte[] hash = hashToken(tokens, offset);
        if (Arrays.equals(hash, 0, TOKEN_BYTES, hashes, offset, offset + TOKEN_BYTES)) {
          set |= 1 << position;
        }
      }
    }
    if (Integer.bitCount(set) < SET_SIZE) {
      return null;
    }
    int setCount = SET_COUNTS_BY_PEER_COUNT[Integer.bitCount(vote.getPeerMask())];
    byte[] signature = new byte[vote.getCiphertexts().size() / setCount];
    int offset = countSetsBelow(set) * signature.length;
    computePad(hashReceipt(receipt), set, tokens);
    for (int index = 0; index < signature.length; index++) {
      signature[index] = (byte) (vote.getCiphertexts().byteAt(offset + index) ^ pad[index]);
    }
    return UnsafeByteOperations.unsafeWrap(signature);
  }

  /** Returns the position of a peer's token in {@code vote}, or -1. */
  private static int findPosition(SealedVote vote, int peerIndex) {
    int bit = 1 << peerIndex;
    return (vote.getPeerMask() & bit) == 0 ? -1 : Integer.bitCount(vote.getPeerMask() & (bit - 1));
  }

  private static int countSetsBelow(int set) {
    int count = 0;
    for (int lowerSet = 0; lowerSet < set; lowerSet++) {
      count += Integer.bitCount(lowerSet) == SET_SIZE ? 1 : 0;
    }
    return count;
  }

  /** {@code set} has a bit for the position of each of 4 {@code tokens}. */
  private void computePad(byte[] receiptDigest, int set, byte[] tokens) {
    sha512.update(receiptDigest);
    sha512.update((byte) set);
    for (int remaining = set; remaining != 0; remaining &= remaining - 1) {
      sha512.update(tokens, Integer.numberOfTrailingZeros(remaining) * TOKEN_BYTES, TOKEN_BYTES);
    }
    try {
      sha512.digest(pad, 0, pad.length);
    } catch (DigestException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static byte[] hashReceipt(ByteString receipt) {
    return ByteStrings.getArray(Digests.computeDigest(Digests.Domain.SEALED_RECEIPT, receipt));
  }

  private static byte[] hashToken(byte[] tokens, int offset) {
    MessageDigest digest = Digests.startDigest(Digests.Domain.TOKEN);
    digest.update(tokens, offset, TOKEN_BYTES);
    return digest.digest();
  }
}
