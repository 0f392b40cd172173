package dev.fenceline.protocol.evidence;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.SignedJson;
import dev.fenceline.protocol.config.ConfigFiles;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.Evidence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/** Saves and loads evidence as JSON files: readable fields, and the exact bytes in Base64. */
public final class EvidenceFiles {
  /** The name of the directory, within a cluster or data directory, that holds evidence files. */
  public static final String DIRECTORY_NAME = "evidence";

  private static final int FORMAT_VERSION = 1;

  private EvidenceFiles() {}

  /** Writes a file durably and returns its path. The same evidence always gets the same name. */
  public static Path saveFork(Path directory, Fork fork) throws IOException {
    ByteString digest = Digests.computeDigest(Digests.Domain.PROOF, fork.evidence().toByteString());
    Path file =
        directory.resolve(
            "group-%d-%s.json".formatted(fork.group(), Digests.formatHex(digest.substring(0, 8))));
    DurableFiles.createDirectories(directory);
    ConfigFiles.writePublicFile(file, Json.formatIndented(formatFork(fork)) + "\n");
    return file;
  }

  /** Reads and verifies a file, and rejects it if its readable fields disagree with its bytes. */
  public static Fork loadFork(Path file, EvidenceVerifier verifier)
      throws IOException, InvalidCertificateException {
    JsonNode json = SignedJson.readFile(file);
    Evidence evidence;
    try {
      evidence = Evidence.parseFrom(SignedJson.decodeBytes(json));
    } catch (InvalidProtocolBufferException exception) {
      throw new InvalidCertificateException("malformed evidence: " + exception.getMessage());
    }
    Fork fork = verifier.verifyEvidence(evidence);
    SignedJson.checkReadableFields(formatFork(fork), json);
    return fork;
  }

  /**
   * Loads a file that a process has saved. It was verified then, so no later replacement of a key
   * invalidates it. Throws if it does not verify, because skipping it would clear an alarm. Returns
   * nothing if a restore explains it, under an operator's key that was unknown at the time.
   */
  public static Optional<Fork> loadSavedFork(Path file, CertificateVerifier verifier)
      throws IOException {
    try {
      return Optional.of(loadFork(file, new EvidenceVerifier(verifier.withoutPins())));
    } catch (NoConflictException exception) {
      return Optional.empty();
    } catch (InvalidCertificateException exception) {
      throw new IOException(
          ("the saved evidence %s does not verify: %s. Replace a damaged file by another member's"
                  + " copy, or an outdated cluster.json by the current one; remove evidence of another"
                  + " cluster")
              .formatted(file, exception.getMessage()),
          exception);
    }
  }

  /** Applies {@link #loadSavedFork} to each file of {@code directory}. */
  public static List<Fork> loadSavedForks(Path directory, CertificateVerifier verifier) {
    try {
      List<Fork> forks = new ArrayList<>();
      for (Path file : listFiles(directory)) {
        loadSavedFork(file, verifier).ifPresent(forks::add);
      }
      return forks;
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot load the evidence in " + directory + ": " + exception, exception);
    }
  }

  /** Lists the evidence files in {@code directory}, which need not exist, in name order. */
  public static List<Path> listFiles(Path directory) throws IOException {
    return ConfigFiles.listJsonFiles(directory);
  }

  public static ObjectNode formatFork(Fork fork) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("format_version", FORMAT_VERSION)
        .put("group", fork.group())
        .put("description", fork.description());
    fork.doubleSigners().forEach(json.putArray("double_signers")::add);
    return json.put(
        SignedJson.BYTES_FIELD, Base64.getEncoder().encodeToString(fork.evidence().toByteArray()));
  }
}
