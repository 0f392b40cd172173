package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.BlockPage;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.PrepareCertificate;
import dev.fenceline.protocol.wire.SnapshotMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The signed messages that a group's faulty replicas have sent or received. They can use one after
 * its signer has restarted, lost its disk or moved to another epoch.
 */
public final class MessageArchive {
  /** For each kind. It bounds the memory of a faulty replica that runs as a process. */
  private static final int MAX_ENTRY_COUNT = 64;

  private final SequencedMap<Long, NavigableMap<Integer, ByteString>> suspects =
      new LinkedHashMap<>();
  private final SequencedMap<Long, NavigableMap<Integer, EpochReport>> reports =
      new LinkedHashMap<>();
  final List<CommitProof> commitProofs = new ArrayList<>();
  final List<PrepareCertificate> prepareCertificates = new ArrayList<>();
  final List<BlockPage> pages = new ArrayList<>();
  final List<SnapshotMessage> snapshotMessages = new ArrayList<>();

  /** Returns a behavior that adds the frames of replica {@code self}, and alters none. */
  ByzantineBehavior createRecorder(Principal self) {
    return new ByzantineBehavior() {
      @Override
      public Frame rewriteOutbound(Connection connection, Frame frame) {
        recordFrame(self.index(), frame);
        return frame;
      }

      @Override
      public Frame rewriteInbound(Connection connection, Frame frame) {
        if (connection.getPeer().isReplicaOf(self.group())) {
          recordFrame(connection.getPeer().index(), frame);
        }
        return frame;
      }
    };
  }

  /**
   * Returns the suspects of {@code epoch} that skip no epoch, by signer. The caller may add its
   * own.
   */
  NavigableMap<Integer, ByteString> getSuspects(long epoch) {
    return getEpochEntries(suspects, epoch);
  }

  /** Returns each signer's first, and so lowest, report. The caller may replace its own. */
  NavigableMap<Integer, EpochReport> getReports(long epoch) {
    return getEpochEntries(reports, epoch);
  }

  /** Selects an entry whose age has a uniform logarithm, or returns null if there is none. */
  static <T> @Nullable T selectEntry(List<T> entries, RandomGenerator random) {
    int age = (int) StrictMath.pow(entries.size() + 1, random.nextDouble());
    return entries.isEmpty() ? null : entries.get(entries.size() - age);
  }

  private void recordFrame(int senderIndex, Frame frame) {
    ConsensusMessage message = frame.getConsensus();
    if (!message.getSuspectSignature().isEmpty() && message.getSuspectSkipCount() == 0) {
      getSuspects(message.getEpoch()).putIfAbsent(senderIndex, message.getSuspectSignature());
    }
    if (message.hasReport()) {
      getReports(message.getEpoch()).putIfAbsent(senderIndex, message.getReport());
    }
    addEntry(commitProofs, message.getCommitProof());
    addEntry(prepareCertificates, message.getPrepareCertificate());
    addEntry(pages, message.getPage());
    addEntry(snapshotMessages, frame.getSnapshot());
  }

  private static <T extends MessageLite> void addEntry(List<T> entries, T entry) {
    if (entry.getSerializedSize() > 0 && entries.lastIndexOf(entry) < 0) {
      entries.add(entry);
      if (entries.size() > MAX_ENTRY_COUNT) {
        entries.removeFirst();
      }
    }
  }

  private static <T> NavigableMap<Integer, T> getEpochEntries(
      SequencedMap<Long, NavigableMap<Integer, T>> entries, long epoch) {
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.pollFirstEntry();
    }
    return entries.computeIfAbsent(epoch, _ -> new TreeMap<>());
  }
}
