package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.SealedVote;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The commit votes for one receipt that an adversary can read, if it keeps every message. */
final class ReadableVotes {
  private record SentVote(int signerIndex, SealedVote sealed) {}

  final BitSet signerIndexes = new BitSet();

  private int exposedMask;
  private final List<SentVote> sealedVotes = new ArrayList<>();
  private final Set<ByteString> releasedTokenHashes = new HashSet<>();

  /** Adds the signature and all tokens of a leader or a scripted liar, which are in no message. */
  void exposeVote(int signerIndex) {
    exposedMask |= 1 << signerIndex;
    signerIndexes.set(signerIndex);
    openVotes();
  }

  void addVote(int signerIndex, BlockVote vote) {
    if (!vote.getSignature().isEmpty()) {
      signerIndexes.set(signerIndex);
    } else {
      sealedVotes.add(new SentVote(signerIndex, vote.getSealed()));
    }
    for (ByteString token : splitTokens(vote.getSealed().getTokens())) {
      releasedTokenHashes.add(
          Digests.computeDigest(Digests.Domain.TOKEN, token).substring(0, token.size()));
    }
    openVotes();
  }

  private void openVotes() {
    for (SentVote sent : sealedVotes) {
      if (!signerIndexes.get(sent.signerIndex) && countTokens(sent.sealed) >= 4) {
        signerIndexes.set(sent.signerIndex);
      }
    }
  }

  private long countTokens(SealedVote vote) {
    return splitTokens(vote.getTokenHashes()).stream().filter(releasedTokenHashes::contains).count()
        + Integer.bitCount(vote.getPeerMask() & exposedMask);
  }

  private static List<ByteString> splitTokens(ByteString bytes) {
    List<ByteString> tokens = new ArrayList<>();
    for (int offset = 0; offset < bytes.size(); offset += TokenKeys.TOKEN_BYTES) {
      tokens.add(bytes.substring(offset, offset + TokenKeys.TOKEN_BYTES));
    }
    return tokens;
  }
}
