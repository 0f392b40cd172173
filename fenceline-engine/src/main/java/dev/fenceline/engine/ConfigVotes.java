package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.wire.ConfigVote;
import dev.fenceline.protocol.wire.ConfigVotesRow;
import dev.fenceline.protocol.wire.RecordedConfigVote;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Each replica's last vote for the group's next configuration. */
final class ConfigVotes {
  private static final byte[] ROW_KEY = KeySpace.CONFIG.createKey(1);

  private final List<RecordedConfigVote> votes;
  private boolean isChanged;

  ConfigVotes(StateReader reader) {
    byte[] row = reader.get(ROW_KEY);
    votes =
        new ArrayList<>(
            row == null
                ? Collections.nCopies(Quorums.GROUP_SIZE, RecordedConfigVote.getDefaultInstance())
                : KeySpace.parseRow(ConfigVotesRow.parser(), row).getVotesList());
  }

  RecordedConfigVote getVote(int replicaIndex) {
    return votes.get(replicaIndex);
  }

  /** Returns whether the vote's configuration now has a quorum. It ignores a replayed vote. */
  boolean recordVote(int replicaIndex, ConfigVote vote) {
    if (vote.getVoteNumber() != votes.get(replicaIndex).getVoteNumber() + 1) {
      return false;
    }
    ByteString digest = GroupConfigs.computeDigest(vote.hasConfig() ? vote.getConfig() : null);
    votes.set(
        replicaIndex,
        RecordedConfigVote.newBuilder()
            .setVoteNumber(vote.getVoteNumber())
            .setConfigDigest(digest)
            .build());
    isChanged = true;
    return vote.hasConfig()
        && votes.stream().filter(other -> other.getConfigDigest().equals(digest)).count()
            >= Quorums.QUORUM;
  }

  void captureChanges(Checkpoint checkpoint) {
    if (isChanged) {
      byte[] row = ConfigVotesRow.newBuilder().addAllVotes(votes).build().toByteArray();
      checkpoint.addChange(writer -> writer.put(ROW_KEY, row));
      isChanged = false;
    }
  }
}
