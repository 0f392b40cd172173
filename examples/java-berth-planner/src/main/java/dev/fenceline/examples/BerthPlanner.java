package dev.fenceline.examples;

import dev.fenceline.client.Branch;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionEffects;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ReadSnapshot;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.SnapshotPage;
import dev.fenceline.client.Speculation;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.effect.Effect;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * Books the earliest of three berths for one vessel call, takes such a booking over, or cancels it.
 * It stores nothing: the call names the decision, so a later run reads back what an earlier one
 * did.
 */
public final class BerthPlanner {
  private static final String HOME = "T01/quay-1";
  private static final List<String> BERTHS =
      List.of("T01/quay-1/berth-1", "T01/quay-1/berth-2", "T01/quay-2/berth-3");
  private static final String ACCOUNT = "T01/finance/carrier-12";
  private static final Duration STAY = Duration.ofHours(8);
  private static final Duration HORIZON = Duration.ofDays(30);
  private static final long FEE = 125_000;
  private static final long CREDIT_LIMIT = 9_000_000;
  private static final int MAX_RETRY_COUNT = 3;

  private record Slot(String berth, long start) {}

  private BerthPlanner() {}

  public static void main(String[] arguments) {
    boolean isCancellation = arguments.length == 3 && arguments[2].equals("--cancel");
    if (arguments.length != 2 && !isCancellation) {
      System.err.println("usage: berth-planner CLUSTER_DIRECTORY CALL_NAME [--cancel]");
      System.exit(2);
    }
    boolean isSuccess;
    try (FencelineClient client = FencelineClient.open(Path.of(arguments[0]), 0)) {
      DecisionId id = client.createDecisionId(HOME, arguments[1]);
      isSuccess = isCancellation ? cancelBooking(client, id) : planCall(client, id);
    }
    System.exit(isSuccess ? 0 : 1);
  }

  private static boolean planCall(FencelineClient client, DecisionId id) {
    // The leases come first, so that the lookup finds any retained decision that has made them.
    boolean hasLeases = !listReleases(client, formatHolder(id)).isEmpty();
    DecisionEffects booking = client.lookUpEffects(id).join();
    if (booking.lookup().outcome().isPresent()) {
      System.out.println("Taking over the decision of an earlier run.");
    } else if (hasLeases) {
      System.out.println(id.name() + " has a berth; its first decision is past retention.");
      return true;
    } else if (bookBerth(client, id)) {
      booking = client.lookUpEffects(id).join();
    } else {
      return false;
    }
    Outcome outcome = booking.lookup().outcome().orElseThrow();
    if (booking.isCompensated() || outcome instanceof Outcome.Aborted) {
      System.out.println("This call was cancelled. A new booking needs a new name.");
      return false;
    }
    if (!(outcome instanceof Outcome.Committed)) {
      System.out.println("REJECTED");
      return false;
    }
    System.out.println(
        "COMMITTED; the balance is " + client.readResource(ACCOUNT).join().balance());
    // A later decision may have moved the booking, so the current leases come from a snapshot.
    for (ReadSnapshot.HeldLease lease :
        openBerths(client).listLeasesByHolder(formatHolder(id)).join().items()) {
      System.out.println(
          id.name() + " has " + formatSlot(new Slot(lease.resource(), lease.start())));
    }
    return true;
  }

  /** Returns whether the decision now has an outcome, which may be another planner's. */
  private static boolean bookBerth(FencelineClient client, DecisionId id) {
    List<Slot> slots = findSlots(client);
    if (slots.isEmpty()) {
      System.out.println("No berth has a free window within " + HORIZON.toDays() + " days.");
      return false;
    }
    List<Branch> branches =
        slots.stream().map(slot -> createBranch(slot, formatHolder(id))).toList();
    try (Decision decision = client.launch(id, branches)) {
      // The branches run on the replicas while the planner evaluates them.
      List<Speculation> speculations = new ArrayList<>(decision.awaitSpeculations().join());
      Map<BranchId, Slot> slotsByBranch = new HashMap<>();
      for (int index = 0; index < slots.size(); index++) {
        Speculation speculation = speculations.get(index);
        slotsByBranch.put(speculation.branchId(), slots.get(index));
        System.out.printf(
            "%s: %s, %d rival holds%n",
            formatSlot(slots.get(index)), speculation.feasibility(), speculation.rivalHoldCount());
      }
      speculations.sort(
          Comparator.comparingLong(
                  (Speculation entry) ->
                      Objects.requireNonNull(slotsByBranch.get(entry.branchId())).start())
              .thenComparingInt(Speculation::rivalHoldCount));
      List<BranchId> ranking = speculations.stream().map(Speculation::branchId).toList();

      Outcome outcome = decision.commit(ranking).join();
      // A retry is safe: it returns the first outcome if there is one.
      for (int count = 0; count < MAX_RETRY_COUNT && outcome instanceof Outcome.Unknown; count++) {
        outcome = decision.commit(ranking).join();
      }
      if (outcome instanceof Outcome.Rejected rejected) {
        rejected.failures().forEach(failure -> System.out.println(failure.formatMessage()));
      } else if (outcome instanceof Outcome.Unknown unknown) {
        System.out.println("UNKNOWN: " + unknown.reason());
        return false;
      }
      return true;
    }
  }

