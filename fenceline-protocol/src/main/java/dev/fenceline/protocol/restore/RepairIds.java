package dev.fenceline.protocol.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.DecisionKey;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Names the decision that commits a missing part again. See docs/restore-reference.md. */
public final class RepairIds {
  /** The compensation of the original reverses its repairs, and would do so a second time. */
  private static final String PREFIX = "repair-";

  private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9a-f]{64}");

  private RepairIds() {}

  public static boolean isRepair(DecisionKey decision) {
    return NAME.matcher(decision.getName()).matches();
  }

  /**
   * Returns the repair of the part of {@code original} in {@code group}, or nothing if that group
   * has no zone. It has the original's date, so both leave the retention together.
   */
  public static Optional<DecisionKey> createRepairId(
      ClusterConfig config, DecisionKey original, int group) {
    String name = createRepairName(original, group);
    return Stream.concat(
            Stream.of(Names.getTerminal(original.getHome())),
            config.terminals().keySet().stream().sorted())
        .flatMap(terminal -> streamZones(config, terminal))
        .filter(zone -> config.getGroup(zone) == group)
        .findFirst()
        .map(
            zone ->
                DecisionKey.newBuilder()
                    .setHome(zone)
                    .setDate(original.getDate())
                    .setName(name)
                    .build());
  }

  public static String createRepairName(DecisionKey original, int group) {
    ByteString input =
        ByteString.copyFromUtf8(PREFIX + group + "/").concat(original.toByteString());
    return PREFIX + Digests.formatHex(Digests.computeDigest(Digests.Domain.REPAIR_NAME, input));
  }

  /**
   * Returns the {@code attempt_id} of the reply to an abort of a repair. No other request has it.
   */
  public static ByteString computeAbortId(DecisionKey original, long nonce) {
    return Digests.computeDigest(
        Digests.Domain.REPAIR_NAME,
        ByteString.copyFromUtf8("abort")
            .concat(Digests.encodeAbortId(nonce))
            .concat(original.toByteString()));
  }

  /** Returns at least one zone for each group of the terminal {@code name}. */
  private static Stream<String> streamZones(ClusterConfig config, String name) {
    ClusterConfig.Terminal terminal = Objects.requireNonNull(config.terminals().get(name));
    return Stream.concat(
            IntStream.range(0, terminal.groups().size()).mapToObj(index -> PREFIX + index),
            Stream.concat(
                terminal.zoneOverrides().keySet().stream().sorted(),
                config.log().listZoneMoves().stream()
                    .filter(move -> move.getTerminal().equals(name) && !move.selectsAllZones())
                    .map(move -> move.selector().substring(name.length() + 1))))
        .map(zone -> name + "/" + zone);
  }
}
