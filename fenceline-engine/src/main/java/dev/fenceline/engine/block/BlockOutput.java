package dev.fenceline.engine.block;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.wire.BlockResults;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One block's output.
 *
 * @param results first the reply to each request, in block order, then the verdicts that forwarded
 *     votes complete, then the applied effects
 * @param pageLoadCounts by sender, the lease pages that this replica has read from its store
 * @param checkpoint present at blocks that every replica selects alike: about once a second of
 *     block time, and sooner under load. The caller stores it once the block has committed.
 */
public record BlockOutput(
    BlockResults results,
    MerkleTree tree,
    int committedDecisionCount,
    int staleEpochCount,
    List<OutboundResult> outboundResults,
    Map<Principal, Long> pageLoadCounts,
    @Nullable Checkpoint checkpoint) {}
