package dev.fenceline.protocol.evidence;

import dev.fenceline.protocol.wire.Restore;

/** Two outcomes differ, and only a receipt that the evidence lacks can tell whether one is lost. */
public final class OmittedRestoresException extends NoConflictException {
  private static final long serialVersionUID = 1;

  private final int group;
  private final Restore restore;

  OmittedRestoresException(int group, Restore restore) {
    super(
        "two outcomes of one decision differ, and only the receipt of group=%d at sequence=%d can show whether an earlier restore has lost one"
            .formatted(group, restore.getKeptSequence()));
    this.group = group;
    this.restore = restore;
  }

  public int getGroup() {
    return group;
  }

  /** Returns the restore whose last kept receipt the evidence needs. */
  public Restore getRestore() {
    return restore;
  }
}
