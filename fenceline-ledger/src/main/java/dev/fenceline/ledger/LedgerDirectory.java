package dev.fenceline.ledger;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.stream.StateCopier;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.state.Recoveries;
import dev.fenceline.ledger.state.ResourceMap;
import dev.fenceline.ledger.storage.Journal;
import dev.fenceline.ledger.storage.SnapshotFile;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecovery;
import dev.fenceline.protocol.wire.LedgerResultsPage;
import dev.fenceline.protocol.wire.LedgerResultsQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's data directory. Only {@link #format}, {@link #recoverGroup} and {@link #installCopy}
 * create a journal, so that a lost disk is never mistaken for a first start, which would repeat
 * commands.
 */
public final class LedgerDirectory {
  /** Reads what another shard knows about the commands that a recovery skips. */
  public interface ResultsReader {
    /** Returns all pages, or none if no shard answers. */
    List<LedgerResultsPage> readResults(int group, LedgerResultsQuery query);
  }

  private final ClusterConfig config;
  private final ResultsReader resultsReader;
  private final Path root;
  private final Principal principal;
  private final List<Integer> groups;
  private final String ownerName;

  public LedgerDirectory(ClusterDirectory directory, Principal principal) {
    this(directory, principal, (_, _) -> List.of());
  }

  public LedgerDirectory(
      ClusterDirectory directory, Principal principal, ResultsReader resultsReader) {
    this.resultsReader = resultsReader;
    this.config = directory.getConfig();
    this.root = directory.getDataDirectory(principal);
    this.principal = principal;
    this.groups = directory.getConfig().getMember(principal).consumedGroups();
    if (!directory.getConfig().listLedgerShards().contains(principal)) {
      throw new ConfigException(
          principal + " has no port in the cluster file, so it is not a ledger shard");
    }
    this.ownerName =
        "owner-" + Digests.formatHex(directory.getConfig().clusterId()) + "-" + principal;
  }

  /** Creates the directory of a shard that has never run. */
  public void format() throws IOException {
    createRoot();
    for (int group : groups) {
      Journal.format(getGroupDirectory(group));
    }
    DurableFiles.syncFile(root);
  }

  /** Returns whether every group's journal is as {@link #format} left it. */
  public boolean isUnused() throws IOException {
    for (int group : groups) {
      if (!Journal.isUnused(getGroupDirectory(group))) {
        return false;
      }
    }
    return true;
  }

  /**
   * The operator's choices for one group.
   *
   * @param head the group's last receipt, or null if the recovery has not asked the group
   * @param keepsIntactPrefix whether to keep the entries before the first damage
   * @param outageChanges corrections of the kept outages
   * @param replicated has the outages that the group has stored
   */
  public record RecoveryRequest(
      boolean skipsCommands,
      long throughSequence,
      @Nullable Receipt head,
      boolean keepsIntactPrefix,
      List<Outage> outageChanges,
      FailoverState replicated) {
    /** Creates a request for a group that has no replicated outages. */
    public RecoveryRequest(
        boolean skipsCommands,
        long throughSequence,
        @Nullable Receipt head,
        boolean keepsIntactPrefix,
        List<Outage> outageChanges) {
      this(
          skipsCommands,
          throughSequence,
          head,
          keepsIntactPrefix,
          outageChanges,
          FailoverState.getDefaultInstance());
    }
  }

  /**
   * Replaces a stopped shard's journal of {@code group} by one that ends with the recovery, and
   * returns its status. The previous directory stays under a new name.
   *
   * @throws IOException if {@code request} would execute the commands of an unfinished skip
   */
  public LedgerStatus recoverGroup(int group, RecoveryRequest request) throws IOException {
    createRoot();
    Path directory = getGroupDirectory(group);
    Path replacement = createSiblingPath(directory, "new");
    LedgerStatus status;
    try {
      status = writeRecovery(group, replacement, request);
    } catch (IOException exception) {
      deleteGroupDirectory(replacement);
      throw exception;
    }
    replaceDirectory(directory, replacement);
    return status;
  }

