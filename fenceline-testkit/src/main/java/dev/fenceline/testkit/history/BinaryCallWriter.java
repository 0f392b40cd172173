package dev.fenceline.testkit.history;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.fenceline.protocol.effect.EffectList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes a binary history (docs/history-format.md). {@link BinaryRecordReader} is its inverse. */
final class BinaryCallWriter implements CallWriter {
  static final String FILE_SUFFIX = ".bin";
  static final String MAGIC = "fenceline-history";

  /** The first byte of each kind of record. */
  static final byte HEADER = 1;

  static final byte FOOTER = 2;
  static final byte LAUNCH = 3;
  static final byte COMMIT = 4;
  static final byte ABORT = 5;
  static final byte READ_OUTCOME = 6;
  static final byte READ_RESOURCE = 7;
  static final byte READ_HISTORY = 8;

  private static final EffectList NO_EFFECTS = EffectList.copyOf(List.of());

  private final OutputStream target;
  private final boolean isCompact;
  private final ByteArrayOutputStream content = new ByteArrayOutputStream(1 << 12);
  private final CodedOutputStream output = CodedOutputStream.newInstance(content);
  private final ByteBuffer lengthPrefix = ByteBuffer.allocate(Integer.BYTES);

  BinaryCallWriter(OutputStream target, boolean isCompact) {
    this.target = target;
    this.isCompact = isCompact;
  }

  @Override
  public void writeHeader(HistoryHeader header) throws IOException {
    output.writeRawByte(HEADER);
    output.writeStringNoTag(MAGIC);
    output.writeInt32NoTag(HistoryHeader.FORMAT_VERSION);
    output.writeStringNoTag(header.runId());
    output.writeInt64NoTag(header.originUnixMicros());
    output.writeInt64NoTag(header.clockToleranceMillis());
    output.writeBoolNoTag(header.isCompact());
    endRecord();
  }

  @Override
  public void writeFooter(long callCount) throws IOException {
    output.writeRawByte(FOOTER);
    output.writeInt64NoTag(callCount);
    endRecord();
  }

  @Override
  public void writeCall(Call call) throws IOException {
    switch (call) {
      case Call.Launch launch -> {
        startCall(LAUNCH, call, launch.decision());
        writeBranches(launch.branches(), _ -> false);
        output.writeStringNoTag(launch.error());
      }
      case Call.Commit commit -> {
        startCall(COMMIT, call, commit.decision());
        output.writeInt64NoTag(commit.launchStartNanos());
        writeBranches(commit.branches(), commit::canHaveCommitted);
        writeOutcome(commit.outcome());
      }
      case Call.Abort abort -> {
        startCall(ABORT, call, abort.decision());
        writeOutcome(abort.outcome());
      }
      case Call.ReadOutcome read -> {
        startCall(READ_OUTCOME, call, read.decision());
        writeOutcome(read.outcome());
      }
      case Call.ReadResource read -> {
        startCall(READ_RESOURCE, call, read.query());
        writeResult(read.answer(), read.error());
      }
      case Call.ReadHistory read -> {
        startCall(READ_HISTORY, call, read.query());
        writeResult(read.answer(), read.error());
      }
    }
    endRecord();
  }

  @Override
  public void close() throws IOException {
    target.close();
  }

  private void startCall(byte type, Call call, MessageLite argument) throws IOException {
    output.writeRawByte(type);
    output.writeInt32NoTag(call.span().coordinator());
    output.writeInt64NoTag(call.span().startNanos());
    output.writeInt64NoTag(call.span().endNanos());
    output.writeMessageNoTag(argument);
  }

  private void writeBranches(List<Call.Branch> branches, Predicate<Call.Branch> canCommit)
      throws IOException {
    output.writeInt32NoTag(branches.size());
    for (Call.Branch branch : branches) {
      output.writeBytesNoTag(branch.id());
      writeEffects(
          !isCompact || canCommit.test(branch) ? EffectList.copyOf(branch.effects()) : NO_EFFECTS);
    }
  }

  private void writeEffects(EffectList effects) throws IOException {
    output.writeInt32NoTag(effects.getParts().length);
    for (byte[] part : effects.getParts()) {
      output.writeByteArrayNoTag(part);
    }
    output.writeByteArrayNoTag(effects.getPartIndexes());
  }

  private void writeOutcome(Call.Outcome outcome) throws IOException {
    output.writeStringNoTag(outcome.status().name());
    output.writeBytesNoTag(outcome.branchId());
    output.writeInt64NoTag(outcome.commitTimestamp());
    writeResult(outcome.certificate(), outcome.error());
  }

  private void writeResult(@Nullable MessageLite result, String error) throws IOException {
    output.writeBoolNoTag(result != null);
    if (result != null) {
      output.writeMessageNoTag(result);
    }
    output.writeStringNoTag(error);
  }

  private void endRecord() throws IOException {
    output.flush();
    target.write(lengthPrefix.putInt(0, content.size()).array());
    content.writeTo(target);
    content.reset();
  }
}
