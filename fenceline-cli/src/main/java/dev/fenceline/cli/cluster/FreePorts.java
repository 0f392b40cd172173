package dev.fenceline.cli.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports for a temporary cluster. */
public final class FreePorts {
  // Below the ephemeral range, which starts at 32768 or, on tuned hosts, lower. No outgoing
  // connection then takes the port of a member that is starting or stopped.
  private static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 16_384;
  private static final int MAX_ATTEMPTS = 100;

  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static int findRange(int portCount) throws BindException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - portCount);
      if (IntStream.range(basePort, basePort + portCount).allMatch(FreePorts::isFree)) {
        return basePort;
      }
    }
    throw new BindException(
        "found no "
            + portCount
            + " consecutive free ports between "
            + FIRST_PORT
            + " and "
            + END_PORT);
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException exception) {
      return false;
    }
  }
}
