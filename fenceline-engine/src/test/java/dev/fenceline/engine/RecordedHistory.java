package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.SignedChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** One group's blocks from sequence 1, as a released engine has executed them. */
record RecordedHistory(int group, ClusterConfig config, List<Block> blocks) {
  /**
   * A block and its outcome.
   *
   * @param invalidSignatures the signer's name, message and signature of each failed verification
   * @param stateDigest the SHA-256 of all keys and values; empty unless the block has a checkpoint
   */
  record Block(
      BlockInput input,
      List<ByteString> invalidSignatures,
      Receipt receipt,
      ByteString stateDigest) {}

  private interface ValueReader<T> {
    T readValue() throws IOException;
  }

  /** Without {@code hasVersion}, the file states no protocol version, and means version 3. */
  static List<RecordedHistory> readCorpus(Path file, boolean hasVersion) throws IOException {
    try (var stream = new GZIPInputStream(Files.newInputStream(file))) {
      CodedInputStream input = CodedInputStream.newInstance(stream.readAllBytes());
      List<RecordedHistory> histories = new ArrayList<>();
      while (!input.isAtEnd()) {
        int outerLimit = input.pushLimit(input.readFixed32());
        histories.add(readHistory(input, hasVersion));
        input.popLimit(outerLimit);
      }
      return histories;
    }
  }

  private static RecordedHistory readHistory(CodedInputStream input, boolean hasVersion)
      throws IOException {
    int group = input.readInt32();
    ClusterConfig initialConfig = readConfig(input, hasVersion);
    ClusterConfig config = initialConfig;
    List<Block> blocks = new ArrayList<>();
    while (!input.isAtEnd()) {
      Block block = readBlock(input, config, group);
      blocks.add(block);
      for (ParsedBatch batch : block.input().batches()) {
        config = MembershipChanges.applyChanges(config, batch.listMembershipChanges());
      }
    }
    return new RecordedHistory(group, initialConfig, blocks);
  }

  private static ClusterConfig readConfig(CodedInputStream input, boolean hasVersion)
      throws IOException {
    var config =
        new ClusterConfig(
            input.readBytes(),
            "",
            input.readInt32(),
            readMap(input, () -> Principal.decode(input.readInt32()), () -> readMember(input)),
            readMap(input, input::readString, () -> readTerminal(input)),
            readMap(input, () -> Setting.valueOf(input.readString()), input::readInt64));
    return MembershipChanges.applyChanges(
        config.withInitialProtocolVersion(
            hasVersion ? ProtocolVersion.fromNumber(input.readInt32()) : ProtocolVersion.V3),
        readList(input, () -> SignedChange.parseFrom(input.readBytes())));
  }

  private static ClusterConfig.Member readMember(CodedInputStream input) throws IOException {
    return new ClusterConfig.Member(
        input.readBytes(),
        "",
        0,
        0,
        Set.copyOf(readList(input, input::readString)),
        readList(input, input::readInt32));
  }

  private static ClusterConfig.Terminal readTerminal(CodedInputStream input) throws IOException {
    return new ClusterConfig.Terminal(
        readList(input, input::readInt32), readMap(input, input::readString, input::readInt32));
  }

  private static Block readBlock(CodedInputStream input, ClusterConfig config, int group)
      throws IOException {
    return new Block(
        new BlockInput(
            input.readInt64(),
            input.readInt64(),
            input.readInt64(),
            input.readBytes(),
            readList(
                input,
                () ->
                    ParsedBatch.parseCertifiedBatch(
                        config, group, SignedBatch.parseFrom(input.readBytes()))),
            readList(input, input::readByteArray),
            parseGroupConfig(input.readBytes()),
            decodeRules(input.readInt32()),
            input.readInt64()),
        readList(input, input::readBytes),
        Receipt.parseFrom(input.readBytes()),
        input.readBytes());
  }

  /** A block of an engine's test can name any version. */
  private static RulesVersion decodeRules(int code) {
    return Stream.of(RulesVersion.values())
        .filter(rules -> rules.getCode() == code)
        .findFirst()
        .orElseThrow();
  }

  private static GroupConfig parseGroupConfig(ByteString bytes) throws IOException {
    return bytes.isEmpty() ? null : GroupConfig.parseFrom(bytes);
  }

  private static <T> List<T> readList(CodedInputStream input, ValueReader<T> reader)
      throws IOException {
    List<T> values = new ArrayList<>();
    for (int remaining = input.readInt32(); remaining > 0; remaining--) {
      values.add(reader.readValue());
    }
    return values;
  }

  private static <K, V> Map<K, V> readMap(
      CodedInputStream input, ValueReader<K> keyReader, ValueReader<V> valueReader)
      throws IOException {
    Map<K, V> entries = new LinkedHashMap<>();
    for (int remaining = input.readInt32(); remaining > 0; remaining--) {
      entries.put(keyReader.readValue(), valueReader.readValue());
    }
    return entries;
  }
}
