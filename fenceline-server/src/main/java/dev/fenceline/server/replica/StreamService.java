package dev.fenceline.server.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Fragments;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.StreamPage;
import dev.fenceline.protocol.wire.StreamRequest;
import dev.fenceline.server.storage.StateStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Serves committed receipts and results to consumers, by long poll. */
final class StreamService {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final FileWithdrawals withdrawals;
  private final Membership membership;
  private final int group;
  private final ExecutionChain chain;
  private final StateStore store;

  private final Map<Connection, StreamRequest> polls = new LinkedHashMap<>();

  private final Map<Principal, Boolean> permissions = new HashMap<>();
  private ClusterConfig config;

  StreamService(
      Environment environment,
      ExecutionChain chain,
      StateStore store,
      FileWithdrawals withdrawals) {
    this.withdrawals = withdrawals;
    this.config = environment.config();
    this.membership = environment.membership();
    this.group = environment.keyring().getPrincipal().group();
    this.chain = chain;
    this.store = store;
  }

  void onStreamRequest(Connection connection, StreamRequest request) {
    long fromSequence = request.getFromSequence();
    if (request.getIsReceiptOnly()) {
      sendReceipt(connection, fromSequence);
      return;
    }
    polls.remove(connection);
    if (!mayReadGroup(connection.getPeer())) {
      sendPage(connection, fromSequence, createDenial(connection.getPeer()));
    } else if (fromSequence < 1) {
      sendPage(
          connection,
          fromSequence,
          createRefusal(ErrorCode.INVALID_ARGUMENT, "from_sequence must be at least 1"));
    } else if (!tryServe(connection, request)) {
      polls.put(connection, request);
    }
  }

  /** Replaces the grants, for waiting polls too. */
  void setConfig(ClusterConfig newConfig) {
    config = newConfig;
    permissions.clear();
    new LinkedHashMap<>(polls).forEach(this::onStreamRequest);
  }

  void onDisconnected(Connection connection) {
    polls.remove(connection);
  }

  boolean hasPolls() {
    return !polls.isEmpty();
  }

  void servePolls() {
    if (!polls.isEmpty()) {
      polls.entrySet().removeIf(poll -> tryServe(poll.getKey(), poll.getValue()));
    }
  }

  /** Returns whether {@code reader} may see the data of every terminal in this group. */
  boolean mayReadGroup(Principal reader) {
    return !withdrawals.isGroupWithdrawn(reader)
        && permissions.computeIfAbsent(reader, _ -> isReader(config, reader));
  }

  private boolean isReader(ClusterConfig source, Principal reader) {
    return switch (reader.role()) {
      case REPLICA -> reader.group() == group;
      case OPERATOR -> true;
      case CONSUMER ->
          source.members().containsKey(reader)
              && source.getMember(reader).consumedGroups().contains(group);
      case COORDINATOR -> source.isGrantedGroup(reader, group);
    };
  }

  /** A denial ends the stream, so it needs the group to have ordered every change that it knows. */
  private StreamPage.Builder createDenial(Principal reader) {
    ClusterConfig known = membership.getConfig();
    return known.getGeneration() > config.getGeneration() && isReader(known, reader)
        ? createRefusal(
            ErrorCode.UNAVAILABLE,
            "group=%d has yet to order generation=%d".formatted(group, known.getGeneration()))
        : createRefusal(
            ErrorCode.PERMISSION_DENIED,
            reader + " lacks a grant for a terminal of group=" + group);
  }

  private void sendReceipt(Connection connection, long sequence) {
    if (!mayReadGroup(connection.getPeer()) || sequence < 1 || !connection.isWritable()) {
      return;
    }
    BlockResults block = chain.findResults(sequence);
    if (block != null) {
      sendPage(connection, sequence, StreamPage.newBuilder().setReceipt(block.getReceipt()));
    }
  }

  private boolean tryServe(Connection connection, StreamRequest request) {
    long fromSequence = request.getFromSequence();
    if (fromSequence > chain.getCommittedSequence() || !connection.isWritable()) {
      return false;
    }
    List<CommittedBlock> recent = chain.listRecentBlocks(fromSequence);
    StreamPage.Builder page =
        recent.isEmpty() ? readStoredPage(fromSequence) : createRecentPage(recent);
    if (hasProofOfEarlierHistory(page)) {
      page.clearProof();
    }
    if (page.getBlocksCount() == 1
        && page.getBlocks(0).getSerializedSize() > Limits.MAX_FRAGMENT_BYTES) {
      page.setFragment(
              Fragments.createFragment(
                  page.getBlocks(0).toByteArray(), request.getFragmentOffset()))
          .clearBlocks();
      if (!Fragments.isLast(page.getFragment())) {
        page.clearProof();
      }
    }
    sendPage(connection, fromSequence, page);
    return true;
  }

