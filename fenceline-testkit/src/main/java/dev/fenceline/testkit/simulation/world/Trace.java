package dev.fenceline.testkit.simulation.world;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The record of a run: always a fingerprint, and optionally a line for each event. */
public final class Trace {
  private static final int MAX_FRAME_CHARACTERS = 400;

  private final EventQueue queue;
  private final @Nullable Consumer<String> output;
  private long fingerprint;

  public Trace(EventQueue queue, @Nullable Consumer<String> output) {
    this.queue = queue;
    this.output = output;
  }

  /** Returns a hash of the times and contents of all recorded events. */
  public long getFingerprint() {
    return fingerprint;
  }

  public void addToFingerprint(long value) {
    fingerprint = (Long.rotateLeft(fingerprint, 23) ^ value) * 0x9e3779b97f4a7c15L;
  }

  public void recordEvent(Supplier<String> description) {
    addToFingerprint(queue.getNowNanos());
    if (output != null) {
      output.accept(
          String.format(Locale.ROOT, "%10.3f %s", queue.getNowNanos() / 1e6, description.get()));
    }
  }

  void recordFrame(Principal sender, Principal receiver, Frame frame) {
    addToFingerprint(
        ((long) sender.encode() << 32 | receiver.encode()) + frame.getSerializedSize());
    recordEvent(() -> sender + " > " + receiver + " " + formatMessage(frame));
  }

  public static String formatBlock(Receipt receipt, BlockResults block) {
    StringBuilder text =
        new StringBuilder("sequence=" + receipt.getSequence() + " epoch=" + receipt.getEpoch());
    for (ByteString result : block.getResultsList()) {
      text.append(" | ").append(formatMessage(StreamBlock.parseResult(result)));
    }
    return text.toString();
  }

  /** Formats a message on one line, with binary fields elided. */
  private static String formatMessage(MessageOrBuilder message) {
    String text =
        TextFormat.printer()
            .emittingSingleLine(true)
            .printToString(message)
            .replaceAll("\"[^\"\\\\]*+(?:\\\\.[^\"\\\\]*+)++\"", "#")
            .replaceAll("signatures \\{[^}]*} ", "");
    return text.substring(0, Math.min(text.length(), MAX_FRAME_CHARACTERS));
  }
}
