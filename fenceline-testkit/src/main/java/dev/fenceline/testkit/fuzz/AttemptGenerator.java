package dev.fenceline.testkit.fuzz;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.Request;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Generates attempts that reach the state machine, with extreme and with malformed parts. */
final class AttemptGenerator {
  private static final int ZONES_PER_TERMINAL = 64;

  private final Environment environment;
  private final RandomGenerator random;
  private final Map<Integer, String> zonesByGroup = new TreeMap<>();

  AttemptGenerator(Environment environment) {
    this.environment = environment;
    random = environment.random();
    for (String terminal : environment.config().terminals().keySet()) {
      for (int index = 0; index < ZONES_PER_TERMINAL; index++) {
        String zone = terminal + "/z-" + index;
        zonesByGroup.putIfAbsent(environment.config().getGroup(zone), zone);
      }
    }
  }

  /**
   * Gives {@code base} a valid decision, fences and candidates, and adds their parts in {@code
   * group} to {@code parts}. Its other fields stay as they are.
   */
  Attempt repairAttempt(Attempt base, int group, long epoch, List<ByteString> parts) {
    long nowMs = environment.scheduler().getWallClockMillis();
    long granularity = environment.config().getSetting(Setting.DATE_GRANULARITY_SECONDS);
    long date = random.nextInt(8) == 0 ? drawNumber() : nowMs / 1000;
    Attempt.Builder attempt =
        base.toBuilder()
            .clearCandidates()
            .clearFences()
            .setCoordinator(environment.keyring().getPrincipal().index())
            .setTimestampWindowMs(random.nextInt(2) * Limits.MAX_TIMESTAMP_WINDOW_MS);
    attempt
        .getDecisionBuilder()
        .setHome(zonesByGroup.get(random.nextInt(zonesByGroup.size())))
        .setDate(date - date % granularity)
        .setName("fuzz-" + random.nextInt(1024));
    for (int fenceGroup : zonesByGroup.keySet()) {
      attempt.addFences(
          (base.getFencesCount() > 0 && random.nextInt(4) == 0
                  ? base.getFences(0).toBuilder()
                  : GroupFence.newBuilder())
              .setGroup(fenceGroup)
              .setEpoch(epoch)
              .setExpiryMs(random.nextInt(8) == 0 ? drawNumber() : nowMs + random.nextInt(2000)));
    }
    for (int count = drawCount(Limits.MAX_BRANCHES); count > 0; count--) {
      ByteString part = generatePart(group);
      parts.add(part);
      attempt
          .addCandidatesBuilder()
          .addPartsBuilder()
          .setGroup(group)
          .setDigest(Digests.computeDigest(Digests.Domain.PART, part));
    }
    return attempt.build();
  }

  /** Returns a commit or a reservation in {@code group} that is likely to be evaluated. */
  Request generateRequest(int group, long epoch, List<ByteString> parts, MessageGenerator mutator) {
    Attempt attempt =
        repairAttempt(
            Attempt.newBuilder()
                .setNonce(random.nextLong())
                .setIsLast(random.nextBoolean())
                .build(),
            group,
            epoch,
            parts);
    ByteString bytes =
        (random.nextInt(4) == 0 ? mutator.generateMessage(attempt) : attempt).toByteString();
    Request.Builder request = Request.newBuilder();
    if (attempt.getDecision().getHome().equals(zonesByGroup.get(group))) {
      request.getCommitBuilder().setAttempt(bytes);
    } else {
      request.getReserveBuilder().setAttempt(bytes);
    }
    return request.build();
  }

  /** Returns one of the few resources that all parts share, so that they conflict. */
  String drawResource(int group) {
    return zonesByGroup.get(group) + "/fuzz-" + random.nextInt(3);
  }

  /** Returns well-formed {@link PartRecords}, whose branch ids and resource hashes collide. */
  ByteString generateRecords(int group) {
    List<ByteString> records = new ArrayList<>();
    for (int count = drawCount(Limits.MAX_BRANCHES); count > 0; count--) {
      ByteString part = generatePart(group);
      int effectCount = drawCount(Limits.MAX_EFFECTS_PER_BRANCH);
      ByteBuffer header =
          ByteBuffer.allocate(PartRecords.computePartOffset(effectCount))
              .order(ByteOrder.LITTLE_ENDIAN);
      header.putInt(header.capacity() + part.size()).putInt(effectCount).putLong(drawNumber());
      records.add(ByteString.copyFrom(header.array()).concat(part));
    }
    return ByteString.copyFrom(records);
  }

  private ByteString generatePart(int group) {
    byte[] part =
        PartCodec.encodePart(
            Stream.generate(() -> generateEffect(group))
                .limit(drawCount(Limits.MAX_EFFECTS_PER_BRANCH))
                .toList());
    if (random.nextInt(4) == 0) {
      part[random.nextInt(part.length)] = (byte) random.nextInt();
    }
    return ByteString.copyFrom(
        part, 0, random.nextInt(16) == 0 ? random.nextInt(part.length) : part.length);
  }

  private Effect generateEffect(int group) {
    String resource = drawResource(group);
    String text = "x".repeat(drawCount(Limits.MAX_NAME_BYTES));
    long start =
        random.nextBoolean() ? random.nextInt(16) : Math.min(drawNumber(), Long.MAX_VALUE - 1);
    return switch (random.nextInt(9)) {
      case 0, 1, 2 ->
          new Effect.AcquireLease(
              resource,
              start,
              Math.max(start + 1, random.nextInt(4) == 0 ? drawNumber() : start),
              text);
      case 3 -> new Effect.ReleaseLease(resource, start, text);
      case 4, 5, 6 ->
          new Effect.PostLedgerLine(
              resource, drawNumber(), random.nextBoolean() ? Long.MIN_VALUE : drawNumber(), text);
      case 7 -> new Effect.ExternalCommand(resource, text);
      default -> new Effect.ExpectVersion(resource, Math.max(0, drawNumber()));
    };
  }

  private int drawCount(int maxCount) {
    return random.nextInt(16) == 0 ? maxCount : 1 + random.nextInt(2);
  }

  private long drawNumber() {
    return MessageGenerator.drawNumber(random);
  }
}
