package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.Result;
import java.io.IOException;

/** Reads every certified result that a group retains. */
public final class GroupScanner {
  /** Reads the proven blocks of a group. */
  public interface PageReader {
    RecoveryAccess.Page readPage(int group, long afterSequence) throws IOException;
  }

  /** Receives the results in order. */
  public interface ResultVisitor {
    void visitResult(Result result) throws IOException;
  }

  /** Has one group order an inspection, and returns the certificate of its answer. */
  public interface Inspector {
    Certificate inspectGroup(RestoreInspection.Builder inspection) throws IOException;
  }

  private GroupScanner() {}

  /**
   * Visits the results that a group retains beyond their blocks, and returns the receipt of its
   * last answer. It must follow the scan of the blocks, since pruning continues.
   */
  public static Receipt scanRetainedResults(Inspector inspector, ResultVisitor visitor)
      throws IOException {
    RestoreInspection.Builder inspection =
        RestoreInspection.newBuilder()
            .setAfterTimestamp(Long.MAX_VALUE)
            .setRetainedKey(ByteString.EMPTY);
    while (true) {
      var reply = VoteCertificates.parseAnyFormat(inspector.inspectGroup(inspection));
      RestoreAnswer answer = reply.result().getRestore();
      for (ByteString bytes : answer.getRetainedResultsList()) {
        Result result = StreamBlock.parseResult(bytes);
        // A copy of a part's third or later result has only the versions.
        if (!result.hasApplied() || result.getApplied().hasDecision()) {
          visitor.visitResult(result);
        }
      }
      if (answer.getNextRetainedKey().isEmpty()) {
        return reply.receipt();
      }
      inspection.setRetainedKey(answer.getNextRetainedKey());
    }
  }

  /** Visits every retained result after {@code afterSequence}, at least up to {@code head}. */
  static void scanResults(
      PageReader reader, Receipt head, long afterSequence, ResultVisitor visitor)
      throws IOException {
    scanResults(reader, head.getGroup(), afterSequence, head.getSequence(), visitor);
  }

  /** Returns the last visited sequence, which can exceed {@code lastSequence}. */
  public static long scanResults(
      PageReader reader, int group, long afterSequence, long lastSequence, ResultVisitor visitor)
      throws IOException {
    long sequence = afterSequence;
    while (sequence < lastSequence) {
      RecoveryAccess.Page page = reader.readPage(group, sequence);
      sequence = page.lastSequence();
      for (StreamBlock block : page.blocks()) {
        for (ByteString result : block.results()) {
          visitor.visitResult(StreamBlock.parseResult(result));
        }
      }
    }
    return sequence;
  }
}
