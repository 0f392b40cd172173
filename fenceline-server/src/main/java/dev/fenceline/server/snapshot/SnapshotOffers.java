package dev.fenceline.server.snapshot;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.SnapshotOffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The peers' latest offers, from which a recipient selects what to download. */
final class SnapshotOffers {
  private record Offer(Set<Long> sequences, long firstSequence) {}

  private final Map<Integer, Offer> offers = new TreeMap<>();

  /** Returns whether a quorum of peers has made an offer. */
  boolean addOffer(int peerIndex, SnapshotOffer offer) {
    offers.put(
        peerIndex, new Offer(new TreeSet<>(offer.getSequencesList()), offer.getFirstSequence()));
    return offers.size() >= Quorums.QUORUM;
  }

  void clear() {
    offers.clear();
  }

  /**
   * Selects the highest checkpoint above {@code committedSequence} that 3 peers offer, or returns
   * null. It selects the live state only if 3 peers, and so an honest one, lack the changes.
   *
   * @param baseSequence the checkpoint to which changes can be applied, or 0 if there is none
   */
  @Nullable SnapshotScope selectScope(long baseSequence, long committedSequence) {
    Predicate<Offer> hasChanges =
        offer -> baseSequence > 0 && offer.firstSequence <= baseSequence + 1;
    long sequence = findHighestSequence(hasChanges);
    if (sequence > committedSequence) {
      return SnapshotScope.ofChanges(baseSequence + 1, sequence);
    }
    sequence = findHighestSequence(_ -> true);
    long lackingCount = offers.values().stream().filter(hasChanges.negate()).count();
    return sequence > committedSequence && lackingCount >= Quorums.WEAK_QUORUM
        ? SnapshotScope.ofLiveState(sequence)
        : null;
  }

  private long findHighestSequence(Predicate<Offer> isCounted) {
    List<Set<Long>> counted =
        offers.values().stream().filter(isCounted).map(Offer::sequences).toList();
    return counted.stream()
        .flatMap(Set::stream)
        .filter(
            sequence ->
                counted.stream().filter(offer -> offer.contains(sequence)).count()
                    >= Quorums.WEAK_QUORUM)
        .reduce(0L, Math::max);
  }
}
