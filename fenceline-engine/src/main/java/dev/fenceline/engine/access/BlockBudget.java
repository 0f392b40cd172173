package dev.fenceline.engine.access;

import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.resource.Quotas;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.RowCache;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.certificate.CertificateVerifier.CertifiedResult;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import java.util.HashSet;
import java.util.Set;

/**
 * Limits the work and the changed state of one block, and shares them among its senders. Every cost
 * depends on the replicated state alone, never on a cache. A request that starts also finishes.
 * Settlements cost nothing here, since {@link Quotas} bounds them. See journal/block-budget.md.
 */
public final class BlockBudget {
  /** The unit of cost is one byte of changed state. */
  public static final int LIMIT = 48 << 20;

  /** For the first request of each sender. */
  static final int RESERVE = 24 << 20;

  /** An effect may have to read its resource from the store. */
  public static final int EFFECT_COST = 512;

  /** A lease effect may also have to read a page. Changing the page costs its bytes. */
  public static final int PAGE_COST = 2048;

  /**
   * In addition, for each lookup of a part beyond {@link #ORDINARY_PAGE_COUNT}. This leaves one
   * sender of large parts about 3,000 pages, and charges a saturated group's ordinary parts
   * nothing.
   */
  private static final int LARGE_PART_PAGE_COST = 6144;

  private static final int ORDINARY_PAGE_COUNT = 32;

  /** A step in memory: a claimed effect or a reservation. */
  public static final int STEP_COST = 8;

  /** Verifying five signatures. */
  public static final int PROOF_COST = 128 << 10;

  private static final int VERSION_2_PROOF_COST = 16 << 10;

  /** This leaves one sender 1 MiB of answers to ordered reads. */
  public static final int ANSWER_BYTE_COST = 24;

  private final ExecutionRules rules;
  private final RowCache cache;
  private final SharedCapacity<Principal> costs = new SharedCapacity<>(LIMIT, RESERVE);
  private final Set<CommitProof> chargedProofs = new HashSet<>();
  private long requestCost;
  private long startChangedByteCount;

  public BlockBudget(ExecutionRules rules, RowCache cache) {
    this.rules = rules;
    this.cache = cache;
  }

  public void startBlock() {
    costs.clear();
    chargedProofs.clear();
  }

  public boolean hasRoom(Principal sender) {
    return costs.hasRoom(sender) || !rules.hasBlockBudget();
  }

  public void checkRoom(Principal sender) throws RefusalException {
    if (!hasRoom(sender)) {
      throw new RefusalException(ErrorCode.RESOURCE_EXHAUSTED, describeUsage(sender));
    }
  }

  public Release createRelease(Principal sender) {
    return Results.createRelease(rules, ReleaseReason.QUOTA_EXCEEDED, describeUsage(sender));
  }

  public void startRequest() {
    requestCost = 0;
    startChangedByteCount = cache.getChangedByteCount();
  }

  public void addCost(long cost) {
    requestCost += cost;
  }

  /** Charges for the lease pages that one part may have to read. */
  public void addPageCost(int pageCount) {
    requestCost += (long) pageCount * PAGE_COST;
    if (pageCount > ORDINARY_PAGE_COUNT && rules.chargesLargePartsMore()) {
      requestCost += (long) (pageCount - ORDINARY_PAGE_COUNT) * LARGE_PART_PAGE_COST;
    }
  }

  /** A valid proof counts once in a block, since the verifier remembers it. */
  public CertifiedResult verifyCertificate(
      Authorizer authorizer, ReasonCode field, Certificate certificate) throws RefusalException {
    boolean chargesEveryProof = rules.chargesEveryProof();
    if (chargedProofs.add(certificate.getProof())) {
      requestCost += chargesEveryProof ? PROOF_COST : VERSION_2_PROOF_COST;
    }
    try {
      return authorizer.verifyCertificate(field, certificate);
    } catch (RefusalException exception) {
      if (chargesEveryProof) {
        chargedProofs.remove(certificate.getProof());
      }
      throw exception;
    }
  }

  /** Charges {@code sender} for the costs and the changes since {@link #startRequest}. */
  public void finishRequest(Principal sender) {
    costs.addUsage(sender, requestCost + cache.getChangedByteCount() - startChangedByteCount);
  }

  private Reason describeUsage(Principal sender) {
    return Reason.create(
        ReasonCode.BLOCK_BUDGET_USED, sender, costs.getUsage(sender), costs.getTotalUsage(), LIMIT);
  }
}
