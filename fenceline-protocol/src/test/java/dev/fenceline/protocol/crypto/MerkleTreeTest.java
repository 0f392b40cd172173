package dev.fenceline.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.IncludedResult;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MerkleTreeTest {
  @Test
  void matchesTheRecursiveDefinition() throws NoSuchAlgorithmException {
    for (int leafCount = 1; leafCount <= 70; leafCount++) {
      List<ByteString> leaves = createLeaves(leafCount);
      assertThat(new MerkleTree(leaves).getRoot()).isEqualTo(computeRoot(leaves));
    }
    assertThat(new MerkleTree(List.of()).getRoot()).isEqualTo(ByteString.copyFrom(new byte[32]));
  }

  @Test
  void acceptsEachPathOnlyForItsOwnLeafAndIndex() {
    for (int leafCount = 1; leafCount <= 20; leafCount++) {
      List<ByteString> leaves = createLeaves(leafCount);
      MerkleTree tree = new MerkleTree(leaves);
      for (int index = 0; index < leafCount; index++) {
        IncludedResult.Builder included =
            IncludedResult.newBuilder()
                .setResult(leaves.get(index))
                .setMerklePath(tree.getPath(index));
        for (int claimedIndex = -1; claimedIndex <= leafCount; claimedIndex++) {
          assertThat(isIncluded(included.setIndex(claimedIndex).build(), leafCount, tree.getRoot()))
              .isEqualTo(claimedIndex == index);
        }
        included.setIndex(index);
        for (IncludedResult.Builder altered :
            List.of(
                included.clone().setResult(ByteString.copyFromUtf8("other")),
                included.clone().setMerklePath(tree.getPath(index).concat(tree.getRoot())))) {
          assertThat(isIncluded(altered.build(), leafCount, tree.getRoot())).isFalse();
        }
      }
    }
  }

  @Test
  void doesNotAcceptAnInnerNodeAsALeaf() throws NoSuchAlgorithmException {
    List<ByteString> leaves = createLeaves(2);
    ByteString children =
        computeRoot(leaves.subList(0, 1)).concat(computeRoot(leaves.subList(1, 2)));
    assertThat(
            isIncluded(
                IncludedResult.newBuilder().setResult(children).build(), 1, computeRoot(leaves)))
        .isFalse();
  }

  @Test
  void answersEachPathAsIfItWereTheFirst() {
    Random random = new Random(1);
    for (int leafCount = 2; leafCount <= 40; leafCount++) {
      List<ByteString> leaves = createLeaves(leafCount);
      MerkleTree tree = new MerkleTree(leaves);
      MerklePathVerifier verifier = new MerklePathVerifier(leafCount, tree.getRoot());
      for (int step = 0; step < 2_000; step++) {
        int index = random.nextInt(leafCount);
        byte[] path = tree.getPath(index).toByteArray();
        IncludedResult.Builder included =
            IncludedResult.newBuilder().setIndex(index).setResult(leaves.get(index));
        int alteration = random.nextInt(10);
        switch (alteration) {
          case 0 -> path[random.nextInt(path.length)] ^= 1;
          case 1 -> path = Arrays.copyOf(path, path.length - Digests.SIZE);
          case 2 -> path = Arrays.copyOf(path, path.length + Digests.SIZE);
          case 3 -> included.setResult(leaves.get((index + 1) % leafCount));
          case 4 -> included.setIndex((index + 1) % leafCount);
          default -> {}
        }
        included.setMerklePath(ByteString.copyFrom(path));
        assertThat(verifier.isIncluded(included.build())).isEqualTo(alteration > 4);
      }
    }
  }

  private static boolean isIncluded(IncludedResult included, int leafCount, ByteString root) {
    return new MerklePathVerifier(leafCount, root).isIncluded(included);
  }

  private static List<ByteString> createLeaves(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> ByteString.copyFromUtf8("leaf-" + index))
        .toList();
  }

  /** Splits at the largest power of two below the leaf count. */
  private static ByteString computeRoot(List<ByteString> leaves) throws NoSuchAlgorithmException {
    int split = Integer.highestOneBit(leaves.size() - 1);
    ByteString content =
        split == 0
            ? leaves.get(0)
            : computeRoot(leaves.subList(0, split))
                .concat(computeRoot(leaves.subList(split, leaves.size())));
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    digest.update((byte) (split == 0 ? 0 : 1));
    return ByteString.copyFrom(digest.digest(content.toByteArray()));
  }
}
