package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.PlanChunk;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RecoveryPlan;
import dev.fenceline.protocol.wire.RecoveryRecord;
import dev.fenceline.protocol.wire.RestoreRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * Stores each plan in the groups and in the operator's directory. Any copy serves, since the
 * membership log has its digest.
 */
final class PlanStore {
  private static final int CHUNK_BYTES = 64 << 10;

  private final RecoverySession session;
  private final Path clusterRoot;

  PlanStore(RecoverySession session, Path clusterRoot) {
    this.session = session;
    this.clusterRoot = clusterRoot;
  }

  /** Stores {@code plan} in the groups of {@code heads}, and returns its record for the log. */
  RecoveryRecord.Builder storePlan(RecoveryPlan plan, List<Receipt> heads) throws IOException {
    ByteString bytes = plan.toByteString();
    RecoveryRecord.Builder recovery =
        RecoveryRecord.newBuilder()
            .setPlanDigest(Digests.computeDigest(Digests.Domain.RECOVERY_PLAN, bytes))
            .setStartGeneration(session.getRecoveryGeneration())
            .setChunkCount(Math.ceilDiv(bytes.size(), CHUNK_BYTES));
    List<RestoreRequest.Builder> steps = new ArrayList<>();
    for (int offset = 0; offset < bytes.size(); offset += CHUNK_BYTES) {
      steps.add(
          RestoreRequest.newBuilder()
              .setStorePlanChunk(
                  PlanChunk.newBuilder()
                      .setStartGeneration(recovery.getStartGeneration())
                      .setIndex(steps.size())
                      .setContent(
                          bytes.substring(offset, Math.min(bytes.size(), offset + CHUNK_BYTES)))));
    }
    for (Receipt head : heads) {
      session.runSteps(head, steps);
    }
    DurableFiles.createDirectories(clusterRoot.resolve(RecoveryReport.DIRECTORY_NAME));
    DurableFiles.replaceFile(getFile(recovery.build()), bytes.toByteArray());
    return recovery;
  }

  /** Returns nothing if neither the directory nor any of {@code groups} has the plan. */
  Optional<RecoveryPlan> readPlan(RecoveryRecord recovery, Collection<Integer> groups)
      throws IOException {
    Path file = getFile(recovery);
    ByteString bytes =
        DurableFiles.isPresent(file)
            ? ByteString.copyFrom(Files.readAllBytes(file))
            : ByteString.EMPTY;
    Iterator<Integer> remainingGroups = groups.iterator();
    while (!Digests.computeDigest(Digests.Domain.RECOVERY_PLAN, bytes)
        .equals(recovery.getPlanDigest())) {
      if (!remainingGroups.hasNext()) {
        return Optional.empty();
      }
      bytes = readChunks(recovery, remainingGroups.next());
    }
    return Optional.of(RecoveryPlan.parseFrom(bytes));
  }

  Path getFile(RecoveryRecord recovery) {
    return clusterRoot
        .resolve(RecoveryReport.DIRECTORY_NAME)
        .resolve("plan-" + recovery.getStartGeneration() + ".pb");
  }

  private ByteString readChunks(RecoveryRecord recovery, int group) throws IOException {
    ByteString bytes = ByteString.EMPTY;
    for (int index = 0;
        index < recovery.getChunkCount() && bytes.size() == index * CHUNK_BYTES;
        index++) {
      RestoreRequest.Builder step = RestoreRequest.newBuilder();
      step.getReadPlanChunkBuilder()
          .setStartGeneration(recovery.getStartGeneration())
          .setIndex(index)
          .setNonce(session.access.createNonce());
      bytes =
          bytes.concat(
              session
                  .awaitAnswer(session.access.submitStep(group, step.build()))
                  .answer()
                  .getPlanChunk());
    }
    return bytes;
  }
}
