package dev.fenceline.admin.audit;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Restore;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Fetches the last receipt that a restore has kept, from any replica that retains it. */
final class KeptReceipts {
  private final ReplicaProbe probe;
  private final Map<ByteString, Optional<ByteString>> receiptsByHash = new HashMap<>();

  KeptReceipts(ReplicaProbe probe) {
    this.probe = probe;
  }

  Optional<ByteString> findReceipt(int group, Restore restore) {
    return receiptsByHash.computeIfAbsent(
        restore.getKeptReceiptHash(),
        hash ->
            IntStream.range(0, Quorums.GROUP_SIZE)
                .mapToObj(index -> Principal.ofReplica(group, index))
                .flatMap(
                    replica -> probe.readPage(replica, restore.getKeptSequence()).join().stream())
                .flatMap(page -> page.getBlocksList().stream().limit(1))
                .map(BlockResults::getReceipt)
                .filter(bytes -> Digests.computeDigest(Digests.Domain.RECEIPT, bytes).equals(hash))
                .findFirst());
  }
}
