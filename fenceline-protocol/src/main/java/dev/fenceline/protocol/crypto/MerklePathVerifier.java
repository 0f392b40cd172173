package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.IncludedResult;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Verifies paths of one {@link MerkleTree}. A path that joins the previous valid one is compared
 * with it from there on, instead of being hashed. No answer depends on the earlier calls.
 */
public final class MerklePathVerifier {
  private static final int SIZE = Digests.SIZE;
  private static final int NO_INDEX = -1;

  private final int leafCount;
  private final byte[] root;
  private final byte[] hash = new byte[SIZE];

  /** For each height below the root, the node on the previous path and its remaining length. */
  private final byte[] previousNodes;

  private final int[] remainingLengths;
  private byte[] previousPath = {};
  private int previousIndex = NO_INDEX;

  public MerklePathVerifier(int leafCount, ByteString root) {
    this.leafCount = leafCount;
    this.root = ByteStrings.getArray(root);
    remainingLengths = new int[Integer.SIZE - Integer.numberOfLeadingZeros(leafCount - 1)];
    previousNodes = new byte[remainingLengths.length * SIZE];
  }

  /** Returns whether {@code included} is a leaf of the tree. */
  public boolean isIncluded(IncludedResult included) {
    int index = included.getIndex();
    if (index < 0 || index >= leafCount) {
      return false;
    }
    byte[] path = ByteStrings.getArray(included.getMerklePath());
    MerkleTree.hashLeaf(ByteStrings.getArray(included.getResult()), hash, 0);
    boolean isValid = verifyPath(index, path);
    previousIndex = isValid ? index : NO_INDEX;
    previousPath = path;
    return isValid;
  }

  private boolean verifyPath(int leafIndex, byte[] path) {
    int offset = 0;
    for (int height = 0; height < remainingLengths.length; height++) {
      int index = leafIndex >> height;
      if (index == previousIndex >> height && equalsPreviousPath(height, path, offset)) {
        return true;
      }
      System.arraycopy(hash, 0, previousNodes, height * SIZE, SIZE);
      remainingLengths[height] = path.length - offset;
      if ((index ^ 1) <= (leafCount - 1) >> height) {
        if (offset + SIZE > path.length) {
          return false;
        }
        hashParent(path, offset, (index & 1) == 0);
        offset += SIZE;
      }
    }
    return offset == path.length && Arrays.equals(hash, root);
  }

  private boolean equalsPreviousPath(int height, byte[] path, int offset) {
    int previousOffset = previousPath.length - remainingLengths[height];
    return Arrays.equals(hash, 0, SIZE, previousNodes, height * SIZE, (height + 1) * SIZE)
        && Arrays.equals(
            path, offset, path.length, previousPath, previousOffset, previousPath.length);
  }

  /** Replaces {@code hash} by the hash of its parent, given the sibling at {@code offset}. */
  private void hashParent(byte[] path, int offset, boolean isLeftChild) {
    MessageDigest digest = Digests.startDigest(Digests.Domain.MERKLE_NODE);
    digest.update(isLeftChild ? hash : path, isLeftChild ? 0 : offset, SIZE);
    digest.update(isLeftChild ? path : hash, isLeftChild ? offset : 0, SIZE);
    Digests.finishDigest(digest, hash, 0);
  }
}
