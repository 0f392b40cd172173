package dev.fenceline.server.storage.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The description of a backup. It is written last, so a directory without it is incomplete.
 *
 * @param files the SHA-256 digest of each file, by relative path
 * @param finalIndexes the intact replicas that were retired with no certificate above this backup's
 */
public record BackupManifest(
    @JsonProperty(value = "format_version", required = true) int formatVersion,
    @JsonProperty(value = "cluster_id", required = true) String clusterId,
    @JsonProperty(value = "group", required = true) int group,
    @JsonProperty(value = "source_index", required = true) int sourceIndex,
    @JsonProperty(value = "created_at", required = true) String createdAt,
    @JsonProperty(value = "epoch", required = true) long epoch,
    @JsonProperty(value = "certified_epoch", required = true) long certifiedEpoch,
    @JsonProperty(value = "certified_sequence", required = true) long certifiedSequence,
    @JsonProperty(value = "files", required = true) Map<String, String> files,
    @JsonProperty("final_indexes")
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> finalIndexes) {
  static final int FORMAT_VERSION = 1;

  static final String FILE_NAME = "backup.json";

  /**
   * Reads the manifest in {@code directory}, and checks that it is of cluster {@code clusterId}.
   */
  public static BackupManifest readManifest(Path directory, ByteString clusterId)
      throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!DurableFiles.isPresent(file)) {
      throw new IOException(directory + " is not a complete backup: it has no " + FILE_NAME);
    }
    int version = Json.MAPPER.readTree(file.toFile()).path("format_version").asInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has format_version=%d; expected %d".formatted(file, version, FORMAT_VERSION));
    }
    BackupManifest manifest = Json.MAPPER.readValue(file.toFile(), BackupManifest.class);
    if (!Digests.formatHex(clusterId).equals(manifest.clusterId)) {
      throw new IOException(
          "%s has cluster_id=%s; expected %s"
              .formatted(file, manifest.clusterId, Digests.formatHex(clusterId)));
    }
    return manifest;
  }

  BackupManifest withFinalIndexes(List<Integer> indexes) {
    return new BackupManifest(
        formatVersion,
        clusterId,
        group,
        sourceIndex,
        createdAt,
        epoch,
        certifiedEpoch,
        certifiedSequence,
        files,
        indexes);
  }

  void writeManifest(Path directory) throws IOException {
    DurableFiles.replaceFile(
        directory.resolve(FILE_NAME),
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }
}
