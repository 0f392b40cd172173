package dev.fenceline.protocol.restore;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ResultOrigin;
import dev.fenceline.protocol.wire.StatePage;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a consumer whose position a restore discarded continues in the group's new history.
 * The group reinstates lost results in their original order, so those that the consumer has
 * processed come first. The consumer keeps its old position until it has passed them, and so needs
 * no other durable state.
 */
public final class Rebase {
  /** The consumer has processed every {@link Applied} result of the block. */
  public static final int NO_NEW_RESULT = -1;

  /** The consumer cannot continue in the new history without missing or repeating effects. */
  public static final class DivergenceException extends Exception {
    private static final long serialVersionUID = 1;

    DivergenceException(String message) {
      super(message);
    }
  }

  private final ClusterConfig config;
  private final Keyring keyring;
  private final long epoch;
  private final long sequence;

  /** {@code epoch} and {@code sequence} are those of the last block that the consumer processed. */
  public Rebase(ClusterConfig config, Keyring keyring, long epoch, long sequence) {
    this.config = config;
    this.keyring = keyring;
    this.epoch = epoch;
    this.sequence = sequence;
  }

  /**
   * Takes the next proven block after the last kept one. Returns {@link #NO_NEW_RESULT}, or the
   * index of the result from which the consumer continues, which ends the rebase.
   */
  public int findFirstNewResult(Receipt receipt, List<ByteString> results)
      throws DivergenceException {
    for (int index = 0; index < results.size(); index++) {
      Result result = parseResult(results.get(index));
      // A page without origins is from the move's source, so the lost history may not have had it.
      List<ResultOrigin> pageOrigins = result.getZoneMove().getImportedPage().getOriginsList();
      if (result.hasApplied()
          ? !isProcessed(receipt, result.getApplied().getOriginsList())
          : !pageOrigins.isEmpty() && !isProcessed(receipt, pageOrigins)) {
        checkAcceptance(receipt);
        return index;
      }
    }
    for (ByteString result : results) {
      ResultOrigin head = findOrigin(parseResult(result).getRestore().getReinstatedHeadsList());
      if (head != null && head.getSequence() >= sequence && head.getEpoch() >= epoch) {
        checkAcceptance(receipt);
        return results.size();
      }
    }
    if (!receipt.getIsSuspended() && Restores.getRestartEpoch(receipt) > epoch) {
      throw createDivergence(receipt);
    }
    return NO_NEW_RESULT;
  }

  /** Returns whether the consumer has every effect in {@code page}, which is in that block. */
  public boolean isProcessed(Receipt receipt, StatePage page) {
    ResultOrigin origin = findOrigin(page.getOriginsList());
    return Restores.getRestartEpoch(receipt) <= epoch
        || (origin != null && origin.getSequence() <= sequence);
  }

  private boolean isProcessed(Receipt receipt, List<ResultOrigin> origins)
      throws DivergenceException {
    if (Restores.getRestartEpoch(receipt) <= epoch) {
      // A backup from the middle of an import has kept this block of the consumer's own history.
      return receipt.getSequence() <= sequence;
    }
    ResultOrigin origin = findOrigin(origins);
    if (origin != null && origin.getSequence() <= sequence) {
      return true;
    }
    // A later block with an earlier epoch is from another history than the consumer's.
    if (origin == null
        || origin.getEpoch() < epoch
        || origin.getSequence() - origin.getSequenceUncertainty() <= sequence) {
      throw createDivergence(receipt);
    }
    return false;
  }

  /** Returns the entry for the latest history that had begun in the consumer's epoch. */
  private @Nullable ResultOrigin findOrigin(List<ResultOrigin> origins) {
    return origins.stream()
        .filter(origin -> origin.getRestartEpoch() <= epoch)
        .max(Comparator.comparingLong(ResultOrigin::getRestartEpoch))
        .orElse(null);
  }

  private void checkAcceptance(Receipt receipt) throws DivergenceException {
    if (!Restores.isAccepted(
        config, keyring, receipt.getGroup(), Restores.getLastRestore(receipt))) {
      throw new DivergenceException(
          "the receipt with sequence=%d of group=%d declares a restore without a valid operator_signature"
              .formatted(receipt.getSequence(), receipt.getGroup()));
    }
  }

  private DivergenceException createDivergence(Receipt receipt) {
    return new DivergenceException(
        "group=%d was restored to sequence=%d, and the accepted import does not cover this consumer's position (epoch=%d, sequence=%d); reconcile the consumer's effects after sequence=%2$d"
            .formatted(
                receipt.getGroup(),
                Restores.getLastRestore(receipt).getKeptSequence(),
                epoch,
                sequence));
  }

  private static Result parseResult(ByteString result) throws DivergenceException {
    try {
      return Result.parseFrom(result);
    } catch (InvalidProtocolBufferException exception) {
      throw new DivergenceException("a certified result is malformed: " + exception.getMessage());
    }
  }
}
