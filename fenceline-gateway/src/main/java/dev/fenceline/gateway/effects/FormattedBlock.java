package dev.fenceline.gateway.effects;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.gateway.api.ResultJson;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A delivered block with its JSON, in pieces from which each reader assembles its own event.
 *
 * @param heapBytes an estimate of what it retains
 */
@SuppressWarnings("ArrayRecordComponent")
record FormattedBlock(
    DeliveredBlock source,
    Position position,
    List<FormattedBranch> branches,
    List<ZoneMoveEvent> zoneMoves,
    long heapBytes) {
  /** A block's JSON can be hundreds of times its encoding, so readers format the excess. */
  private static final int MAX_JSON_BYTES = 2 << 20;

  private static final int BLOCK_OVERHEAD_BYTES = 1024;
  private static final int EFFECT_OVERHEAD_BYTES = 256;
  private static final byte[] UNFORMATTED = {};

  /** {@code head} is the branch's JSON up to its first effect. */
  record FormattedBranch(long commitTimestamp, byte[] head, List<FormattedEffect> effects) {}

  /** {@code json} is empty beyond {@link #MAX_JSON_BYTES}. */
  record FormattedEffect(String resource, DeliveredEffect source, byte[] json) {
    byte[] getJson() {
      return json.length == 0 ? formatEffect(source) : json;
    }
  }

  static FormattedBlock formatBlock(DeliveredBlock block) {
    List<FormattedBranch> branches = new ArrayList<>();
    long jsonBytes = 0;
    long effectCount = 0;
    for (DeliveredBranch branch : block.listBranches()) {
      List<FormattedEffect> effects = new ArrayList<>(branch.effects().size());
      for (DeliveredEffect effect : branch.effects()) {
        byte[] json = jsonBytes < MAX_JSON_BYTES ? formatEffect(effect) : UNFORMATTED;
        effects.add(new FormattedEffect(effect.effect().resource(), effect, json));
        jsonBytes += json.length;
      }
      byte[] head = formatHead(branch);
      branches.add(new FormattedBranch(branch.commitTimestamp(), head, effects));
      jsonBytes += head.length;
      effectCount += effects.size();
    }
    // The decoded texts are a second copy of the encoded ones.
    long heapBytes =
        BLOCK_OVERHEAD_BYTES
            + 2L * block.encodeBlock().length
            + jsonBytes
            + effectCount * EFFECT_OVERHEAD_BYTES;
    return new FormattedBlock(
        block, block.getPosition(), branches, block.listZoneMoves(), heapBytes);
  }

  private static byte[] formatHead(DeliveredBranch branch) {
    ObjectNode json =
        ResultJson.formatBranch(branch.decision(), branch.branchId(), branch.commitTimestamp());
    json.putArray("effects");
    byte[] bytes = Json.formatBytes(json);
    return Arrays.copyOf(bytes, bytes.length - "]}".length());
  }

  private static byte[] formatEffect(DeliveredEffect effect) {
    return Json.formatBytes(
        EffectJson.formatEffect(effect.effect()).put("version", effect.version()));
  }
}
