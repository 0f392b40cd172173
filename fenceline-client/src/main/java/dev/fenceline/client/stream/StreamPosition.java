package dev.fenceline.client.stream;

import dev.fenceline.protocol.wire.CommitProof;
import org.jspecify.annotations.Nullable;

/**
 * The last block that a consumer has processed.
 *
 * @param proof the proof that was delivered with that block. With it, a resumed stream detects a
 *     group whose history has changed in the meantime.
 */
public record StreamPosition(long sequence, @Nullable CommitProof proof) {
  /** Before the first block. */
  public static final StreamPosition START = new StreamPosition(0, null);

  /** The group's head at the time of the subscription, as 5 replicas report it. */
  public static final StreamPosition HEAD = new StreamPosition(-1, null);

  public static StreamPosition afterSequence(long sequence) {
    return new StreamPosition(sequence, null);
  }
}
