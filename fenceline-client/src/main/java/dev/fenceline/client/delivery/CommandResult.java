package dev.fenceline.client.delivery;

import dev.fenceline.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/**
 * What became of a command.
 *
 * @param text the result for the planner. It is cut to 256 bytes of UTF-8.
 */
public record CommandResult(State state, String text) {
  /** All but {@link #UNKNOWN} are definite: the first of them that is reported stays. */
  public enum State {
    EXECUTED,
    /** It has not run, and never will. */
    REFUSED,
    /** It has started, and has not completed. */
    FAILED,
    /** It ran once or never. */
    UNKNOWN
  }

  public CommandResult {
    Objects.requireNonNull(state, "state");
    // The encoder stops at the last whole character. An error here would lose a definite state.
    ByteBuffer bytes = ByteBuffer.allocate(Limits.MAX_COMMAND_RESULT_BYTES);
    StandardCharsets.UTF_8
        .newEncoder()
        .onMalformedInput(CodingErrorAction.REPLACE)
        .encode(CharBuffer.wrap(text), bytes, true);
    text = new String(bytes.array(), 0, bytes.position(), StandardCharsets.UTF_8);
  }

  public static CommandResult ofExecuted(String text) {
    return new CommandResult(State.EXECUTED, text);
  }

  public static CommandResult ofRefused(String reason) {
    return new CommandResult(State.REFUSED, reason);
  }

  public static CommandResult ofFailed(String reason) {
    return new CommandResult(State.FAILED, reason);
  }

  public static CommandResult ofUnknown(String reason) {
    return new CommandResult(State.UNKNOWN, reason);
  }
}
