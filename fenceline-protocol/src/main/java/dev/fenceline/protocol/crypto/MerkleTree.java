package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/** The Merkle tree of RFC 9162 over a block's results. An empty tree's root is 32 zero bytes. */
public final class MerkleTree {
  private static final int SIZE = Digests.SIZE;

  /** Concatenated hashes of each level, leaves first. An unpaired last node moves up unchanged. */
  private final List<byte[]> levels = new ArrayList<>();

  public MerkleTree(List<ByteString> leaves) {
    this(hashLeaves(leaves));
  }

  /** Takes ownership of the concatenated results of {@link #hashLeaf}. */
  public MerkleTree(byte[] leafHashes) {
    byte[] level = leafHashes.length == 0 ? new byte[SIZE] : leafHashes;
    levels.add(level);
    while (level.length > SIZE) {
      byte[] parents = new byte[(level.length / SIZE + 1) / 2 * SIZE];
      for (int offset = 0; offset < level.length; offset += 2 * SIZE) {
        if (offset + SIZE == level.length) {
          System.arraycopy(level, offset, parents, offset / 2, SIZE);
        } else {
          MessageDigest digest = Digests.startDigest(Digests.Domain.MERKLE_NODE);
          digest.update(level, offset, 2 * SIZE);
          Digests.finishDigest(digest, parents, offset / 2);
        }
      }
      level = parents;
      levels.add(level);
    }
  }

  /** Writes the hash of the leaf at {@code index} to its position in {@code leafHashes}. */
  public static void hashLeaf(byte[] leaf, byte[] leafHashes, int index) {
    MessageDigest digest = Digests.startDigest(Digests.Domain.MERKLE_LEAF);
    digest.update(leaf);
    Digests.finishDigest(digest, leafHashes, index * SIZE);
  }

  private static byte[] hashLeaves(List<ByteString> leaves) {
    byte[] leafHashes = new byte[leaves.size() * SIZE];
    for (int index = 0; index < leaves.size(); index++) {
      hashLeaf(ByteStrings.getArray(leaves.get(index)), leafHashes, index);
    }
    return leafHashes;
  }

  public ByteString getRoot() {
    return UnsafeByteOperations.unsafeWrap(levels.get(levels.size() - 1));
  }

  /** Returns the concatenated sibling hashes of leaf {@code index}, from the leaf upward. */
  public ByteString getPath(int index) {
    byte[] path = new byte[(levels.size() - 1) * SIZE];
    int length = 0;
    for (int height = 0; height < levels.size() - 1; height++) {
      int siblingOffset = ((index >> height) ^ 1) * SIZE;
      if (siblingOffset < levels.get(height).length) {
        System.arraycopy(levels.get(height), siblingOffset, path, length, SIZE);
        length += SIZE;
      }
    }
    return UnsafeByteOperations.unsafeWrap(path, 0, length);
  }
}
