package dev.fenceline.admin.receipt;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.KeyReplacement;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.Restore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;

/** Checks that the certificates of the key sets that a replacement expires stay verifiable. */
public final class ExpiringReceipts {
  /** Receipts are missing, and the replicas no longer have them. */
  public static final class ReceiptGapException extends IOException {
    private static final long serialVersionUID = 1;

    private ReceiptGapException(String message) {
      super(message);
    }
  }

  private ExpiringReceipts() {}

  /**
   * Saves the receipts that replacing the key of {@code replica} makes necessary.
   *
   * @throws ReceiptGapException if some were pruned before they were saved
   */
  public static void saveRequiredReceipts(
      ClusterDirectory directory, Principal replica, Duration timeout)
      throws IOException, InterruptedException {
    MembershipLog log = directory.getConfig().log();
    var file = new ReceiptFile(directory, replica.group());
    ReceiptPin previous = ReceiptPin.getDefaultInstance();
    for (KeyReplacement replacement : log.listReplacements(replica.group())) {
      ReceiptPin pin = replacement.pin();
      if (pin == null) {
        return;
      }
      if (log.wouldExpireKeySet(replica, previous.getStartEpoch())
          && !linksKeySet(file, log, previous, pin)) {
        ReceiptDownload.saveReceipts(directory, Principal.OPERATOR, replica.group(), timeout);
        if (!linksPins(file, previous, findSavedChainEnd(file, log, pin))) {
          ReceiptDownload.fillGap(directory, replica.group(), previous.getSequence(), timeout);
        }
        if (!linksPins(file, previous, findSavedChainEnd(file, log, pin))) {
          throw new ReceiptGapException(
              ("replacing the key of %s would expire the keys that signed up to sequence=%d, but %s has a gap after sequence=%d, "
                      + "so older certificates would never verify again. Add the receipts in /var/lib/fenceline/receipts on the host of the group's ledger shard with `fenceline certificate import-receipts`, or pass --accept-receipt-gap")
                  .formatted(replica, pin.getSequence(), file.getPath(), previous.getSequence()));
        }
      }
      previous = pin;
    }
  }

  /**
   * Checks that this directory has recorded the lost receipts of each key set that replacing the
   * key of {@code replica} expires. It needs the receipts of {@link #saveRequiredReceipts}.
   */
  public static void checkLostReceipts(ClusterDirectory directory, Principal replica)
      throws IOException {
    MembershipLog log = directory.getConfig().log();
    int group = replica.group();
    long keyEpoch = 0;
    for (KeyReplacement replacement : log.listReplacements(group)) {
      ReceiptPin pin = replacement.pin();
      if (pin != null && log.wouldExpireKeySet(replica, keyEpoch)) {
        for (long restartEpoch : collectRestartEpochs(directory, pin)) {
          if (restartEpoch > keyEpoch
              && !LostReceipts.hasRestore(directory.getRoot(), group, restartEpoch)) {
            throw new ReceiptGapException(
                ("replacing the key of %s would expire the keys of the blocks that the restore with restart_epoch=%d has lost, but %s has no record of them, so their certificates would never verify again. "
                        + "Copy `restores` from the directory that accepted the restore, or run `fenceline group accept-restore --group %d` with the saved certificates of those blocks, or pass --accept-receipt-gap if there are none")
                    .formatted(replica, restartEpoch, directory.getRoot(), group));
          }
        }
      }
      keyEpoch = replacement.startEpoch();
    }
  }

