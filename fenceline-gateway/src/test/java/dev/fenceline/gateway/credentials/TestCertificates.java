package dev.fenceline.gateway.credentials;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Creates PEM files with the openssl command, as users do. */
public final class TestCertificates {
  private TestCertificates() {}

  /** Writes tls.key with {@code keyCommand}, and a self-signed tls.crt. */
  static void writeFiles(Path directory, String keyCommand)
      throws IOException, InterruptedException {
    runScript(
        directory,
        "openssl %s > tls.key && openssl req -x509 -key tls.key -subj /CN=test -out tls.crt"
            .formatted(keyCommand));
  }

  static void runScript(Path directory, String script) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("sh", "-c", script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    byte[] output = process.getInputStream().readAllBytes();
    assertThat(process.waitFor()).as(new String(output, StandardCharsets.UTF_8)).isZero();
  }

  /** Returns a server's context for a new tls.crt in {@code directory}. */
  public static SslContext createContext(Path directory) throws IOException, InterruptedException {
    writeFiles(directory, "ecparam -genkey -name prime256v1");
    return ServerCertificate.parsePem(
            Files.readString(directory.resolve("tls.crt")),
            Files.readString(directory.resolve("tls.key")),
            null)
        .context();
  }
}
