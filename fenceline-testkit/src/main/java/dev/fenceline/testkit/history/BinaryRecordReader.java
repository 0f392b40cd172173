package dev.fenceline.testkit.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.EffectList;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reads what {@link BinaryCallWriter} wrote. */
final class BinaryRecordReader implements RecordReader {
  private static final int MAX_RECORD_BYTES = 32 << 20;

  private interface FieldParser<T> {
    T parseFields(byte type, CodedInputStream input) throws IOException;
  }

  private final Path file;
  private final DataInputStream stream;
  private long recordCount;

  BinaryRecordReader(Path file) throws IOException {
    this.file = file;
    stream = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16));
  }

  @Override
  public @Nullable HistoryRecordBytes readRecord() throws IOException {
    try {
      int length = stream.readInt();
      recordCount++;
      if (length < 1 || length > MAX_RECORD_BYTES) {
        throw new IOException(
            "%s, record %d: length=%d; expected 1 to %d. Only a binary history's name may end in %s"
                .formatted(
                    file, recordCount, length, MAX_RECORD_BYTES, BinaryCallWriter.FILE_SUFFIX));
      }
      byte[] content = new byte[length];
      stream.readFully(content);
      return new HistoryRecordBytes(content, recordCount);
    } catch (EOFException _) {
      return null;
    }
  }

  @Override
  public HistoryHeader parseHeader(byte[] content) {
    return parseRecord(content, BinaryRecordReader::readHeader);
  }

  @Override
  public Call parseCall(byte[] content) {
    return parseRecord(content, BinaryRecordReader::readCall);
  }

  @Override
  public OptionalLong parseFooter(byte[] content) {
    return content[0] == BinaryCallWriter.FOOTER
        ? OptionalLong.of(parseRecord(content, (_, input) -> input.readInt64()))
        : OptionalLong.empty();
  }

  @Override
  public boolean isLaunch(byte[] content) {
    return content[0] == BinaryCallWriter.LAUNCH;
  }

  @Override
  public String getRecordNoun() {
    return "record";
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }

  private static <T> T parseRecord(byte[] content, FieldParser<T> parser) {
    try {
      return parser.parseFields(
          content[0], CodedInputStream.newInstance(content, 1, content.length - 1));
    } catch (IOException exception) {
      throw new IllegalArgumentException("malformed record: " + exception.getMessage(), exception);
    }
  }

  private static HistoryHeader readHeader(byte type, CodedInputStream input) throws IOException {
    if (type != BinaryCallWriter.HEADER || !input.readString().equals(BinaryCallWriter.MAGIC)) {
      throw new IllegalArgumentException("a history must start with a header");
    }
    int formatVersion = input.readInt32();
    if (formatVersion != HistoryHeader.FORMAT_VERSION) {
      throw new IllegalArgumentException("unsupported format_version=" + formatVersion);
    }
    return new HistoryHeader(
        input.readString(), input.readInt64(), input.readInt64(), input.readBool());
  }

  private static Call readCall(byte type, CodedInputStream input) throws IOException {
    Call.Span span = new Call.Span(input.readInt32(), input.readInt64(), input.readInt64());
    return switch (type) {
      case BinaryCallWriter.LAUNCH ->
          new Call.Launch(span, readDecision(input), readBranches(input), input.readString());
      case BinaryCallWriter.COMMIT ->
          new Call.Commit(
              span,
              readDecision(input),
              input.readInt64(),
              readBranches(input),
              readOutcome(input));
      case BinaryCallWriter.ABORT -> new Call.Abort(span, readDecision(input), readOutcome(input));
      case BinaryCallWriter.READ_OUTCOME ->
          new Call.ReadOutcome(span, readDecision(input), readOutcome(input));
      case BinaryCallWriter.READ_RESOURCE ->
          new Call.ReadResource(
              span,
              ResourceQuery.parseFrom(input.readByteArray()),
              readResult(input, ResourceAnswer.parser()),
              input.readString());
      case BinaryCallWriter.READ_HISTORY ->
          new Call.ReadHistory(
              span,
              HistoryQuery.parseFrom(input.readByteArray()),
              readResult(input, HistoryAnswer.parser()),
              input.readString());
      default -> throw new IllegalArgumentException("unknown type " + type);
    };
  }

  private static DecisionKey readDecision(CodedInputStream input) throws IOException {
    return DecisionKey.parseFrom(input.readByteArray());
  }

  private static List<Call.Branch> readBranches(CodedInputStream input) throws IOException {
    List<Call.Branch> branches = new ArrayList<>();
    for (int remaining = input.readInt32(); remaining > 0; remaining--) {
      branches.add(new Call.Branch(input.readBytes(), readEffects(input)));
    }
    return branches;
  }

  private static List<Effect> readEffects(CodedInputStream input) throws IOException {
    List<byte[]> parts = new ArrayList<>();
    for (int remaining = input.readInt32(); remaining > 0; remaining--) {
      parts.add(input.readByteArray());
    }
    return List.copyOf(new EffectList(parts.toArray(byte[][]::new), input.readByteArray()));
  }

  private static Call.Outcome readOutcome(CodedInputStream input) throws IOException {
    return new Call.Outcome(
        Call.Status.valueOf(input.readString()),
        input.readBytes(),
        input.readInt64(),
        readResult(input, Certificate.parser()),
        input.readString());
  }

  private static <T> @Nullable T readResult(CodedInputStream input, Parser<T> parser)
      throws IOException {
    return input.readBool() ? parser.parseFrom(input.readByteArray()) : null;
  }
}
