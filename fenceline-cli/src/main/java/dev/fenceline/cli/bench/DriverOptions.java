package dev.fenceline.cli.bench;

import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.protocol.certificate.VoteCertificates;
import java.time.Duration;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that configure the clients of a run. */
final class DriverOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(
      names = "--timeout-ms",
      paramLabel = "MS",
      description = "The timeout of a commit or a read. Default: ${DEFAULT-VALUE}.")
  long timeoutMillis = ClientOptions.DEFAULTS.timeout().toMillis();

  @Option(names = "--no-speculation", description = "Send branches only after the choice.")
  boolean isSpeculationDisabled;

  @Option(
      names = "--fallback-policy",
      paramLabel = "POLICY",
      description =
          "Which lower-ranked branches an attempt names: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  ClientOptions.FallbackPolicy fallbackPolicy = ClientOptions.DEFAULTS.fallbackPolicy();

  @Option(
      names = "--certificate-format",
      paramLabel = "N",
      description =
          "The highest certificate format that a commit accepts: 1 or 2. Default: ${DEFAULT-VALUE}.")
  int certificateFormat = VoteCertificates.FORMAT_VERSION;

  @Option(
      names = "--max-requests",
      paramLabel = "N",
      description = "Each client's limit on unfinished calls. Default: ${DEFAULT-VALUE}.")
  int maxRequestCount = ClientOptions.DEFAULTS.maxRequestCount();

  ClientOptions createClientOptions() {
    try {
      return ClientOptions.DEFAULTS
          .withTimeout(Duration.ofMillis(timeoutMillis))
          .withSpeculationEnabled(!isSpeculationDisabled)
          .withFallbackPolicy(fallbackPolicy)
          .withCertificateFormat(CertificateFormat.fromVersion(certificateFormat))
          .withMaxRequestCount(maxRequestCount);
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(command.commandLine(), exception.getMessage(), exception);
    }
  }
}
