package dev.fenceline.transport;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.MemberChange;
import dev.fenceline.protocol.wire.SignedChange;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

/**
 * Gives the two sides of one session the same membership changes. Each change carries the
 * operator's signature, so it can come from a peer whose own key only that change introduces.
 */
final class ChangeExchange {
  private final Membership membership;
  private final Keyring keyring;

  /** The generation that the peer has announced or been sent. */
  private int peerGeneration = Integer.MAX_VALUE;

  private int receivedGeneration;

  ChangeExchange(Membership membership, Keyring keyring) {
    this.membership = membership;
    this.keyring = keyring;
  }

  int getOwnGeneration() {
    return membership.getConfig().getGeneration();
  }

  ProtocolVersion getProtocolVersion() {
    return membership.getConfig().getProtocolVersion();
  }

  void setPeerGeneration(int generation) {
    peerGeneration = generation;
  }

  boolean isPeerAhead() {
    return peerGeneration > getOwnGeneration();
  }

  /** Returns the frames of the changes that the peer lacks, which then count as sent. */
  List<Frame> takeMissingChanges() {
    List<SignedChange> changes = membership.getConfig().log().listChangesAfter(peerGeneration);
    peerGeneration += changes.size();
    return createFrames(changes);
  }

  /** Returns the missing changes up to the first that retires a key of {@code peer}, or none. */
  List<Frame> listChangesThroughRetirement(Principal peer) {
    List<SignedChange> changes = membership.getConfig().log().listChangesAfter(peerGeneration);
    for (int index = 0; index < changes.size(); index++) {
      MemberChange change = MembershipLog.parseChange(changes.get(index)).getMember();
      if (change.getPrincipal() == peer.encode() && !change.getRetiredPublicKey().isEmpty()) {
        return createFrames(changes.subList(0, index + 1));
      }
    }
    return List.of();
  }

  private static List<Frame> createFrames(List<SignedChange> changes) {
    return changes.stream()
        .map(change -> Frame.newBuilder().setMembershipChange(change).build())
        .toList();
  }

  /** Throws {@link CorruptedFrameException} if the change is invalid or the peer repeats one. */
  void receiveChange(SignedChange change) {
    try {
      int generation = MembershipLog.parseChange(change).getGeneration();
      if (generation <= receivedGeneration) {
        throw new CorruptedFrameException(
            "the peer repeated the membership change with generation=" + generation);
      }
      receivedGeneration = generation;
      peerGeneration = Math.max(peerGeneration, generation);
      membership.learnChange(change, keyring);
    } catch (ConfigException exception) {
      throw new CorruptedFrameException(exception.getMessage(), exception);
    }
  }
}