  /** Creates the recovered journal in {@code replacement}. */
  private LedgerStatus writeRecovery(int group, Path replacement, RecoveryRequest request)
      throws IOException {
    Path directory = getGroupDirectory(group);
    boolean isCopyComplete = false;
    if (request.keepsIntactPrefix()) {
      isCopyComplete = Journal.copyIntactPrefix(directory, replacement);
    } else {
      Journal.format(replacement);
    }
    try (GroupLedger ledger = openOffline(replacement, group)) {
      ledger.setAssignment(GroupAssignments.getAssignment(config, principal, group));
      GroupState state = ledger.getDurableState();
      Receipt head = request.head();
      boolean isRestoreAbandoned =
          head != null && ledger.isRestoreAbandoned(Restores.getRestartEpoch(head));
      long throughSequence = coverUnfinishedSkip(directory, state, request, isRestoreAbandoned);
      FailoverState replicated = request.replicated();
      // A shard with a standby must refuse the same commands as that one, so it follows the stream.
      boolean adoptsOutages =
          hasOutageList(replicated)
              && precedesOutages(state.getPosition(group), replicated)
              && (request.skipsCommands() || !replicated.getOutages().getIsShared());
      if (adoptsOutages && request.skipsCommands()) {
        throughSequence = extendSkip(group, throughSequence, replicated);
      }
      List<LedgerResultsPage> pages =
          request.skipsCommands() && head != null && !head.getIsSuspended()
              ? readResults(group, Restores.getRestartEpoch(head), throughSequence)
              : List.of();
      for (LedgerResultsPage page : pages) {
        ledger.inheritRefusals(page.getPackedRefusals());
      }
      ledger.addRecovery(
          startRecovery(pages)
              .setOutageRestartEpoch(adoptsOutages ? replicated.getRestartEpoch() : 0)
              .setOutageSequence(adoptsOutages ? replicated.getOutages().getSequence() : 0)
              .setSkipsCommands(request.skipsCommands())
              .setThroughSequence(throughSequence)
              .setEndEpoch(head == null ? 0 : head.getEpoch() + 1)
              .setHasLostEntries(!isCopyComplete || state.getRecoveries().hasLostEntries())
              .build());
      if (isRestoreAbandoned) {
        ledger.removeAbandonedRestore();
      }
      if (head != null && head.getIsSuspended()) {
        // The shard then delivers no history from before this restore.
        ledger.recordRestore(Restores.getRestartEpoch(head));
      }
      if (adoptsOutages) {
        for (Outage outage : state.listOutages()) {
          ledger.setOutage(outage.toBuilder().setIsDown(false).clearReason().build());
        }
        for (Outage outage : replicated.getOutages().getOutagesList()) {
          ledger.setOutage(outage);
        }
      }
      checkOutageSize(group, state.listOutages(), request.outageChanges());
      for (Outage outage : request.outageChanges()) {
        ledger.setOutage(outage);
      }
      return ledger.getDurableState().getStatus();
    }
  }

  /**
   * Returns the last block to skip for a shard that adopts the list of {@code replicated}. Another
   * shard judges the commands before the list's block by earlier outages. A sole shard runs them.
   */
  private long extendSkip(int group, long throughSequence, FailoverState replicated) {
    return GroupAssignments.listShards(config, group).size() > 1 && hasOutageList(replicated)
        ? Math.max(throughSequence, replicated.getOutages().getSequence())
        : throughSequence;
  }

  private List<LedgerResultsPage> readResults(int group, long restartEpoch, long throughSequence) {
    return throughSequence == 0
        ? List.of()
        : resultsReader.readResults(
            group,
            LedgerResultsQuery.newBuilder()
                .setRestartEpoch(restartEpoch)
                .setThroughSequence(throughSequence)
                .build());
  }

  /** The last page's summary covers the refusals that were evicted between the pages. */
  private static LedgerRecovery.Builder startRecovery(List<LedgerResultsPage> pages) {
    LedgerRecovery.Builder recovery = LedgerRecovery.newBuilder();
    return pages.isEmpty() ? recovery : recovery.setInheritedResults(pages.getLast().getSummary());
  }

