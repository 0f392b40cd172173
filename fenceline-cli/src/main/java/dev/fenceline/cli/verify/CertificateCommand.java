package dev.fenceline.cli.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.admin.receipt.LinkedCertificates;
import dev.fenceline.admin.receipt.OlderPins;
import dev.fenceline.admin.receipt.ReceiptDownload;
import dev.fenceline.admin.receipt.ReceiptFile;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.Failures;
import dev.fenceline.cli.PrincipalOption;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.SignedJson;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.Certificate;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Verifies certificates offline. */
@Command(
    name = "certificate",
    description = "Work with certificates.",
    synopsisSubcommandLabel = "COMMAND")
public final class CertificateCommand {
  private static final String CERTIFICATE_FIELD = "certificate";
  private static final String COMPENSATION_FIELD = "is_compensation";
  private static final List<String> CLAIM_FIELDS =
      List.of(
          "outcome", "decision", "branch_id", "commit_timestamp", "epoch", "home", "date", "name");
  private static final List<String> CHECKED_FIELDS =
      Stream.concat(CLAIM_FIELDS.stream(), Stream.of(CERTIFICATE_FIELD, COMPENSATION_FIELD))
          .toList();
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(1);

  @Spec CommandSpec spec;

  /**
   * Reads a certificate's JSON form, or an object that holds one in {@code certificate}: a gateway
   * response, or a history line. A compensate response has it in {@code compensation}. That
   * object's claims must agree with the certificate too.
   */
  static Certificate readCertificate(Path file) throws IOException, InvalidCertificateException {
    return parseResponse(SignedJson.readFile(file), new ArrayList<>());
  }

  /** Adds the fields that the certificate does not cover to {@code uncheckedFields}. */
  private static Certificate parseResponse(JsonNode json, List<String> uncheckedFields)
      throws InvalidCertificateException {
    JsonNode compensation = json.path("compensation");
    if (json.hasNonNull(CERTIFICATE_FIELD) || !compensation.hasNonNull(CERTIFICATE_FIELD)) {
      if (json.hasNonNull(CERTIFICATE_FIELD)) {
        uncheckedFields.addAll(listOtherFields(json, CHECKED_FIELDS));
      }
      return parseDocument(json);
    }
    uncheckedFields.addAll(listOtherFields(json, List.of("status", "compensation")));
    listOtherFields(compensation, CHECKED_FIELDS)
        .forEach(field -> uncheckedFields.add("compensation." + field));
    Certificate certificate = parseDocument(compensation);
    ObjectNode claims = CertificateJson.formatCertificate(certificate);
    String status = json.path("status").asText();
    String outcome = claims.path("outcome").asText();
    if (!claims.path("decision").path(COMPENSATION_FIELD).asBoolean()
        || !status.equals(outcome.equals("COMMITTED") ? "REVERSED" : "ABORTED")) {
      throw new InvalidCertificateException(
          "status is %s, but the certificate has outcome=%s for decision=%s"
              .formatted(Names.quote(status), outcome, claims.get("decision")));
    }
    return certificate;
  }

  private static Certificate parseDocument(JsonNode json) throws InvalidCertificateException {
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
    for (String field : CLAIM_FIELDS) {
      if (json.hasNonNull(field)) {
        SignedJson.checkField(field, claims, json);
      }
    }
    // A history line omits is_compensation if it is false.
    if (Stream.of("home", "date", "name", COMPENSATION_FIELD).anyMatch(json::hasNonNull)) {
      SignedJson.checkField(
          COMPENSATION_FIELD, addCompensationDefault(claims), addCompensationDefault(json));
    }
    return certificate;
  }

  private static List<String> listOtherFields(JsonNode json, List<String> checkedFields) {
    return json.properties().stream()
        .map(Map.Entry::getKey)
        .filter(field -> json.hasNonNull(field) && !checkedFields.contains(field))
        .toList();
  }