  /** Returns the restart epochs of the restores that may have lost a block of the pin's key set. */
  private static SortedSet<Long> collectRestartEpochs(ClusterDirectory directory, ReceiptPin pin)
      throws IOException {
    var file = new ReceiptFile(directory, pin.getGroup());
    ReceiptPin chainEnd = findSavedChainEnd(file, directory.getConfig().log(), pin);
    SortedSet<Long> restartEpochs = new TreeSet<>();
    file.findReceipt(chainEnd.getReceiptHash())
        .getRestoresList()
        .forEach(restore -> restartEpochs.add(restore.getRestartEpoch()));
    for (Restore restore : KnownRestores.listRestores(directory, pin.getGroup())) {
      if (KnownRestores.precedesReplacement(restore, chainEnd)
          || KnownRestores.isCutPinned(restore, chainEnd)) {
        restartEpochs.add(restore.getRestartEpoch());
      }
    }
    // A later restore with the same cut replaces one that was never accepted.
    if (restartEpochs.tailSet(chainEnd.getRestartEpoch()).isEmpty()) {
      restartEpochs.add(chainEnd.getRestartEpoch());
    }
    return restartEpochs;
  }

  /** Returns whether the kept blocks after {@code previous}, through {@code pin}, lead to a pin. */
  public static boolean linksKeySet(
      ReceiptFile file, MembershipLog log, ReceiptPin previous, ReceiptPin pin) throws IOException {
    return linksPins(file, previous, findChainEnd(file, listPins(log, pin.getGroup()), pin));
  }

  /**
   * Like {@link #findChainEnd}, directly after a save. The last saved receipt is then the group's
   * head, and stands for the pin of the next replacement, which descends from it.
   */
  private static ReceiptPin findSavedChainEnd(ReceiptFile file, MembershipLog log, ReceiptPin pin)
      throws IOException {
    var head = new AtomicReference<ReceiptFile.SavedReceipt>();
    file.visitReceipts(head::set);
    List<ReceiptPin> pins = new ArrayList<>(listPins(log, pin.getGroup()));
    ReceiptFile.SavedReceipt last = head.get();
    if (last != null) {
      pins.add(
          ReceiptPin.newBuilder()
              .setStartEpoch(last.receipt().getEpoch())
              .setSequence(last.receipt().getSequence())
              .setReceiptHash(last.computeHash())
              .build());
    }
    return findChainEnd(file, pins, pin);
  }

  private static List<ReceiptPin> listPins(MembershipLog log, int group) {
    return log.listReplacements(group).stream()
        .map(KeyReplacement::pin)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Returns {@code pin}, unless a restore has lost its receipt before that was saved. The kept
   * blocks of its key set then lead to the first saved one of {@code pins} after that restore.
   */
  private static ReceiptPin findChainEnd(ReceiptFile file, List<ReceiptPin> pins, ReceiptPin pin)
      throws IOException {
    if (file.findReceipt(pin.getReceiptHash()).getSequence() == pin.getSequence()) {
      return pin;
    }
    for (ReceiptPin later : pins) {
      if (later.getStartEpoch() <= pin.getStartEpoch()) {
        continue;
      }
      Receipt pinned = file.findReceipt(later.getReceiptHash());
      // A pinned cut does not declare its restore.
      boolean isPinLost =
          Restores.findLoss(pinned, pin.getStartEpoch(), pin.getSequence()) != null
              || (later.getRestartEpoch() > pin.getStartEpoch()
                  && later.getSequence() < pin.getSequence());
      if (isPinLost && pinned.getSequence() == later.getSequence()) {
        return later;
      }
    }
    return pin;
  }

  /** If a restore has dropped the block of {@code previous}, the chain starts at its cut. */
  private static boolean linksPins(ReceiptFile file, ReceiptPin previous, ReceiptPin pin)
      throws IOException {
    Receipt pinned = file.findReceipt(pin.getReceiptHash());
    Restore loss = Restores.findLoss(pinned, previous.getStartEpoch(), previous.getSequence());
    if (loss == null
        && pinned.getSequence() == pin.getSequence()
        && pin.getSequence() < previous.getSequence()) {
      // The pinned receipt is itself the cut, so the key set has no kept block.
      return true;
    }
    ByteString startHash = loss == null ? previous.getReceiptHash() : loss.getKeptReceiptHash();
    return file.linksHashes(startHash, Set.of(pin.getReceiptHash()));
  }
}
