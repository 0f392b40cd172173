package dev.fenceline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Orders numbered requests, each with one attachment, and checks how consensus calls it. */
final class ToyApplication implements Application, RequestSource, ConsensusObserver {
  private static final int CHECKPOINT_INTERVAL = 8;

  private record ToyContent(List<Long> requests, ByteString padding) implements Content {
    @Override
    public ByteString getPayload() {
      ByteBuffer buffer = ByteBuffer.allocate(8 * requests.size());
      requests.forEach(buffer::putLong);
      return ByteString.copyFrom(buffer.flip());
    }

    @Override
    public List<ByteString> getAttachments() {
      return requests.stream()
          .map(request -> ByteString.copyFromUtf8("part " + request).concat(padding))
          .toList();
    }
  }

  final List<CommitProof> conflictingProofs = new ArrayList<>();
  Receipt committed;
  CommitProof latestProof;
  boolean computesWrongReceipts;
  int rollbackCount;
  final List<String> epochCauses = new ArrayList<>();
  int enteredEpochCount;
  int snapshotCount;
  int validationCount;

  private final TestReplica replica;
  private final List<Receipt> executed = new ArrayList<>();
  private final Map<Long, Long> arrivalNanosByRequest = new LinkedHashMap<>();
  private final Set<Long> proposedRequests = new HashSet<>();
  private long epoch;
  private boolean isFetchingSnapshot;

  ToyApplication(TestReplica replica) {
    this.replica = replica;
    committed = replica.disk.checkpoint;
  }

  static List<Long> parseRequests(ByteString payload) {
    List<Long> requests = new ArrayList<>();
    for (ByteBuffer buffer = payload.asReadOnlyByteBuffer(); buffer.remaining() >= 8; ) {
      requests.add(buffer.getLong());
    }
    return requests;
  }

  static Receipt parseReceipt(ByteString bytes) {
    try {
      return Receipt.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new AssertionError(exception);
    }
  }

  Receipt getExecutedHead() {
    return executed.isEmpty() ? committed : executed.getLast();
  }

  boolean hasRequest(long request) {
    return arrivalNanosByRequest.containsKey(request);
  }

  void addRequest(long request) {
    arrivalNanosByRequest.putIfAbsent(request, replica.getMonotonicNanos());
    replica.node.onRequestsPending();
  }

  /** Suspects the leader if the oldest request has waited too long. */
  void checkRequestTimer() {
    arrivalNanosByRequest.keySet().removeIf(replica.group.checker::isCommitted);
    long deadlineNanos = replica.getMonotonicNanos() - replica.node.getRequestTimeoutNanos();
    if (replica.node.isActive()
        && arrivalNanosByRequest.values().stream().anyMatch(nanos -> nanos < deadlineNanos)) {
      replica.node.onRequestTimeout("a request is not committed");
    }
  }

  @Override
  public boolean hasPendingRequests() {
    return !proposedRequests.containsAll(arrivalNanosByRequest.keySet());
  }

  @Override
  public Content createContent(long contentEpoch) {
    assertThat(contentEpoch).isEqualTo(epoch);
    List<Long> requests = new ArrayList<>(arrivalNanosByRequest.keySet());
    requests.removeAll(proposedRequests);
    proposedRequests.addAll(requests);
    return new ToyContent(requests, replica.group.attachmentPadding);
  }

  @Override
  public Content createEmptyContent() {
    return new ToyContent(List.of(), replica.group.attachmentPadding);
  }

  @Override
  public Validation validateBlock(Block block, List<ByteString> attachments, boolean isTrusted) {
    validationCount++;
    ToyContent content =
        new ToyContent(parseRequests(block.getPayload()), replica.group.attachmentPadding);
    if (!content.getPayload().equals(block.getPayload())) {
      return new Validation.Invalid("malformed payload");
    }
    if (attachments == null && !arrivalNanosByRequest.keySet().containsAll(content.requests())) {
      return new Validation.MissingAttachments();
    }
    return attachments == null || attachments.equals(content.getAttachments())
        ? new Validation.Valid(content)
        : new Validation.Invalid("wrong attachments");
  }

  @Override
  public ByteString executeBlock(Block block, ByteString blockHash, Content content) {
    Receipt parent = getExecutedHead();
    assertThat(block.getParentHash()).isEqualTo(parent.getBlockHash());
    assertThat(block.getSequence()).isEqualTo(parent.getSequence() + 1);
    replica.group.checker.onExecuted(block, blockHash);
    executed.add(
        Receipt.newBuilder()
            .setClusterId(replica.group.config.clusterId())
            .setSequence(block.getSequence())
            .setEpoch(block.getEpoch())
            .setBlockHash(blockHash)
            .setResultCount(computesWrongReceipts ? 1 : 0)
            .build());
    return executed.getLast().toByteString();
  }

  @Override
  public void rollBackTo(long sequence) {
    assertThat(sequence).isBetween(committed.getSequence(), getExecutedHead().getSequence() - 1);
    executed.removeIf(receipt -> receipt.getSequence() > sequence);
    rollbackCount++;
  }

  @Override
  public void commitBlocks(long sequence, CommitProof proof) {
    assertThat(sequence).isBetween(committed.getSequence() + 1, getExecutedHead().getSequence());
    while (committed.getSequence() < sequence) {
      committed = executed.removeFirst();
      replica.checker.checkCommit(committed.getSequence(), committed.getBlockHash());
      if (committed.getSequence() % CHECKPOINT_INTERVAL == 0) {
        replica.disk.checkpoint = committed;
        replica.node.releaseBlocksThrough(committed.getSequence());
      }
    }
    assertThat(proof.getReceiptsList()).containsExactly(committed.toByteString());
    latestProof = proof;
  }

  @Override
  public void onStatusChanged() {
    if (epoch != replica.node.getEpoch()) {
      epoch = replica.node.getEpoch();
      proposedRequests.clear();
    }
    arrivalNanosByRequest.replaceAll((_, _) -> replica.getMonotonicNanos());
  }

  @Override
  public void onConfirmationFallback(FallbackCause cause) {
    replica.group.fallbackCauses.add(cause);
  }

  @Override
  public void onEnteringEpoch(long epoch, String cause) {
    enteredEpochCount++;
    epochCauses.add(cause);
  }

  @Override
  public void requestSnapshot() {
    if (!isFetchingSnapshot) {
      isFetchingSnapshot = true;
      replica.schedule(30 * EventQueue.MILLISECOND, this::installSnapshot);
    }
  }

  @Override
  public void onConflictingProof(CommitProof proof) {
    conflictingProofs.add(proof);
  }

  private void installSnapshot() {
    isFetchingSnapshot = false;
    for (TestReplica peer : replica.group.replicas) {
      if (replica.group.isReachable(peer, replica)
          && peer.disk.checkpoint.getSequence() > committed.getSequence()) {
        committed = peer.disk.checkpoint;
        replica.disk.checkpoint = committed;
        executed.clear();
        snapshotCount++;
        replica.node.onSnapshotInstalled(committed);
        return;
      }
    }
  }
}
