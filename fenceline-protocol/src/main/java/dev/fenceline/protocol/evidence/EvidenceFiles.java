package dev.fenceline.protocol.evidence;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.SignedJson;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.Evidence;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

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
    Files.createDirectories(directory);
    Path temporaryFile = Files.createTempFile(directory, "evidence", ".tmp");
    Files.writeString(
        temporaryFile,
        Json.formatIndented(formatFork(fork)) + "\n",
        StandardOpenOption.WRITE,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(directory);
    syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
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

  /** Lists the evidence files in {@code directory}, which need not exist, in name order. */
  public static List<Path> listFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".json")).sorted().toList();
    }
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

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
