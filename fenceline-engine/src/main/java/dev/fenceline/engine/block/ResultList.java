package dev.fenceline.engine.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.ByteStrings;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.MerkleTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The results of the block under execution: one reply for each request, the verdicts that forwarded
 * votes complete, the applied effects, and then any declaration of restored reservations. It hashes
 * each result on arrival, while the result is in the processor's cache.
 */
public final class ResultList {
  public final List<OutboundResult> outboundResults = new ArrayList<>();
  public final Map<Principal, Long> pageLoadCounts = new HashMap<>();

  private final int firstAppliedIndex;
  private final List<ByteString> results;
  private byte[] leafHashes;

  public ResultList(int firstAppliedIndex) {
    this.firstAppliedIndex = firstAppliedIndex;
    results = new ArrayList<>(2 * firstAppliedIndex);
    results.addAll(Collections.nCopies(firstAppliedIndex, ByteString.EMPTY));
    leafHashes = new byte[2 * firstAppliedIndex * Digests.SIZE];
  }

  public int getFirstAppliedIndex() {
    return firstAppliedIndex;
  }

  public void setReply(int index, ByteString reply) {
    results.set(index, reply);
    MerkleTree.hashLeaf(ByteStrings.getArray(reply), leafHashes, index);
  }

  /** Returns the index of the added result. */
  public int appendResult(byte[] result) {
    int index = results.size();
    if (leafHashes.length == index * Digests.SIZE) {
      leafHashes = Arrays.copyOf(leafHashes, 2 * (index + 1) * Digests.SIZE);
    }
    results.add(UnsafeByteOperations.unsafeWrap(result));
    MerkleTree.hashLeaf(result, leafHashes, index);
    return index;
  }

  public List<ByteString> getResults() {
    return results;
  }

  /** Requires that every reply is set. */
  public MerkleTree createTree() {
    return new MerkleTree(Arrays.copyOf(leafHashes, results.size() * Digests.SIZE));
  }
}
