package dev.fenceline.cli.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds loopback ports for a temporary cluster. */
public final class FreePorts {
  // Below the ephemeral range, which starts at 32768 or, on tuned hosts, lower. No outgoing
  // connection then takes the port of a member that is starting or stopped.
  private static final String DEFAULT_RANGE = "10000-16383";
  private static final String RANGE_VARIABLE = "FENCELINE_PORT_RANGE";
  private static final Pattern RANGE_PATTERN = Pattern.compile("([1-9]\\d{0,4})-([1-9]\\d{0,4})");
  public static final int MAX_PORT = 65_535;

  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static int findRange(int portCount) throws BindException {
    return findRange(portCount, System.getenv().getOrDefault(RANGE_VARIABLE, DEFAULT_RANGE));
  }

  static int findRange(int portCount, String allowedRange) throws BindException {
    Matcher matcher = RANGE_PATTERN.matcher(allowedRange);
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
      throw new IllegalArgumentException(
          "%s=%s is not a range of ports, such as %s"
              .formatted(RANGE_VARIABLE, allowedRange, DEFAULT_RANGE));
    }
    int firstPort = Integer.parseInt(matcher.group(1));
    int lastBasePort = Integer.parseInt(matcher.group(2)) - portCount + 1;
    List<Integer> basePorts = new ArrayList<>();
    IntStream.rangeClosed(firstPort, lastBasePort).forEach(basePorts::add);
    // A random order makes it unlikely that concurrent commands select the same ports.
    Collections.shuffle(basePorts);
    Map<Integer, Boolean> isFreeByPort = new HashMap<>();
    for (int basePort : basePorts) {
      if (IntStream.range(basePort, basePort + portCount)
          .allMatch(port -> isFreeByPort.computeIfAbsent(port, FreePorts::isFree))) {
        return basePort;
      }
    }
    throw new BindException(
        "found no %d consecutive free ports in %s; set %s to another range"
            .formatted(portCount, allowedRange, RANGE_VARIABLE));
  }

  static boolean isFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException exception) {
      return false;
    }
  }
}
