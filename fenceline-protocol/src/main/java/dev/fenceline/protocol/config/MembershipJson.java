package dev.fenceline.protocol.config;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.SignedChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;

/**
 * The JSON form of a membership log, in the cluster file and in a host's file of learned changes.
 */
final class MembershipJson {
  private static final int LEARNED_FILE_VERSION = 1;

  private MembershipJson() {}

  /** Returns the field {@code changes}, with one line for each. */
  static String formatChanges(MembershipLog log) {
    return ClusterFileWriter.formatBlock(
        "\"changes\": [", log.listChangesAfter(0).stream().map(MembershipJson::formatChange), "]");
  }

  private static String formatChange(SignedChange change) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("generation", MembershipLog.parseChange(change).getGeneration())
        .put("description", MembershipChanges.describeChange(change))
        .put("bytes", Base64.getEncoder().encodeToString(change.toByteArray()))
        .toString();
  }

  static List<SignedChange> readChanges(ConfigNode changes) {
    return changes.getElements().stream().map(MembershipJson::readChange).toList();
  }

  private static SignedChange readChange(ConfigNode node) {
    node.checkKeys("generation", "description", "bytes");
    ConfigNode bytes = node.getField("bytes");
    try {
      return SignedChange.parseFrom(
          bytes.parseWith(() -> Base64.getDecoder().decode(bytes.getString())));
    } catch (InvalidProtocolBufferException exception) {
      throw bytes.createError("bytes is not a signed change: " + exception.getMessage());
    }
  }

  static String formatLearnedFile(ClusterConfig config) {
    return "{\n  \"version\": %d,\n  \"cluster_id\": \"%s\",\n  %s\n}\n"
        .formatted(
            LEARNED_FILE_VERSION,
            Digests.formatHex(config.clusterId()),
            formatChanges(config.log()));
  }

  /** Returns no change if {@code file} does not exist. */
  static List<SignedChange> readLearnedFile(Path file, ByteString clusterId) {
    if (!Files.exists(file)) {
      return List.of();
    }
    try {
      ConfigNode root = ConfigNode.parseFile(file);
      ClusterFileReader.checkVersion(root, LEARNED_FILE_VERSION);
      root.checkKeys("version", "cluster_id", "changes");
      if (!root.getField("cluster_id")
          .getHex(ClusterFileReader.CLUSTER_ID_BYTES)
          .equals(clusterId)) {
        throw root.createError("cluster_id is not that of the cluster file");
      }
      return readChanges(root.getField("changes"));
    } catch (IOException exception) {
      throw new ConfigException("cannot read " + file + ": " + exception);
    }
  }
}