  private static ObjectNode addCompensationDefault(JsonNode object) {
    ObjectNode copy = object.deepCopy();
    return copy.hasNonNull(COMPENSATION_FIELD) ? copy : copy.put(COMPENSATION_FIELD, false);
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
    ClusterDirectory directory = directoryOption.open();
    PrintWriter output = spec.commandLine().getOut();
    try {
      List<String> uncheckedFields = new ArrayList<>();
      Certificate certificate = parseResponse(SignedJson.readFile(file), uncheckedFields);
      verifyLinkedCertificate(directory, certificate);
      ObjectNode fields = CertificateJson.formatCertificate(certificate);
      fields.remove(SignedJson.BYTES_FIELD);
      output.println("VALID");
      if (!uncheckedFields.isEmpty()) {
        output.println("  unchecked_fields: " + Json.MAPPER.valueToTree(uncheckedFields));
      }
      fields
          .properties()
          .forEach(field -> output.println("  " + field.getKey() + ": " + field.getValue()));
      return 0;
    } catch (InvalidCertificateException exception) {
      output.println(
          exception.getVerdict().toUpperCase(Locale.ROOT) + ": " + exception.getMessage());
      return 1;
    } catch (IllegalArgumentException exception) {
      output.println("INVALID: " + exception.getMessage());
      return 1;
    }
  }

  @Command(
      name = "save-receipts",
      description =
          "Extend D/receipts, which keeps certificates verifiable after their signers' keys are retired.")
  int saveReceipts(
      @Mixin DirectoryOption directoryOption,
      @Mixin PrincipalOption principalOption,
      @Option(names = "--group", paramLabel = "G", description = "Default: every group.")
          @Nullable Integer selectedGroup,
      @Option(
              names = "--consumer",
              paramLabel = "I",
              description = "Use this consumer's keys, and by default save only its groups.")
          @Nullable Integer consumerIndex,
      @Option(
              names = "--repository",
              paramLabel = "PATH",
              description = "Extend PATH/receipts instead, on a volume that outlives this host.")
          @Nullable Path repository)
      throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.open();
    Principal principal = principalOption.selectPrincipal(directory);
    List<Integer> groups = IntStream.range(0, directory.getConfig().groupCount()).boxed().toList();
    if (consumerIndex != null) {
      principal = Principal.ofConsumer(consumerIndex);
      groups = directory.getConfig().getMember(principal).consumedGroups();
    }
    List<Integer> failedGroups = new ArrayList<>();
    for (int group : selectedGroup == null ? groups : List.of(selectedGroup)) {
      try {
        spec.commandLine()
            .getOut()
            .println(
                ReceiptDownload.saveReceipts(
                    directory,
                    principal,
                    group,
                    Objects.requireNonNullElse(repository, directory.getRoot()),
                    PAGE_TIMEOUT));
      } catch (IOException | CompletionException exception) {
        spec.commandLine()
            .getErr()
            .printf("group=%d: %s%n", group, Failures.describeFailure(exception));
        failedGroups.add(group);
      }
    }
    if (!failedGroups.isEmpty()) {
      throw new IOException(
          "the receipts of the groups " + failedGroups + " are not saved completely");
    }
    return 0;
  }

  @Command(
      name = "import-receipts",
      description = "Add another host's saved receipts to D/receipts. It needs no network.")
  int importReceipts(
      @Mixin DirectoryOption directoryOption,
      @Parameters(paramLabel = "SOURCE", description = "A copy of that host's receipts directory.")
          Path sourceDirectory)
      throws IOException {
    ClusterDirectory directory = directoryOption.open();
    int fileCount = 0;
    for (int group = 0; group < directory.getConfig().groupCount(); group++) {
      var file = new ReceiptFile(directory, group);
      Path source = sourceDirectory.resolve(file.getPath().getFileName());
      if (DurableFiles.isPresent(source)) {
        file.importReceipts(source, PAGE_TIMEOUT);
        spec.commandLine().getOut().printf("%s has the receipts of %s.%n", file.getPath(), source);
        fileCount++;
      }
    }
    if (fileCount == 0) {
      throw new IOException(
          sourceDirectory + " has no file group-G.txt for a group of this cluster");
    }
    return 0;
  }

  private static void verifyLinkedCertificate(ClusterDirectory directory, Certificate certificate)
      throws IOException, InvalidCertificateException {
    ClusterConfig config = directory.getConfig();
    var verifier =
        new CertificateVerifier(config, Ed25519Keyring.createVerifier(config))
            .withOlderPinCheck(new OlderPins(directory));
    LinkedCertificates.verifyCertificate(directory, verifier, certificate);
    LinkedCertificates.checkNotDropped(directory, certificate);
  }

  private static Certificate decodeCertificate(JsonNode text) throws InvalidCertificateException {
    try {
      return Certificate.parseFrom(Base64.getDecoder().decode(text.textValue()));
    } catch (InvalidProtocolBufferException exception) {
      throw new InvalidCertificateException("malformed certificate: " + exception.getMessage());
    }
  }
}
