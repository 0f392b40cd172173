package dev.fenceline.protocol.evidence;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ConflictingOutcomes;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Receipt;
import java.util.ArrayList;
import java.util.List;

/**
 * Verified evidence that more than 2 members of {@code group} are faulty.
 *
 * @param doubleSigners the indexes of the replicas that signed two receipts for one sequence and
 *     epoch; empty if the evidence proves the conflict without identifying them
 */
public record Fork(int group, String description, List<Integer> doubleSigners, Evidence evidence) {
  /**
   * Returns false if an outcome rests on participants' votes, or if two homes of a moved zone
   * disagree. The cause may then be in another group, and {@code group} is only a home.
   */
  public boolean identifiesGroup() {
    ConflictingOutcomes outcomes = evidence.getOutcomes();
    return outcomes.getFirst().getFormatVersion() != VoteCertificates.FORMAT_VERSION
        && outcomes.getSecond().getFormatVersion() != VoteCertificates.FORMAT_VERSION
        && (!evidence.hasOutcomes()
            || listVoteReceipts().stream().allMatch(receipt -> receipt.getGroup() == group));
  }

  /** Lists the receipts of both outcomes' votes. Their groups are the suspects of the conflict. */
  public List<Receipt> listVoteReceipts() {
    List<Receipt> receipts = new ArrayList<>();
    ConflictingOutcomes outcomes = evidence.getOutcomes();
    for (Certificate certificate : List.of(outcomes.getFirst(), outcomes.getSecond())) {
      for (Certificate part : VoteCertificates.splitCertificate(certificate)) {
        receipts.add(Restores.parseFirstReceipt(part.getProof()));
      }
    }
    return receipts;
  }

  /** Lists the groups of which at least one has forked. */
  public List<Integer> listSuspectedGroups() {
    return identifiesGroup()
        ? List.of(group)
        : listVoteReceipts().stream().map(Receipt::getGroup).distinct().sorted().toList();
  }

  /** Returns one line for a log or a terminal. */
  public String formatAlarm() {
    if (!identifiesGroup()) {
      return "%s: its home group=%d or a participant has forked, or has lost a vote in a restore"
          .formatted(description, group);
    }
    return "fork in group=%d: %s; double signers: %s"
        .formatted(
            group,
            description,
            doubleSigners.isEmpty()
                ? "not identified by this evidence"
                : doubleSigners.stream().map(index -> Principal.ofReplica(group, index)).toList());
  }
}
