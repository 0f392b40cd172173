package dev.fenceline.admin.receipt;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.Restore;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The restores of a group that a cluster directory proves. One receipt declares only the last 8 of
 * its own history, and the membership log lacks those that a release before 0.2.0 has accepted.
 */
public final class KnownRestores {
  private KnownRestores() {}

  /** Returns {@code head} with every known restore of its group, in ascending restart epoch. */
  public static Receipt addRestores(ClusterDirectory directory, Receipt head) throws IOException {
    List<Restore> restores =
        Stream.concat(
                head.getRestoresList().stream(), listRestores(directory, head.getGroup()).stream())
            .sorted(Comparator.comparingLong(Restore::getRestartEpoch))
            .toList();
    return head.toBuilder().clearRestores().addAllRestores(restores).build();
  }

  /**
   * Lists the restores in the membership log, and those with the operator's signature in the saved
   * receipts. A restore may occur several times.
   */
  static List<Restore> listRestores(ClusterDirectory directory, int group) throws IOException {
    Set<Restore> declared = new HashSet<>();
    new ReceiptFile(directory, group)
        .visitReceipts(saved -> declared.addAll(saved.receipt().getRestoresList()));
    ClusterConfig config = directory.getConfig();
    Keyring keyring = Ed25519Keyring.createVerifier(config);
    return Stream.concat(
            config.log().listRestores(group).stream(),
            declared.stream()
                .filter(restore -> Restores.isAccepted(config, keyring, group, restore)))
        .toList();
  }

  /** Returns whether {@code restore} precedes the key replacement that {@code pin} completes. */
  static boolean precedesReplacement(Restore restore, ReceiptPin pin) {
    return restore.getRestartEpoch() <= pin.getStartEpoch();
  }

  /** Returns whether the pinned receipt is the cut of a restore after the key replacement. */
  static boolean isCutPinned(Restore restore, ReceiptPin pin) {
    return !precedesReplacement(restore, pin) && restore.getKeptSequence() == pin.getSequence();
  }
}
