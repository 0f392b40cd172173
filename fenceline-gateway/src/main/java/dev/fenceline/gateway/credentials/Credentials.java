package dev.fenceline.gateway.credentials;

import dev.fenceline.gateway.http.Tokens;
import dev.fenceline.gateway.http.Tokens.Token;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** A gateway's tokens and TLS certificate, which follow their files while it runs. */
public final class Credentials implements AutoCloseable {
  /**
   * The files that the operator has selected.
   *
   * @param namedTokens null for the default file, which need not exist
   * @param tlsCertificate null for plain HTTP
   * @param tlsKey null if the certificate's file has the key
   */
  public record Options(
      @Nullable Path namedTokens, @Nullable Path tlsCertificate, @Nullable Path tlsKey) {
    public static final Options DEFAULTS = new Options(null, null, null);
  }

  private static final int POLL_INTERVAL_MS = 500;

  private final Map<String, ReloadedValue<?>> valuesByLabel = new LinkedHashMap<>();
  private final ReloadedValue<Token> defaultToken;
  private final ReloadedValue<List<Token>> namedTokens;
  private final @Nullable ReloadedValue<ServerCertificate> certificate;
  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("credentials").daemon().factory());
  private volatile Tokens tokens;

  /** Throws {@code ConfigException} unless each file is valid. */
  public Credentials(
      Path tokenFile, Path defaultNamedFile, Options options, PrometheusRegistry registry) {
    defaultToken =
        new ReloadedValue<>(
            List.of(tokenFile),
            (texts, previous) -> TokenFiles.parseDefaultToken(texts.getFirst(), previous != null),
            null);
    Path namedFile = options.namedTokens();
    namedTokens =
        new ReloadedValue<>(
            List.of(namedFile != null ? namedFile : defaultNamedFile),
            (texts, _) -> TokenFiles.parseNamedTokens(texts.getFirst()),
            namedFile != null ? null : List.of());
    tokens = TokenFiles.combineTokens(defaultToken.getValue(), namedTokens.getValue());
    valuesByLabel.put("token", defaultToken);
    valuesByLabel.put("tokens", namedTokens);
    Path chainFile = options.tlsCertificate();
    if (chainFile == null) {
      certificate = null;
    } else {
      certificate = loadCertificate(chainFile, options.tlsKey(), registry);
      valuesByLabel.put("tls", certificate);
    }
    GaugeWithCallback.builder()
        .name("fenceline_gateway_reload_failed")
        .help("1 while a file is unreadable or invalid, so that its previous content is in use.")
        .labelNames("file")
        .callback(
            callback ->
                valuesByLabel.forEach(
                    (label, value) -> callback.call(value.hasFailed() ? 1 : 0, label)))
        .register(registry);
  }

  /** Starts the thread that reloads the files. */
  public void startPolling() {
    var _ =
        PeriodicTasks.scheduleTask(poller, Duration.ofMillis(POLL_INTERVAL_MS), this::pollFiles);
  }

  public Tokens getTokens() {
    return tokens;
  }

  /** Returns the context for a new connection, or null for plain HTTP. */
  public @Nullable SslContext getTlsContext() {
    return certificate == null ? null : certificate.getValue().context();
  }

  @Override
  public void close() {
    poller.shutdown();
  }

  void pollFiles() {
    valuesByLabel.values().forEach(ReloadedValue::pollFiles);
    tokens = TokenFiles.combineTokens(defaultToken.getValue(), namedTokens.getValue());
  }

  private static ReloadedValue<ServerCertificate> loadCertificate(
      Path chainFile, @Nullable Path keyFile, PrometheusRegistry registry) {
    var certificate =
        new ReloadedValue<ServerCertificate>(
            List.of(chainFile, keyFile != null ? keyFile : chainFile),
            (texts, previous) ->
                ServerCertificate.parsePem(texts.getFirst(), texts.getLast(), previous),
            null);
    GaugeWithCallback.builder()
        .name("fenceline_gateway_certificate_expiry_timestamp_seconds")
        .help("When the TLS certificate in use expires.")
        .callback(
            callback ->
                callback.call((double) certificate.getValue().expiryTime().getEpochSecond()))
        .register(registry);
    return certificate;
  }
}
