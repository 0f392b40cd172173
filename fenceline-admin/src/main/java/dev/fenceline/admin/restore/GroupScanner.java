package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.wire.Receipt;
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

  private GroupScanner() {}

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