  private static List<Slot> findSlots(FencelineClient client) {
    long arrival =
        Instant.now().truncatedTo(ChronoUnit.DAYS).plus(1, ChronoUnit.DAYS).getEpochSecond();
    TimeWindow horizon = new TimeWindow(arrival, arrival + HORIZON.toSeconds());
    return openBerths(client).findFreeWindows(horizon, STAY).join().items().stream()
        .map(berth -> new Slot(berth.resource(), berth.windows().get(0).start()))
        .toList();
  }

  /** The few leases of this example fit into a snapshot's first page. */
  private static ReadSnapshot openBerths(FencelineClient client) {
    return client.openReadSnapshot(ResourceSelection.ofResources(BERTHS)).join();
  }

  private static Branch createBranch(Slot slot, String call) {
    return Branch.of(
        new Effect.AcquireLease(slot.berth(), slot.start(), slot.start() + STAY.toSeconds(), call),
        new Effect.PostLedgerLine(ACCOUNT, -FEE, -CREDIT_LIMIT, "berth fee for " + call),
        new Effect.ExternalCommand(slot.berth(), "prepare mooring for " + call));
  }

  private static boolean cancelBooking(FencelineClient client, DecisionId id) {
    // The abort keeps a planner that is still choosing from committing afterward.
    Outcome outcome = client.abort(id).join();
    if (outcome instanceof Outcome.Unknown unknown) {
      System.out.println("UNKNOWN: " + unknown.reason());
      return false;
    }
    if (!(outcome instanceof Outcome.Committed)) {
      // A postponed booking can outlast the retention of its first decision.
      if (listReleases(client, formatHolder(id)).isEmpty()) {
        System.out.println("Nothing is booked, and nothing will be.");
        return true;
      }
      System.out.println("No retained decision has booked this call, so its fee stays.");
      releaseLeases(client, formatHolder(id));
      return false;
    }
    Compensation compensation = client.compensateRemainder(id).join();
    System.out.println(compensation.status());
    compensation
        .irreversibleCommands()
        .forEach(command -> System.out.println("not reversible: " + command.command()));
    compensation
        .skippedEffects()
        .forEach(effect -> System.out.println("changed by a later decision: " + effect.resource()));
    // The compensation does not cover a lease that a later decision has moved or extended.
    return compensation.status() == Compensation.Status.REVERSED
        && releaseLeases(client, formatHolder(id));
  }

  /** Returns a release for each lease of {@code call}, in any terminal. */
  private static List<Effect> listReleases(FencelineClient client, String call) {
    ReadSnapshot snapshot = client.openReadSnapshot(ResourceSelection.ofPrefix("")).join();
    List<Effect> releases = new ArrayList<>();
    for (PageRequest request = PageRequest.FIRST; request != null; ) {
      SnapshotPage<ReadSnapshot.HeldLease> page =
          snapshot.listLeasesByHolder(call, TimeWindow.ALL, request).join();
      for (ReadSnapshot.HeldLease lease : page.items()) {
        releases.add(new Effect.ReleaseLease(lease.resource(), lease.start(), lease.end(), call));
      }
      request = page.nextPageToken().map(request::withToken).orElse(null);
    }
    return releases;
  }

  /** Releases the current leases of {@code call}, and returns whether that has committed. */
  private static boolean releaseLeases(FencelineClient client, String call) {
    List<Effect> releases = listReleases(client, call);
    if (releases.isEmpty()) {
      return true;
    }
    // A new name lets another run succeed after a rejection.
    DecisionId id = client.createDecisionId(HOME, "release-" + UUID.randomUUID());
    Outcome outcome = client.commit(id, List.of(Branch.of(releases.toArray(Effect[]::new)))).join();
    boolean isCommitted = outcome instanceof Outcome.Committed;
    releases.forEach(
        release ->
            System.out.println(
                (isCommitted ? "released: " : "release not confirmed: ") + release.resource()));
    return isCommitted;
  }

  /** A name is unique only within its home, but a call's leases can move to any terminal. */
  private static String formatHolder(DecisionId id) {
    return id.name() + "@" + id.home();
  }

  private static String formatSlot(Slot slot) {
    return slot.berth() + " from " + Instant.ofEpochSecond(slot.start());
  }
}
