package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Application;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.batch.RequiredParts;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.crypto.ByteStrings;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.GroupConfig;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that a block holds only signed, well-formed batches, and gathers their parts. */
final class BlockValidator {

  private final InputParser parser;

  private final MacVerifier macVerifier;
  private final ForeignProofs foreignProofs;
  private final RequestPool pool;
  private final RestoreStatus restoreStatus;
  private final ParsedBlockCache parsedBlocks;
  private final ConfigService configService;

  BlockValidator(
      InputParser parser,
      MacVerifier macVerifier,
      ForeignProofs foreignProofs,
      RequestPool pool,
      ConfigService configService,
      RestoreStatus restoreStatus) {
    this.restoreStatus = restoreStatus;
    this.configService = configService;

    this.parser = parser;
    this.macVerifier = macVerifier;
    this.foreignProofs = foreignProofs;

    this.pool = pool;
    parsedBlocks = new ParsedBlockCache(payload -> parser.parsePayload(payload, true).batches());
  }

  Application.Validation validateBlock(
      Block block, @Nullable List<ByteString> attachments, boolean isTrusted) {
    try {
      InputParser.ParsedPayload parsed = parser.parsePayload(block.getPayload(), isTrusted);
      BlockPayload payload = parsed.message();
      GroupConfig config = payload.hasConfig() ? payload.getConfig() : null;

      if (config != null && isTrusted) {
        GroupConfigs.checkFixedEntries(configService.createFileConfig(), config);
      } else if (!isTrusted
          && (config != null || block.getSequence() == 1)
          && !configService.createFileConfig().equals(config)) {
        return new Application.Validation.Invalid(
            "the leader's cluster file differs from this replica's");
      }
      RulesVersion rules = RulesVersion.decodeVersion(payload.getRulesVersion());
      if (!isTrusted && rules != RulesVersion.NAMED_IN_BLOCKS) {
        return new Application.Validation.Invalid("the block has the outdated rules " + rules);
      }
      if (!isTrusted && payload.getRestartEpoch() != restoreStatus.getRestartEpoch()) {
        return new Application.Validation.Invalid(
            "the block has restart_epoch=%d; expected %d"
                .formatted(payload.getRestartEpoch(), restoreStatus.getRestartEpoch()));
      }
      List<ParsedBatch> batches = parsed.batches();
      List<byte[]> parts =
          attachments == null
              ? findLocalParts(block, batches)
              : verifyAttachments(block, batches, attachments);
      if (parts == null) {
        return new Application.Validation.MissingAttachments();
      }
      if (!isTrusted) {
        checkSize(block, parts);
        batches.forEach(macVerifier::checkBatch);
        if (!batches.stream().allMatch(foreignProofs::hasValidProofs)) {
          return new Application.Validation.Invalid("certified_results has an invalid proof");
        }
        pool.recordProposal(block, batches);
      } else if (rules.isAtLeast(RulesVersion.V2)) {
        configService.restoreChanges(batches);
      }
      return new Application.Validation.Valid(
          new BlockContent(
              block.getPayload(),
              parsedBlocks.addBlock(block.getPayload(), batches),
              parts,
              config,
              rules,
              payload.getRestartEpoch()));
    } catch (ConfigException exception) {
      // The block is certified, so the fault is in this replica's cluster file.
      throw exception;
    } catch (IllegalArgumentException exception) {
      return new Application.Validation.Invalid(String.valueOf(exception.getMessage()));
    }
  }

  private @Nullable List<byte[]> findLocalParts(Block block, List<ParsedBatch> batches) {
    List<byte[]> parts = new ArrayList<>();
    BlockSize size = new BlockSize();
    for (ParsedBatch batch : batches) {
      for (byte[] part : pool.findParts(batch, block.getEpoch())) {
        if (part == null) {
          return null;
        }
        size.addBytes(part.length);
        size.checkLimits();
        parts.add(part);
      }
    }
    return parts;
  }

  static List<byte[]> verifyAttachments(
      Block block, List<ParsedBatch> batches, List<ByteString> attachments) {
    List<byte[]> parts = new ArrayList<>(attachments.size());
    for (ParsedBatch batch : batches) {
      RequiredParts required = batch.listRequiredParts(block.getEpoch());
      for (int index = 0; index < required.getCount(); index++) {
        byte[] part =
            parts.size() < attachments.size()
                ? ByteStrings.getArray(attachments.get(parts.size()))
                : null;
        if (part == null || !required.isPart(index, part)) {
          throw new IllegalArgumentException(
              "the attachment at index " + parts.size() + " is missing or has another digest");
        }
        parts.add(part);
      }
    }
    if (parts.size() != attachments.size()) {
      throw new IllegalArgumentException(
          "attachment count=%d; expected %d".formatted(attachments.size(), parts.size()));
    }
    return parts;
  }

  private static void checkSize(Block block, List<byte[]> parts) {
    BlockSize size = new BlockSize();
    size.addBytes(block.getPayload().size());
    parts.forEach(part -> size.addBytes(part.length));
    size.checkLimits();
  }
}
