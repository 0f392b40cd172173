package dev.fenceline.testkit.check;

import com.google.protobuf.ByteString;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the histories say about one group. Writers are synchronized; later it is only read. */
final class GroupHistory {
  private static final int MAX_SAMPLED_RESOURCES = 32;

  /** One record of a history read, as a fingerprint. */
  record VersionRead(long version, long recordFingerprint, HistoryInstant end) {}

  /** The decisions whose home is this group. */
  final List<DecisionRecord> decisions = new ArrayList<>();

  /** The epoch, the sequence and the fingerprint of each certificate's receipt, interleaved. */
  final LongArrayList receipts = new LongArrayList();

  final Map<String, List<ResourceRead>> resourceReads = new HashMap<>();
  final Map<String, List<VersionRead>> versionReads = new HashMap<>();

  /** Resources that commits changed, which the check reads again at the end. */
  final Set<String> sampledResources = new LinkedHashSet<>();

  /** The lowest version that a history read asked for and did not get, for each resource. */
  final Map<String, Long> omittedVersions = new HashMap<>();

  /** By the digest of a winner's part, the digest of its repair's part. Both are prefixes. */
  private final Long2LongMap repairDigests = new Long2LongOpenHashMap();

  /** The latest block that a certificate is for. */
  long lastCertifiedEpoch;

  long lastCertifiedSequence;
  volatile boolean isTouched;
  private volatile boolean isSampleFull;

  synchronized void addDecision(DecisionRecord decision) {
    isTouched = true;
    decisions.add(decision);
  }

  synchronized void addReceipt(long epoch, long sequence, long fingerprint) {
    receipts.add(epoch);
    receipts.add(sequence);
    receipts.add(fingerprint);
    if (epoch > lastCertifiedEpoch
        || (epoch == lastCertifiedEpoch && sequence > lastCertifiedSequence)) {
      lastCertifiedEpoch = epoch;
      lastCertifiedSequence = sequence;
    }
  }

  synchronized void addRepairDigest(ByteString partDigest, ByteString repairDigest) {
    repairDigests.put(LedgerClient.getPrefix(partDigest), LedgerClient.getPrefix(repairDigest));
  }

  /** Returns true for any {@code repairDigest} if no history has the part's effects. */
  boolean mayBeRepairOf(ByteString repairDigest, ByteString partDigest) {
    long prefix = LedgerClient.getPrefix(repairDigest);
    return repairDigests.getOrDefault(LedgerClient.getPrefix(partDigest), prefix) == prefix;
  }

  void addChangedResource(String resource) {
    if (!isSampleFull) {
      synchronized (this) {
        isTouched = true;
        sampledResources.add(resource);
        isSampleFull = sampledResources.size() >= MAX_SAMPLED_RESOURCES;
      }
    }
  }

  void addResourceRead(
      ResourceQuery query, ResourceAnswer answer, HistoryInstant start, HistoryInstant end) {
    addRead(
        query.getResource(),
        new ResourceRead(
            answer.getVersion(), start, end, query, Fingerprints.computeFingerprint(answer)));
  }

  /** Returns false if the answer's versions are not consecutive. */
  synchronized boolean addHistoryRead(
      HistoryQuery query, HistoryAnswer answer, HistoryInstant start, HistoryInstant end) {
    isTouched = true;
    String resource = query.getResource();
    List<HistoryRecord> records = answer.getRecordsList();
    long fromVersion = Math.max(1, query.getFromVersion());
    long firstVersion = records.isEmpty() ? fromVersion : records.getFirst().getVersion();
    if (firstVersion > fromVersion) {
      omittedVersions.merge(resource, fromVersion, Math::min);
    }
    long version = firstVersion;
    for (HistoryRecord entry : records) {
      if (entry.getVersion() != version++) {
        return false;
      }
      versionReads
          .computeIfAbsent(resource, _ -> new ArrayList<>())
          .add(new VersionRead(entry.getVersion(), Fingerprints.computeFingerprint(entry), end));
    }
    if (!answer.getHasMore()) {
      addRead(resource, new ResourceRead(version - 1, start, end, null, 0));
    }
    return firstVersion >= fromVersion;
  }

  private synchronized void addRead(String resource, ResourceRead read) {
    isTouched = true;
    resourceReads.computeIfAbsent(resource, _ -> new ArrayList<>()).add(read);
  }
}
