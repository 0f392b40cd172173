package dev.fenceline.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.protocol.json.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The result of one {@code fenceline} command that ran in this JVM. */
public record CommandResult(int exitCode, String output, String errors) {
  public static CommandResult runCommand(Object... arguments) {
    String[] words = Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new);
    var output = new StringWriter();
    var errors = new StringWriter();
    int exitCode =
        Main.createCommandLine(words)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(words);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  /** Returns the output of a command that must have succeeded. */
  public String getOutput() {
    if (exitCode != 0) {
      throw new AssertionError("exitCode=" + exitCode + ": " + output + errors);
    }
    return output;
  }

  public JsonNode parseOutput() {
    return Json.parseValue(getOutput().getBytes(StandardCharsets.UTF_8));
  }
}