  /**
   * A backup from an unfinished import keeps blocks above the restore point. Only a proof of the
   * new history tells them from lost ones.
   */
  private boolean hasProofOfEarlierHistory(StreamPage.Builder page) {
    Receipt head = chain.getEngine().getLastReceipt();
    if (head.getRestoresCount() == 0 || page.getProof().getReceiptsCount() == 0) {
      return false;
    }
    Receipt proven = Restores.parseFirstReceipt(page.getProof());
    return Restores.findLoss(head, proven.getEpoch(), proven.getSequence()) != null;
  }

  /** A block that needs fragments is the only one of its page. */
  private static boolean needsNewPage(int blockCount, int nextBlockBytes) {
    return blockCount > 0 && nextBlockBytes > Limits.MAX_FRAGMENT_BYTES;
  }

  private static StreamPage.Builder createRecentPage(List<CommittedBlock> blocks) {
    StreamPage.Builder page = StreamPage.newBuilder();
    for (int byteCount = 0; page.getBlocksCount() < blocks.size() && byteCount < MAX_PAGE_BYTES; ) {
      BlockResults results = blocks.get(page.getBlocksCount()).results();
      if (needsNewPage(page.getBlocksCount(), results.getSerializedSize())) {
        break;
      }
      byteCount += results.getSerializedSize();
      page.addBlocks(results);
    }
    CommitProof proof = blocks.get(page.getBlocksCount() - 1).createProof();
    return proof == null ? page : page.setProof(proof);
  }

  /** Reads a page from the outbox, and ends it at its last block that has a stored proof. */
  private StreamPage.Builder readStoredPage(long fromSequence) {
    List<BlockResults> blocks = new ArrayList<>();
    int[] byteCount = {0};
    store.scan(
        createKey(StateReader.OUTBOX_SPACE, fromSequence),
        createKey(StateReader.OUTBOX_SPACE, Long.MAX_VALUE),
        (key, value) -> {
          if (!Arrays.equals(key, createKey(StateReader.OUTBOX_SPACE, fromSequence + blocks.size()))
              || needsNewPage(blocks.size(), value.length)) {
            return false;
          }
          blocks.add(parseResults(value));
          byteCount[0] += value.length;
          return byteCount[0] < MAX_PAGE_BYTES;
        });
    if (blocks.isEmpty()) {
      long prunedSequence = chain.getEngine().getPrunedSequence();
      return fromSequence > prunedSequence
          ? createRefusal(
              ErrorCode.UNAVAILABLE, "the replica is still fetching sequence=" + fromSequence)
          : createRefusal(
                  ErrorCode.DATE_OUT_OF_RETENTION, "sequence=" + fromSequence + " is pruned")
              .setPrunedSequence(prunedSequence);
    }
    long[] provenSequence = {0};
    store.scan(
        createKey(StateReader.PROOF_SPACE, fromSequence),
        createKey(StateReader.PROOF_SPACE, fromSequence + blocks.size()),
        (key, _) -> {
          provenSequence[0] = ByteBuffer.wrap(key).getLong(1);
          return true;
        });
    CommitProof proof = provenSequence[0] == 0 ? null : chain.findProof(provenSequence[0]);
    return proof == null
        ? StreamPage.newBuilder().addAllBlocks(blocks)
        : StreamPage.newBuilder()
            .addAllBlocks(blocks.subList(0, (int) (provenSequence[0] - fromSequence + 1)))
            .setProof(proof);
  }

  private static BlockResults parseResults(byte[] row) {
    try {
      return BlockResults.parseFrom(row);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("an outbox row is malformed", exception);
    }
  }

  private static byte[] createKey(byte space, long sequence) {
    return StateReader.createSequenceKey(space, sequence);
  }

  private static StreamPage.Builder createRefusal(ErrorCode code, String message) {
    return StreamPage.newBuilder()
        .setRefusal(Refusal.newBuilder().setCode(code).setMessage(message));
  }

  private static void sendPage(Connection connection, long fromSequence, StreamPage.Builder page) {
    connection.send(Frame.newBuilder().setStreamPage(page.setFromSequence(fromSequence)).build());
  }
}