  private void checkOutageSize(int group, List<Outage> kept, List<Outage> changes)
      throws IOException {
    List<Outage> outages = kept;
    try {
      for (Outage change :
          config.getProtocolVersion().hasConsumerFailover() ? changes : List.<Outage>of()) {
        outages = OutagePublisher.applyChange(group, outages, change);
      }
    } catch (IllegalArgumentException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }

  /** Sequences are comparable only within one history, and the list is from the current one. */
  private static boolean precedesOutages(Position position, FailoverState replicated) {
    return position.getEpoch() < replicated.getRestartEpoch()
        || position.getSequence() < replicated.getOutages().getSequence();
  }

  private static boolean hasOutageList(FailoverState replicated) {
    return replicated.hasOutages() && !replicated.getOutages().getIsOverflowed();
  }

  /**
   * Returns the last block of the recovery, and throws unless it covers an unfinished skip. The
   * sequences of an abandoned restore say nothing about the running history.
   */
  private static long coverUnfinishedSkip(
      Path directory, GroupState state, RecoveryRequest request, boolean isRestoreAbandoned)
      throws IOException {
    Recoveries previous = state.getRecoveries();
    long minSequence =
        isRestoreAbandoned
            ? previous.getSkipEndSequenceBefore(state.getUnverifiedRestore().getRestartEpoch())
            : previous.getSkipEndSequence();
    Receipt head = request.head();
    if (request.skipsCommands() && head != null && !isRestoreAbandoned) {
      OptionalLong interruptedEnd = previous.findInterruptedSkipEnd(head);
      if (interruptedEnd.isPresent()) {
        return Math.max(request.throughSequence(), interruptedEnd.getAsLong());
      }
    }
    boolean coversSkip =
        request.skipsCommands()
            && head != null
            && request.throughSequence() >= Math.min(minSequence, head.getSequence());
    if (previous.getSkipEndSequence() > 0 && !coversSkip) {
      throw new IOException(
          "%s has an unfinished `--commands skip` through sequence=%d, so it lacks commands that may have run, and is unchanged. Use `--commands skip` again, without `--through-sequence`. If that skip was a mistake, first put back the directory that it renamed to %s.replaced-TIME, or add `--rebuild` if there is none"
              .formatted(directory, previous.getSkipEndSequence(), directory.getFileName()));
    }
    return request.throughSequence();
  }

  /**
   * Returns an empty state for a copy of {@code group}, which keeps on disk what exceeds its heap.
   */
  public GroupState createCopyStore(int group) throws IOException {
    createRoot();
    return new GroupState(
        new ResourceMap(
            new GroupLedger.Options(Duration.ZERO).maxHeapResources(),
            root.resolve("copy-of-group-" + group)));
  }

  /**
   * Replaces a stopped shard's data of one group by {@code copy}, whose store is {@code state}.
   * Returns its outages after {@code outageChanges}: those of {@code replicated} if it has a list,
   * and otherwise those that the shard has kept. The previous directory stays under a new name.
   */
  public List<Outage> installCopy(
      StateCopier.Copy copy, GroupState state, List<Outage> outageChanges, FailoverState replicated)
      throws IOException {
    Position position = copy.position();
    int group = position.getGroup();
    Path directory = getGroupDirectory(group);
    Path replacement = createSiblingPath(directory, "new");
    if (replicated.getRestartEpoch() > copy.restartEpoch()) {
      throw new IOException("group=" + group + " was restored during the copy; repeat the command");
    }
    long throughSequence = extendSkip(group, position.getSequence(), replicated);
    List<LedgerResultsPage> pages = readResults(group, copy.restartEpoch(), throughSequence);
    state.finishCopy(
        copy,
        GroupAssignments.getAssignment(config, principal, group),
        startRecovery(pages).build());
    pages.forEach(page -> state.inheritRefusals(page.getPackedRefusals()));
    if (throughSequence > position.getSequence()) {
      state.applyEntry(
          LedgerEntry.newBuilder()
              .setRecovery(
                  startRecovery(pages)
                      .setSkipsCommands(true)
                      .setThroughSequence(throughSequence)
                      .setEndEpoch(position.getEpoch() + 1))
              .build());
    }
    List<Outage> kept =
        hasOutageList(replicated) ? replicated.getOutages().getOutagesList() : readOutages(group);
    checkOutageSize(group, kept, outageChanges);
    Stream.concat(kept.stream(), outageChanges.stream())
        .forEach(outage -> state.applyEntry(LedgerEntry.newBuilder().setOutage(outage).build()));
    try (GroupState snapshot = state.createCopy()) {
      Journal.formatAfter(replacement, state);
      new SnapshotFile(replacement).writeState(snapshot, List.of());
    } catch (IOException exception) {
      deleteGroupDirectory(replacement);
      throw exception;
    }
    replaceDirectory(directory, replacement);
    return state.getStatus().getOutagesList();
  }

  /** Returns those of the journal's intact prefix, unless another shard has had the group since. */
  private List<Outage> readOutages(int group) throws IOException {
    Path directory = getGroupDirectory(group);
    Path prefix = createSiblingPath(directory, "prefix");
    try {
      Journal.copyIntactPrefix(directory, prefix);
      try (GroupLedger ledger = openOffline(prefix, group)) {
        GroupState state = ledger.getDurableState();
        return GroupAssignments.describeConflict(config, principal, group, state) == null
            ? state.getStatus().getOutagesList()
            : List.of();
      }
    } finally {
      deleteGroupDirectory(prefix);
    }
  }

  /** The caller applies no delivery, so the ledger neither prunes nor writes a snapshot. */
  private static GroupLedger openOffline(Path directory, int group) throws IOException {
    return new GroupLedger(directory, group, new GroupLedger.Options(Duration.ZERO), Runnable::run);
  }

  private static void deleteGroupDirectory(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      return;
    }
    try (var files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    Files.delete(directory);
  }

  private static Path createSiblingPath(Path directory, String label) {
    return Path.of(directory + "." + label + "-" + GroupLedger.getTimeMicros());
  }

  private void replaceDirectory(Path directory, Path replacement) throws IOException {
    if (Files.exists(directory)) {
      Files.move(
          directory, createSiblingPath(directory, "replaced"), StandardCopyOption.ATOMIC_MOVE);
    }
    DurableFiles.renameFile(replacement, directory);
  }

  /** Throws unless the journal is intact, and this shard is the one that may continue it. */
  GroupLedger openGroup(int group, GroupLedger.Options options, Executor snapshotExecutor)
      throws IOException {
    var ledger = new GroupLedger(getGroupDirectory(group), group, options, snapshotExecutor);
    String conflict =
        GroupAssignments.describeConflict(config, principal, group, ledger.getDurableState());
    if (conflict == null
        && GroupAssignments.mayBeFromAnotherShard(
            config, principal, group, ledger.getDurableState())) {
      conflict =
          "the journal of group=%d names no shard, and the group may have moved to %s, so it may be an outdated copy from another shard"
              .formatted(group, principal);
    }
    if (conflict != null) {
      ledger.close();
      throw new IOException(conflict);
    }
    ledger.setAssignment(GroupAssignments.getAssignment(config, principal, group));
    return ledger;
  }

  /** Returns whether the shard has data of {@code group}, intact or not. */
  public boolean hasJournal(int group) {
    return Files.exists(getGroupDirectory(group));
  }

  private Path getGroupDirectory(int group) {
    return root.resolve("group-" + group);
  }

  /** Refuses a data directory that another cluster or another shard has used, and sets mode 700. */
  void secureRoot() throws IOException {
    if (Files.notExists(root)) {
      return;
    }
    try (var markers = Files.newDirectoryStream(root, "owner-*")) {
      for (Path marker : markers) {
        if (!marker.endsWith(ownerName)) {
          throw new IOException(
              "%s belongs to another cluster or shard: it has %s; expected %s"
                  .formatted(root, marker.getFileName(), ownerName));
        }
      }
    }
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
  }

  IOException createOpenFailure(Map<Integer, IOException> failures) {
    return new IOException(
        "%s cannot open its journals, and starting without them would repeat commands: %s. Check the mount and the data root. %s"
            .formatted(
                principal,
                failures.values().stream()
                    .map(
                        failure ->
                            failure instanceof FileSystemException
                                ? failure.toString()
                                : failure.getMessage())
                    .collect(Collectors.joining("; ")),
                describeRecovery(failures.keySet())));
  }

  /** Returns the choices of an operator whose shard cannot start these groups. */
  public String describeRecovery(Collection<Integer> failedGroups) {
    return "To continue, run `fenceline external recover --directory D --index %d --group %s --commands skip`, or `external copy-state` if the first blocks are pruned. Use `--commands execute` only if the journal has every command that any shard has run: it is the current one of the last shard, or no shard has ever consumed these groups."
        .formatted(
            principal.index(),
            failedGroups.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  private void createRoot() throws IOException {
    Files.createDirectories(root);
    secureRoot();
    Files.writeString(root.resolve(ownerName), "");
    DurableFiles.syncFile(Objects.requireNonNull(root.getParent()));
  }
}
