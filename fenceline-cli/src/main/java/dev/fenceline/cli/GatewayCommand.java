package dev.fenceline.cli;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.gateway.Gateway;
import dev.fenceline.gateway.credentials.Credentials;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "gateway", description = "Run a coordinator's HTTP/JSON gateway in the foreground.")
final class GatewayCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Option(
      names = "--coordinator",
      paramLabel = "I",
      description = "The coordinator whose keys, grants and token it uses. Default: 0.")
  int coordinatorIndex;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Default: the coordinator's gateway_port in the cluster file.")
  @Nullable Integer port;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      defaultValue = "${env:FENCELINE_GATEWAY_LISTEN}",
      description =
          "The address to listen on. Default: $FENCELINE_GATEWAY_LISTEN, or loopback. Any other"
              + " needs --tls-certificate or --allow-plain-http.")
  @Nullable String listenHost;

  @Option(
      names = "--allow-plain-http",
      defaultValue = "${env:FENCELINE_GATEWAY_ALLOW_PLAIN_HTTP:-false}",
      description =
          "Accept tokens without TLS from other hosts, as on an encrypted network. Default:"
              + " $FENCELINE_GATEWAY_ALLOW_PLAIN_HTTP, or false.")
  boolean allowsPlainHttp;

  @Option(
      names = "--tokens",
      paramLabel = "FILE",
      defaultValue = "${env:FENCELINE_GATEWAY_TOKENS}",
      description =
          "The named tokens. Default: $FENCELINE_GATEWAY_TOKENS, or"
              + " D/keys/coordinator-I.tokens.json once it exists.")
  @Nullable Path tokensFile;

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      defaultValue = "${env:FENCELINE_GATEWAY_TLS_CERTIFICATE}",
      description =
          "Serve HTTPS with this PEM certificate chain. Default:"
              + " $FENCELINE_GATEWAY_TLS_CERTIFICATE.")
  @Nullable Path certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      defaultValue = "${env:FENCELINE_GATEWAY_TLS_KEY}",
      description =
          "The PEM private key. Default: $FENCELINE_GATEWAY_TLS_KEY, or the certificate's file.")
  @Nullable Path keyFile;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.open();
    Principal coordinator = Principal.ofCoordinator(coordinatorIndex);
    int configuredPort = directory.getConfig().getMember(coordinator).port();
    if (port == null && configuredPort == 0) {
      throw new ParameterException(
          spec.commandLine(),
          coordinator + " has no gateway_port in the cluster file; pass --port");
    }
    if (keyFile != null && certificateFile == null) {
      throw new ParameterException(spec.commandLine(), "--tls-key needs --tls-certificate");
    }
    String host =
        Objects.requireNonNullElse(
            listenHost, LocalCluster.getGatewayHost(directory.getConfig(), coordinator));
    if (certificateFile == null
        && !allowsPlainHttp
        && !InetAddress.getByName(host).isLoopbackAddress()) {
      throw new ParameterException(
          spec.commandLine(),
          "--listen=%s would accept tokens in plain text from other hosts; pass --tls-certificate, or on an encrypted network --allow-plain-http"
              .formatted(host));
    }
    ProcessFile.acquire(directory, coordinator);
    if (certificateFile != null) {
      ProcessFile.markTls(directory, coordinator);
    }
    var gateway =
        new Gateway(
            directory,
            coordinator,
            new InetSocketAddress(host, Objects.requireNonNullElse(port, configuredPort)),
            new Credentials.Options(tokensFile, certificateFile, keyFile));
    Runtime.getRuntime().addShutdownHook(new Thread(gateway::drainAndClose));
    ProcessFile.markListening(directory, coordinator);
    spec.commandLine()
        .getErr()
        .printf(
            "Listening on %s://%s:%d; the token is in %s%n",
            certificateFile == null ? "http" : "https",
            host,
            gateway.getAddress().getPort(),
            directory.getGatewayTokenFile(coordinator));
    throw gateway.awaitRetirement();
  }
}
