package dev.fenceline.cli.cluster;

/** Compares hosts as {@code cluster init} does. */
public final class HostNames {
  private HostNames() {}

  /** Throws {@link IllegalArgumentException} for a host that {@code cluster init} refuses. */
  public static void checkHost(String host) {
    HostList.normalizeHost(host);
  }

  public static boolean isSameHost(String first, String second) {
    return normalizeHost(first).equals(normalizeHost(second));
  }

  /** A host that has no normal form, as in an edited cluster file, equals only itself. */
  static String normalizeHost(String host) {
    try {
      return HostList.normalizeHost(host);
    } catch (IllegalArgumentException _) {
      return host;
    }
  }
}
