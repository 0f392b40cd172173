package dev.fenceline.gateway.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.gateway.http.Tokens;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsTest {
  private static final String DEFAULT_SECRET = "default-secret-0123456789";
  private static final String SECRET = "named0secret0123456789";
  private static final String NAMED_TOKENS =
      "{\"viewer\": {\"access\": \"read\", \"token\": \"" + SECRET + "\"}}";
  private static final String EC_KEY_COMMAND = "ecparam -genkey -name prime256v1";

  @TempDir Path directory;
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private Path tokenFile;
  private Path namedFile;
  private Path chainFile;
  private Path keyFile;

  @BeforeEach
  void writeDefaultToken() throws IOException {
    tokenFile = Files.writeString(directory.resolve("coordinator-0.token"), DEFAULT_SECRET + "\n");
    namedFile = directory.resolve("coordinator-0.tokens.json");
    chainFile = directory.resolve("tls.crt");
    keyFile = directory.resolve("tls.key");
  }

  @Test
  void loadsAFileThatAppearsWithABomAndCrlf() throws IOException {
    Credentials credentials = loadCredentials(Credentials.Options.DEFAULTS);
    assertThat(pollFailures(credentials)).isEmpty();
    Files.writeString(namedFile, "\uFEFF" + NAMED_TOKENS + "\r\n\r\n");

    assertThat(pollFailures(credentials)).isEmpty();
    assertThat(credentials.getTokens().findToken(SECRET))
        .isEqualTo(new Tokens.Token("viewer", Tokens.Access.READ, SECRET));
    assertThat(credentials.getTokens().findToken(DEFAULT_SECRET)).isNotNull();
  }

  @Test
  void keepsTheTokensWhileTheirFileIsTruncatedMissingOrUnreadable() throws IOException {
    Files.writeString(namedFile, NAMED_TOKENS);
    Credentials credentials = loadCredentials(Credentials.Options.DEFAULTS);
    Tokens expected = credentials.getTokens();
    for (int length = 0; length < NAMED_TOKENS.length(); length++) {
      Files.writeString(namedFile, NAMED_TOKENS.substring(0, length));
      assertThat(pollFailures(credentials)).containsExactly("tokens");
    }
    Files.delete(namedFile);
    assertThat(pollFailures(credentials)).containsExactly("tokens");
    Files.createDirectory(namedFile);
    Files.writeString(tokenFile, "");
    assertThat(pollFailures(credentials)).containsExactly("token", "tokens");
    assertThat(credentials.getTokens()).isEqualTo(expected);

    Files.delete(namedFile);
    Files.writeString(namedFile, "{}");
    Files.writeString(tokenFile, SECRET + "\n");
    assertThat(pollFailures(credentials)).isEmpty();
    assertThat(credentials.getTokens()).isEqualTo(Tokens.ofDefault(SECRET));
  }

  @Test
  void ignoresContentThatOnlyOnePollHasRead() throws IOException {
    Credentials credentials = loadCredentials(Credentials.Options.DEFAULTS);
    Files.writeString(tokenFile, SECRET.substring(0, 18) + "\n");
    credentials.pollFiles();
    assertThat(credentials.getTokens()).isEqualTo(Tokens.ofDefault(DEFAULT_SECRET));
  }

  @Test
  void keepsTheDefaultTokenUntilItsReplacementIsComplete() throws IOException {
    Credentials credentials = loadCredentials(Credentials.Options.DEFAULTS);
    String secret = "0123456789abcdef".repeat(4);
    for (int length = 0; length < secret.length(); length++) {
      Files.writeString(tokenFile, secret.substring(0, length));
      assertThat(pollFailures(credentials)).containsExactly("token");
      assertThat(credentials.getTokens()).isEqualTo(Tokens.ofDefault(DEFAULT_SECRET));
    }

    Files.writeString(tokenFile, secret);
    assertThat(pollFailures(credentials)).isEmpty();
    assertThat(credentials.getTokens()).isEqualTo(Tokens.ofDefault(secret));
  }

  @Test
  void namesTheEncodingOfAUtf16File() throws IOException {
    Files.writeString(namedFile, "\uFEFF" + NAMED_TOKENS, StandardCharsets.UTF_16LE);
    assertThatThrownBy(() -> loadCredentials(Credentials.Options.DEFAULTS))
        .hasMessageContainingAll(namedFile.toString(), "UTF-16");
  }

  @Test
  void keepsAValidCertificateInsteadOfAnExpiredOne() throws Exception {
    TestCertificates.writeFiles(directory, EC_KEY_COMMAND);
    var options = new Credentials.Options(null, chainFile, keyFile);
    Credentials credentials = loadCredentials(options);
    SslContext expected = credentials.getTlsContext();
    TestCertificates.runScript(
        directory,
        """
        printf '[ca]\\ndefault_ca=ca\\ndatabase=index\\nrand_serial=yes\\ndefault_md=sha256\\npolicy=policy\\n[policy]\\nCN=supplied\\n' > ca.conf
        touch index && openssl req -new -key tls.key -subj /CN=test -out tls.csr &&
        openssl ca -batch -config ca.conf -selfsign -keyfile tls.key -outdir . -in tls.csr \
          -startdate 20200101000000Z -enddate 20200201000000Z -out tls.crt
        """);

    assertThat(pollFailures(credentials)).containsExactly("tls");
    assertThat(credentials.getTlsContext()).isSameAs(expected);
    assertThatThrownBy(() -> loadCredentials(options))
        .hasMessageContaining("valid only from 2020-01-01T00:00:00Z to 2020-02-01T00:00:00Z");
  }

  @Test
  void keepsAChainUntilItsRenewalHasAnIntermediate() throws Exception {
    TestCertificates.runScript(
        directory,
        """
        issue() { name=$1; shift; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 \
          -nodes -subj /CN=$name -keyout $name.key -out $name.crt "$@"; }
        issue root && issue issuer -CA root.crt -CAkey root.key &&
        issue tls -CA issuer.crt -CAkey issuer.key
        """);
    String leaf = Files.readString(chainFile);
    String chain = leaf + Files.readString(directory.resolve("issuer.crt"));
    Files.writeString(chainFile, chain);
    Credentials credentials = loadCredentials(new Credentials.Options(null, chainFile, keyFile));
    SslContext expected = credentials.getTlsContext();

    Files.writeString(chainFile, leaf);
    assertThat(pollFailures(credentials)).containsExactly("tls");
    assertThat(credentials.getTlsContext()).isSameAs(expected);
    Files.writeString(chainFile, chain + "\n");
    assertThat(pollFailures(credentials)).isEmpty();
    assertThat(credentials.getTlsContext()).isNotSameAs(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'a': {'access': 'read', 'token': SECRET}}",
        "{'a': {'access': 'readonly', 'token': 'SECRET'}}",
        "{'a': {'token': 'SECRET'}}",
        "{'a': {'access': 'read', 'token': 'short'}}",
        "{'default': {'access': 'read', 'token': 'SECRET'}}",
        "{'a': {'access': 'read', 'token': 'SECRET'}, 'b': {'access': 'write', 'token': 'SECRET'}}",
        "{'a': {'access': 'read', 'token': 'SECRET'}, 'a': {'access': 'read', 'token': 'SECRET2'}}"
      })
  void refusesAnInvalidFileWithoutQuotingASecret(String text) throws IOException {
    Files.writeString(namedFile, text.replace('\'', '"').replace("SECRET", SECRET));
    assertThatThrownBy(() -> loadCredentials(Credentials.Options.DEFAULTS))
        .hasMessageContaining(namedFile.toString())
        .hasMessageNotContaining(SECRET);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "genrsa 2048",
        "genrsa -traditional 2048",
        EC_KEY_COMMAND,
        "genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-384"
      })
  void loadsEachKeyFormatFromACombinedFile(String keyCommand) throws Exception {
    TestCertificates.writeFiles(directory, keyCommand);
    String text = Files.readString(keyFile) + "subject=CN = test\n" + Files.readString(chainFile);
    Files.writeString(chainFile, "\uFEFF" + text.replace("\n", "\r\n"));

    assertThat(loadCredentials(new Credentials.Options(null, chainFile, null)).getTlsContext())
        .isNotNull();
  }

  @Test
  void keepsTheCertificateUntilItsRenewalIsComplete() throws Exception {
    TestCertificates.writeFiles(directory, EC_KEY_COMMAND);
    Credentials credentials = loadCredentials(new Credentials.Options(null, chainFile, keyFile));
    SslContext oldContext = credentials.getTlsContext();
    String oldChain = Files.readString(chainFile);
    TestCertificates.writeFiles(directory, EC_KEY_COMMAND);
    String newChain = Files.readString(chainFile);
    for (String chain : List.of(oldChain, "", newChain + newChain.substring(0, 200))) {
      Files.writeString(chainFile, chain);
      assertThat(pollFailures(credentials)).containsExactly("tls");
      assertThat(credentials.getTlsContext()).isSameAs(oldContext);
    }

    Files.writeString(chainFile, newChain);
    assertThat(pollFailures(credentials)).isEmpty();
    assertThat(credentials.getTlsContext()).isNotSameAs(oldContext);
  }

  private Credentials loadCredentials(Credentials.Options options) {
    return new Credentials(tokenFile, namedFile, options, registry);
  }

  /** Returns the labels of the files that the metrics report after a reload. */
  private List<String> pollFailures(Credentials credentials) {
    credentials.pollFiles();
    credentials.pollFiles();
    var gauge = (GaugeSnapshot) registry.scrape("fenceline_gateway_reload_failed"::equals).get(0);
    return gauge.getDataPoints().stream()
        .filter(point -> point.getValue() == 1)
        .map(point -> point.getLabels().get("file"))
        .toList();
  }
}
