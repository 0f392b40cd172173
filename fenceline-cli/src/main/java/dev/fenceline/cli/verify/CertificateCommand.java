package dev.fenceline.cli.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.SignedJson;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.wire.Certificate;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Verifies certificates offline. */
@Command(
    name = "certificate",
    description = "Work with certificates.",
    synopsisSubcommandLabel = "COMMAND")
public final class CertificateCommand {
  private static final String CERTIFICATE_FIELD = "certificate";

  @Spec CommandSpec spec;

  /**
   * Reads a certificate's JSON form, or an object that holds one in {@code certificate}: a gateway
   * response, or a history line. That object's claims must agree with the certificate too.
   */
  static Certificate readCertificate(Path file) throws IOException, InvalidCertificateException {
    JsonNode json = SignedJson.readFile(file);
    if (!json.hasNonNull(CERTIFICATE_FIELD)) {
      return CertificateJson.parseCertificate(json);
    }
    JsonNode embedded = json.get(CERTIFICATE_FIELD);
    Certificate certificate =
        embedded.isTextual()
            ? decodeCertificate(embedded)
            : CertificateJson.parseCertificate(embedded);
    ObjectNode claims = CertificateJson.formatCertificate(certificate);
    if (claims.get("decision") instanceof ObjectNode decision) {
      claims.setAll(decision);
    }
    for (String field :
        List.of(
            "outcome",
            "decision",
            "branch_id",
            "commit_timestamp",
            "epoch",
            "home",
            "date",
            "name")) {
      if (json.hasNonNull(field)) {
        SignedJson.checkField(field, claims, json);
      }
    }
    return certificate;
  }

  @Command(
      name = "verify",
      description =
          "Verify a certificate against the cluster file. It needs no key and no network.")
  int verifyCertificate(
      @Mixin DirectoryOption directoryOption,
      @Parameters(
              paramLabel = "FILE",
              description = "A certificate in JSON, a gateway response or a history line.")
          Path file)
      throws IOException {
    ClusterConfig config = directoryOption.open().getConfig();
    PrintWriter output = spec.commandLine().getOut();
    try {
      Certificate certificate = readCertificate(file);
      new CertificateVerifier(config, Ed25519Keyring.createVerifier(config))
          .verifyAnyFormat(certificate);
      ObjectNode fields = CertificateJson.formatCertificate(certificate);
      fields.remove(SignedJson.BYTES_FIELD);
      output.println("VALID");
      fields
          .properties()
          .forEach(field -> output.println("  " + field.getKey() + ": " + field.getValue()));
      return 0;
    } catch (InvalidCertificateException | IllegalArgumentException exception) {
      output.println("INVALID: " + exception.getMessage());
      return 1;
    }
  }

  private static Certificate decodeCertificate(JsonNode text) throws InvalidCertificateException {
    try {
      return Certificate.parseFrom(Base64.getDecoder().decode(text.textValue()));
    } catch (InvalidProtocolBufferException exception) {
      throw new InvalidCertificateException("malformed certificate: " + exception.getMessage());
    }
  }
}
