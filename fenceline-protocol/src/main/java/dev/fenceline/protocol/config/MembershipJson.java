package dev.fenceline.protocol.config;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.SignedChange;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The JSON form of a membership log, in the cluster file and in a host's file of learned changes.
 */
final class MembershipJson {
  private MembershipJson() {}

  /** Returns the field {@code changes}, with one line for each. */
  static String formatChanges(List<SignedChange> changes) {
    return ClusterFileWriter.formatBlock(
        "\"changes\": [", changes.stream().map(MembershipJson::formatChange), "]");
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

  static String formatLearnedFile(ByteString clusterId, LearnedChanges learned) {
    ObjectNode entries = JsonNodeFactory.instance.objectNode();
    learned.fileEntries().forEach(entries::put);
    ProtocolVersion version =
        learned.changes().stream()
            .map(MembershipLog::parseChange)
            .filter(MembershipChange::hasVersion)
            .map(change -> ProtocolVersion.fromNumber(change.getVersion().getProtocolVersion()))
            .max(Comparator.naturalOrder())
            .orElse(ProtocolVersion.V3);
    return "{\n  \"version\": %d,\n  \"cluster_id\": \"%s\",\n  %s,\n  \"file_entries\": %s\n}\n"
        .formatted(
            version.getFileFormat(),
            Digests.formatHex(clusterId),
            formatChanges(learned.changes()),
            entries);
  }

  /** Returns no change if {@code file} does not exist. */
  static LearnedChanges readLearnedFile(Path file, ByteString clusterId) {
    try {
      ConfigNode root = ConfigNode.parseFile(file);
      ClusterFileReader.checkVersion(root, ProtocolVersion.LATEST.getFileFormat());
      root.checkKeys("version", "cluster_id", "changes", "file_entries");
      if (!root.getField("cluster_id")
          .getHex(ClusterFileReader.CLUSTER_ID_BYTES)
          .equals(clusterId)) {
        throw root.createError("cluster_id is not that of the cluster file");
      }
      Map<String, String> entries = new TreeMap<>();
      root.findField("file_entries")
          .map(ConfigNode::getFields)
          .orElse(List.of())
          .forEach(field -> entries.put(field.getKey(), field.getString()));
      return new LearnedChanges(readChanges(root.getField("changes")), entries);
    } catch (NoSuchFileException exception) {
      return LearnedChanges.EMPTY;
    } catch (IOException exception) {
      throw new ConfigException("cannot read " + file + ": " + exception);
    }
  }
}
