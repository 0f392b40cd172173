package dev.fenceline.client;

import dev.fenceline.protocol.ProtocolVersion;

/** The certificate that a commit waits for. See docs/certificates.md. */
public enum CertificateFormat {
  /** Format 1: the home group's verdict. An attempt in several groups takes two rounds. */
  VERDICT,

  /**
   * Format 2 where it is sooner: the votes of the attempt's groups, which take one round. Other
   * outcomes have format 1. While one of those groups has no quorum, nothing can end the attempt.
   */
  VOTES;

  /**
   * Returns the format of a commit that names none. Before protocol version 4, a restore can lose a
   * commit that only votes prove, so {@link #VERDICT} is the default until the cluster's switch.
   *
   * @param protocolVersion the value of {@link FencelineClient#getProtocolVersion}
   */
  public static CertificateFormat getDefault(int protocolVersion) {
    return ProtocolVersion.fromNumber(protocolVersion).defaultsToParallelVotes() ? VOTES : VERDICT;
  }

  /** Returns the format with the {@code format_version} 1 or 2. */
  public static CertificateFormat fromVersion(long version) {
    if (version != 1 && version != 2) {
      throw new IllegalArgumentException("certificate format=" + version + "; expected 1 or 2");
    }
    return version == 1 ? VERDICT : VOTES;
  }

  /** Returns the {@code format_version}. */
  public int getVersion() {
    return this == VERDICT ? 1 : 2;
  }
}
