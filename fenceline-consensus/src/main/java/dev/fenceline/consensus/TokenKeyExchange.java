package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Keeps the {@link TokenKeys} of one epoch current. It renews them at each sign that the process
 * may have been restored from a memory image, whose keys the original has since erased.
 */
final class TokenKeyExchange {
  /** A clock that moves this much, and more than 2 ticks, between two checks shows a pause. */
  private static final long PAUSE_MILLIS = 1_000;

  private final NodeContext context;
  private final TokenKeys keys;
  private final ByteString[] announcedKeys = new ByteString[Quorums.GROUP_SIZE];

  /** The announced key from which each pair key is derived; empty under a new own key. */
  private final ByteString[] derivedKeys = new ByteString[Quorums.GROUP_SIZE];

  /** The peers whose key has been replaced in this tick. A further one waits for the next. */
  private final BitSet replacedIndexes = new BitSet();

  private long checkedNanos;
  private long checkedWallClockMillis;

  TokenKeyExchange(NodeContext context) {
    this.context = context;
    keys = context.tokenKeys;
    Arrays.fill(announcedKeys, ByteString.EMPTY);
    Arrays.fill(derivedKeys, ByteString.EMPTY);
    checkedNanos = context.getNowNanos();
    checkedWallClockMillis = context.scheduler.getWallClockMillis();
  }

  /** Records a key from its owner's connection. The latest one counts. */
  void addPeerKey(int peerIndex, ByteString publicKey) {
    if (!publicKey.isEmpty() && !publicKey.equals(announcedKeys[peerIndex])) {
      announcedKeys[peerIndex] = publicKey;
    }
  }

  void onPeerDisconnected(int peerIndex) {
    if (peerIndex == context.getLeaderIndex() || !isConnected()) {
      keys.eraseKeys();
    }
  }

  void onTick() {
    replacedIndexes.clear();
  }

  /** Erases the keys after a pause, and generates a missing own key once it can be of use. */
  void refreshOwnKey() {
    if (!context.sealsVotes()) {
      return;
    }
    if (detectPause()) {
      keys.eraseKeys();
    }
    if (!keys.hasOwnKey() && isConnected()) {
      keys.generateOwnKey();
      Arrays.fill(derivedKeys, ByteString.EMPTY);
      // The step announces it.
      context.scheduleStep();
    }
  }

  void derivePairKeys() {
    if (!keys.hasOwnKey()) {
      return;
    }
    for (int index = 0; index < announcedKeys.length; index++) {
      boolean isFirst = derivedKeys[index].isEmpty();
      if (!announcedKeys[index].equals(derivedKeys[index])
          && (isFirst || !replacedIndexes.get(index))) {
        replacedIndexes.set(index, !isFirst);
        derivedKeys[index] = announcedKeys[index];
        keys.derivePairKey(context.getEpoch(), index, announcedKeys[index]);
      }
    }
  }

  /** Compares both clocks, since a restored machine's monotonic clock may simply continue. */
  private boolean detectPause() {
    long nowNanos = context.getNowNanos();
    long wallClockMillis = context.scheduler.getWallClockMillis();
    long gapMillis =
        Math.max(
            (nowNanos - checkedNanos) / 1_000_000,
            Math.abs(wallClockMillis - checkedWallClockMillis));
    checkedNanos = nowNanos;
    checkedWallClockMillis = wallClockMillis;
    return gapMillis > Math.max(PAUSE_MILLIS, 2 * context.timeouts.getTickNanos() / 1_000_000);
  }

  /** Returns whether a follower reaches its leader, or the leader 4 followers. */
  private boolean isConnected() {
    return context.isLeader()
        ? context.peers.stream().filter(peer -> peer.connection.isConnected()).count()
            >= Quorums.QUORUM - 1
        : context.getPeer(context.getLeaderIndex()).connection.isConnected();
  }
}
