package dev.fenceline.server.snapshot;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.SnapshotManifest;
import dev.fenceline.protocol.wire.SnapshotManifestPage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The peers' versions of one manifest page. A version that 3 peers vouch for is an honest one's.
 */
final class ManifestPage {
  private final ByteString fromKey;
  private final Map<Integer, SnapshotManifest> manifests = new TreeMap<>();
  private @Nullable SnapshotManifestPage accepted;
  private List<Integer> sources = List.of();

  ManifestPage(ByteString fromKey) {
    this.fromKey = fromKey;
  }

  ByteString getFromKey() {
    return fromKey;
  }

  @Nullable SnapshotManifestPage getAccepted() {
    return accepted;
  }

  boolean hasManifest(int peerIndex) {
    return manifests.containsKey(peerIndex);
  }

  /** Records a peer's first version of this page, and returns whether that made it accepted. */
  boolean addManifest(int peerIndex, SnapshotManifest manifest) {
    SnapshotManifestPage page = manifest.getPage();
    if (page.getFromKeysCount() == 0
        || !page.getFromKeys(0).equals(fromKey)
        || manifest.getProofCountsCount() != page.getFromKeysCount()
        || page.getSerializedSize() > Pin.MAX_PAGE_BYTES
        || manifests.putIfAbsent(peerIndex, manifest) != null) {
      return false;
    }
    List<Integer> vouchers = listVouchers(page);
    boolean isFirstQuorum = accepted == null && vouchers.size() >= Quorums.WEAK_QUORUM;
    if (isFirstQuorum || page.equals(accepted)) {
      accepted = page;
      sources = vouchers;
    }
    if (accepted != null) {
      // The page lives as long as its last pending chunk, which needs only the sources' versions.
      manifests.replaceAll(
          (index, version) ->
              sources.contains(index) ? version : SnapshotManifest.getDefaultInstance());
    }
    return isFirstQuorum;
  }

  /** Returns the peers that vouched for the accepted version, before or after its acceptance. */
  List<Integer> listSources() {
    return sources;
  }

  /** Returns how many proofs a peer claims for a chunk; 0 if it sent no such claim. */
  long getProofCount(int peerIndex, int chunkIndex) {
    SnapshotManifest manifest = manifests.get(peerIndex);
    return manifest == null || chunkIndex >= manifest.getProofCountsCount()
        ? 0
        : Integer.toUnsignedLong(manifest.getProofCounts(chunkIndex));
  }

  /**
   * Returns a claim that is at least an honest source's, so that liars cannot withhold proofs. With
   * 5 sources it is also at most an honest one's, so that slow liars cannot get every request.
   */
  long getRequiredProofCount(int chunkIndex) {
    long[] counts =
        sources.stream().mapToLong(index -> getProofCount(index, chunkIndex)).sorted().toArray();
    return counts[Math.max(Quorums.MAX_FAULTY, counts.length - Quorums.WEAK_QUORUM)];
  }

  private List<Integer> listVouchers(SnapshotManifestPage page) {
    return manifests.entrySet().stream()
        .filter(entry -> entry.getValue().getPage().equals(page))
        .map(Map.Entry::getKey)
        .toList();
  }
}
