package dev.fenceline.admin.restore;

import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.admin.restore.RestoreSession.Inspection;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.RestoreStart;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Collection;
import java.util.Map;

/**
 * Surveys a restored group's loss, signs the restore, imports what survives and resumes the group.
 */
public final class RestoreAcceptance {
  private final RestoreSession session;
  private final Inspection restored;
  private final int group;

  public RestoreAcceptance(RestoreSession session, Inspection restored) {
    this.session = session;
    this.restored = restored;
    group = restored.getGroup();
  }

  /**
   * Returns whether the group has resumed. It stays suspended if a holder was not read completely,
   * unless {@code ignoresUnreachable} is set, and always if a holder contradicts the restore.
   */
  public boolean acceptLoss(
      CertificateSource files, boolean ignoresUnreachable, LossReport report, PrintWriter progress)
      throws IOException {
    MissingTerminals.checkTerminals(session, group);
    LossSurvey survey = new LossSurvey(session, restored, report);
    LostDecisions lost = survey.collectLoss(files, /* voidsLostBlocks= */ true);
    Map<Integer, Receipt> otherHeads = survey.getOtherHeads();
    if (report.hasConflict() || (!report.isComplete() && !ignoresUnreachable)) {
      new MissingEffects(session, group, report).reportMissingParts(lost, otherHeads);
      return false;
    }
    RestoreStart importStart = RestoreSession.createImportStart(restored.receipt());
    session.checkImportOrder(importStart, otherHeads);
    report.lostReceipts.addRestore(restored.getRestore().getRestartEpoch());
    publishSurveyedCuts(otherHeads.values());
    signAndAnnounce(otherHeads.keySet());
    session.access.publishImportStart(importStart);
    session.checkImportOrder(importStart, otherHeads);
    progress.println("Importing the lost decisions...");
    new LossImport(session, restored, report, otherHeads).runImport(lost);
    return true;
  }

  /**
   * The import omits what another suspended group has lost. A later restore of that group must not
   * bring those blocks back, since this group would lack their outcomes and parts unreported.
   */
  private void publishSurveyedCuts(Collection<Receipt> otherHeads) throws IOException {
    for (Receipt head : otherHeads) {
      if (Restores.awaitsAcceptance(head)) {
        session.access.publishRestore(head.getGroup(), Restores.getLastRestore(head));
      }
    }
  }

  /**
   * Reaches the groups that an earlier run ignored, and signs again if the signing key is unlisted.
   */
  public void repeatAcceptance() throws IOException {
    signAndAnnounce(session.listOtherGroups(group));
  }

  /**
   * The membership log and the other groups remember a signed restore, which exposes a later one
   * that contradicts it.
   */
  private void signAndAnnounce(Collection<Integer> otherGroups) throws IOException {
    session.access.publishRestore(group, restored.getRestore());
    session.access.awaitMembership(group);
    Keyring keyring = session.verifier.getKeyring();
    for (Restore restore : restored.receipt().getRestoresList()) {
      if (!Restores.isAccepted(session.config, keyring, group, restore)) {
        RestoreSession.awaitResult(
            session.submitStep(
                group,
                RestoreRequest.newBuilder()
                    .setRestartEpoch(restore.getRestartEpoch())
                    .setAccept(Restores.signAcceptance(keyring, group, restore))));
      }
    }
    Inspection signed = session.inspectGroup(group);
    for (int otherGroup : otherGroups) {
      session.voidLostBlocks(otherGroup, signed);
    }
  }
}
