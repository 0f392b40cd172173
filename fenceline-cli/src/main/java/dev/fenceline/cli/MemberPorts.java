package dev.fenceline.cli;

import dev.fenceline.protocol.config.ClusterConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** Probes the ports of the members of a cluster. */
public final class MemberPorts {
  private MemberPorts() {}

  /** Returns whether {@code member} accepts a TCP connection within {@code timeoutMs}. */
  public static boolean isListening(ClusterConfig.Member member, int timeoutMs) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(member.host(), member.port()), timeoutMs);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
