package dev.fenceline.protocol.limit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.sun.management.ThreadMXBean;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.FieldLimit;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.LaunchBatch;
import dev.fenceline.protocol.wire.LaunchReply;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.SenderRole;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.SubmitReply;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageLimitsTest {
  private static final int MAX_DEPTH = 10;

  @Test
  void everyRepeatedFieldThatAPeerCanSendHasACount() {
    Set<FieldDescriptor> fields = new LinkedHashSet<>();
    for (Descriptor root :
        List.of(
            Frame.getDescriptor(), RequestBatch.getDescriptor(), BlockPayload.getDescriptor())) {
      collectFields(root, 1, fields);
    }
    assertThat(fields)
        .filteredOn(field -> field.isRepeated() && FieldRule.getLimit(field).getCount() == 0)
        .as("fields without [(limit).count = N]")
        .isEmpty();
    assertThat(Block.getDescriptor().getFields())
        .as("a Block is parsed without a check")
        .noneMatch(field -> field.isRepeated() || FieldRule.findContentType(field) != null);
  }

  @Test
  void everyKindOfFrameHasASizeAndSenders() {
    for (FieldDescriptor kind : Frame.getDescriptor().getFields()) {
      assertThat(FieldRule.getLimit(kind).getBytes())
          .as("%s", kind)
          .isBetween(1, Limits.MAX_FRAME_BYTES);
      assertThat(FieldRule.getLimit(kind).getSendersList()).as("%s", kind).isNotEmpty();
      assertThat(kind.getContainingOneof()).isEqualTo(Frame.getDescriptor().getOneofs().get(0));
    }
  }

  @Test
  void everyKindOfRequestHasSenders() {
    assertThat(Request.getDescriptor().getFields())
        .allMatch(kind -> FieldRule.getLimit(kind).getSendersCount() > 0);
  }

  @Test
  void optionsAgreeWithTheConstantsThatSendersUse() {
    assertThat(getLimit(CommitProof.getDescriptor(), "receipts").getCount())
        .isEqualTo(Limits.MAX_RECEIPTS_PER_PROOF);
    assertThat(getLimit(CommitProof.getDescriptor(), "signatures").getCount())
        .isEqualTo(Quorums.QUORUM);
    assertThat(getLimit(LaunchBatch.getDescriptor(), "launches").getCount())
        .isEqualTo(Limits.MAX_LAUNCHES_PER_BATCH);
    assertThat(getLimit(LaunchReply.getDescriptor(), "answers").getCount())
        .isEqualTo(Limits.MAX_LAUNCHES_PER_BATCH);
    assertThat(getLimit(RequestBatch.getDescriptor(), "requests").getCount())
        .isEqualTo(Limits.MAX_REQUESTS_PER_BATCH);
    assertThat(getLimit(SubmitReply.getDescriptor(), "results").getCount())
        .isEqualTo(Limits.MAX_REQUESTS_PER_BATCH);
    assertThat(getLimit(Attempt.getDescriptor(), "candidates").getCount())
        .isEqualTo(Limits.MAX_BRANCHES);
    assertThat(getLimit(Attempt.getDescriptor(), "fences").getCount())
        .isEqualTo(Limits.MAX_GROUPS_PER_ATTEMPT);
    assertThat(getLimit(SignedBatch.getDescriptor(), "body").getBytes())
        .isEqualTo(Limits.MAX_BATCH_BYTES);
    assertThat(getLimit(Submit.getDescriptor(), "parts").getBytes())
        .isEqualTo(Limits.MAX_PART_BYTES);
    assertThat(getLimit(BlockData.getDescriptor(), "attachments").getBytes())
        .isGreaterThanOrEqualTo(Limits.MAX_BLOCK_BYTES);
  }

  @Test
  void acceptsAFieldAtItsLimitsAndRejectsItAbove() throws InvalidProtocolBufferException {
    Frame.Builder frame = Frame.newBuilder();
    frame
        .getRelayRequestBuilder()
        .addAllTags(Collections.nCopies(7, ByteString.copyFrom(new byte[32])));
    assertThat(parseFrame(frame)).isEqualTo(frame.build());

    frame.getRelayRequestBuilder().addTags(ByteString.EMPTY);
    assertThatThrownBy(() -> parseFrame(frame))
        .hasMessage("RelayRequest.tags has more than 7 elements");

    frame.getRelayRequestBuilder().setTags(0, ByteString.copyFrom(new byte[33]));
    assertThatThrownBy(() -> parseFrame(frame))
        .hasMessage("RelayRequest.tags has 33 bytes; the limit is 32");
  }

  @Test
  void countsTheElementsOfAPackedField() throws InvalidProtocolBufferException {
    Frame.Builder frame = Frame.newBuilder();
    frame.getSnapshotBuilder().getOfferBuilder().addAllSequences(Collections.nCopies(1024, -1L));
    assertThat(parseFrame(frame)).isEqualTo(frame.build());

    frame.getSnapshotBuilder().getOfferBuilder().addSequences(0);
    assertThatThrownBy(() -> parseFrame(frame)).hasMessageContaining("more than 1024 elements");
  }

  @Test
  void limitsTheProductOfNestedCounts() {
    BlockData block =
        BlockData.newBuilder()
            .addAllAttachments(Collections.nCopies(1 << 14, ByteString.EMPTY))
            .build();
    Frame.Builder frame = Frame.newBuilder();
    frame.getConsensusBuilder().getPageBuilder().addAllBlocks(Collections.nCopies(64, block));

    assertThatThrownBy(() -> parseFrame(frame)).hasMessageContaining("values; the limit is 262144");
  }

  @ParameterizedTest
  @CsvSource({
    "a repeated singular field, 5a0408010802, StatusRequest",
    "a merged message, 0a040a000a00, ConsensusMessage",
    "an interrupted repeated field, 0a0632003a003200, ConsensusMessage",
    "a second kind, 5a007a00, Frame",
    "a second run of a packed field, 6a061a040a000a00, SnapshotOffer",
    "an unpacked element, 6a041a020801, SnapshotOffer",
    "a group, 5a020b0c, StatusRequest",
    "an unknown field in a serialized receipt, 0a070a050a03f80701, Receipt"
  })
  void rejectsANoncanonicalEncoding(String description, String hex, String typeName) {
    assertThatThrownBy(
            () ->
                FrameLimits.checkFrame(
                    SenderRole.GROUP_PEER, HexFormat.of().parseHex(hex), ProtocolVersion.LATEST))
        .as(description)
        .hasMessageStartingWith(typeName + " has a misordered, unknown or redundant field");
  }

  @Test
  void rejectsAKindOfAnotherRole() {
    Frame.Builder frame = Frame.newBuilder();
    frame.getHandoverBuilder().setEpoch(1);

    assertThatThrownBy(() -> parseFrame(frame))
        .hasMessage("the role GROUP_PEER may not send Frame.handover");
  }

  @Test
  void rejectsMillionsOfEmptyElementsWithoutAllocatingThem() {
    Frame.Builder frame = Frame.newBuilder();
    frame
        .getConsensusBuilder()
        .getProposalBuilder()
        .addAllReports(Collections.nCopies(2_000_000, EpochReport.getDefaultInstance()));
    byte[] bytes = frame.build().toByteArray();
    assertThatThrownBy(
            () -> FrameLimits.parseFrame(SenderRole.GROUP_PEER, bytes, ProtocolVersion.LATEST))
        .hasMessage("Proposal.reports has more than 5 elements");
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    Throwable failure =
        catchThrowable(
            () -> FrameLimits.parseFrame(SenderRole.GROUP_PEER, bytes, ProtocolVersion.LATEST));

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(64 << 10);
    assertThat(failure).isInstanceOf(InvalidProtocolBufferException.class);
  }

  private static Frame parseFrame(Frame.Builder frame) throws InvalidProtocolBufferException {
    return FrameLimits.parseFrame(
        SenderRole.GROUP_PEER, frame.build().toByteArray(), ProtocolVersion.LATEST);
  }

  private static FieldLimit getLimit(Descriptor type, String fieldName) {
    return FieldRule.getLimit(type.findFieldByName(fieldName));
  }

  private static void collectFields(Descriptor type, int depth, Set<FieldDescriptor> fields) {
    assertThat(depth).as("the depth of %s", type.getName()).isLessThanOrEqualTo(MAX_DEPTH);
    for (FieldDescriptor field : type.getFields()) {
      fields.add(field);
      Descriptor contentType = FieldRule.findContentType(field);
      if (contentType != null) {
        collectFields(contentType, depth + 1, fields);
      }
    }
  }
}
