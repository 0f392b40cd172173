package dev.fenceline.cli.cluster;

/** Compares hosts as {@code cluster init} does. */
public final class HostNames {
  private HostNames() {}

  /** Throws {@link IllegalArgumentException} for a host that {@code cluster init} refuses. */
  public static void checkHost(String host) {
    HostList.normalizeHost(host);
  }

  /** A host that has no normal form, as in an edited cluster file, equals only itself. */
  public static boolean isSameHost(String first, String second) {
    try {
      return HostList.normalizeHost(first).equals(HostList.normalizeHost(second));
    } catch (IllegalArgumentException _) {
      return first.equals(second);
    }
  }
}
