package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import java.util.List;

/** A committed block's receipt and all of its serialized results, verified against its root. */
public record StreamBlock(Receipt receipt, ByteString receiptBytes, List<ByteString> results) {
  /** Returns the kind of a serialized result without parsing it. */
  public static Result.KindCase getKind(ByteString result) {
    // A result has one field, whose tag is its first byte.
    Result.KindCase kind =
        result.isEmpty() ? null : Result.KindCase.forNumber((result.byteAt(0) & 0xff) >> 3);
    return kind == null ? Result.KindCase.KIND_NOT_SET : kind;
  }

  /** Parses a certified result, which is malformed only if more than 2 replicas are faulty. */
  public static Result parseResult(ByteString result) {
    try {
      return Result.parseFrom(result);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("malformed result: " + exception.getMessage(), exception);
    }
  }

  /** Returns those of {@code results} that have the kind {@code applied}. */
  public static List<ByteString> selectApplied(List<ByteString> results) {
    return results.stream().filter(result -> getKind(result) == Result.KindCase.APPLIED).toList();
  }

  /** Returns the branches that became visible in this block. {@link AppliedCursor} decodes them. */
  public List<Applied> listApplied() {
    return selectApplied(results).stream().map(result -> parseResult(result).getApplied()).toList();
  }

  /** Returns whether the block has only results that need no acknowledgement of their own. */
  boolean isMaintenance() {
    for (ByteString result : results) {
      Result.KindCase kind = getKind(result);
      if (kind != Result.KindCase.ACKNOWLEDGED
          && kind != Result.KindCase.WATERMARK
          && kind != Result.KindCase.FAILOVER) {
        return false;
      }
    }
    return true;
  }

  public List<FailoverResult> listFailoverResults() {
    return results.stream()
        .filter(result -> getKind(result) == Result.KindCase.FAILOVER)
        .map(result -> parseResult(result).getFailover())
        .toList();
  }

  boolean hasZoneMoveResult() {
    return results.stream().anyMatch(result -> getKind(result) == Result.KindCase.ZONE_MOVE);
  }
}
