package dev.fenceline.engine.group;

import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.wire.CommandScope;
import dev.fenceline.protocol.wire.ConsumerJoin;
import dev.fenceline.protocol.wire.ExecutorInstance;
import dev.fenceline.protocol.wire.FailoverRow;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverStateOrBuilder;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.MemberChange;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The consumers of a group that are no ledger shards, and the blocks whose commands they may have
 * run. Each is an <i>instance</i> of a shared consumer, or else a <i>subscriber</i>, which may run
 * commands without claims, and may start an executor later.
 */
final class Applications {
  private final GroupState group;
  private final Map<Integer, ConsumerJoin> joins = new TreeMap<>();
  private final Map<Integer, ExecutorInstance> instances = new TreeMap<>();
  private long formerSubscriberSequence;

  Applications(GroupState group, FailoverRow stored) {
    this.group = group;
    stored.getJoinsList().forEach(join -> joins.put(join.getConsumer(), join));
    stored.getInstancesList().forEach(instance -> instances.put(instance.getConsumer(), instance));
    formerSubscriberSequence = stored.getSubscriberSequence();
  }

  void captureState(FailoverRow.Builder row) {
    row.addAllJoins(joins.values())
        .addAllInstances(instances.values())
        .setSubscriberSequence(formerSubscriberSequence);
  }

  boolean containsConsumer(int consumer) {
    return listConsumers().contains(consumer);
  }

  boolean hasEverExisted() {
    GroupConfig config = group.groupConfig;
    return config == null ? !listConsumers().isEmpty() : config.getHasHadApplication();
  }

  /** Records that {@code consumer} joins, and gets the commands after {@code precedingSequence}. */
  void recordJoin(int consumer, long precedingSequence) {
    joins.put(
        consumer,
        ConsumerJoin.newBuilder()
            .setConsumer(consumer)
            .setPrecedingSequence(precedingSequence)
            .build());
  }

  /** Must precede the change that deletes the acknowledgement of {@code consumer}. */
  void recordRemoval(int consumer) {
    if (group.rules.replicatesConsumerRoles()) {
      endSubscription(consumer);
    }
    joins.remove(consumer);
    instances.remove(consumer);
  }

  void recordInstance(int consumer, FailoverUpdate update) {
    endSubscription(consumer);
    ExecutorInstance.Builder instance =
        instances.getOrDefault(consumer, ExecutorInstance.getDefaultInstance()).toBuilder()
            .setConsumer(consumer)
            .setSharedConsumer(update.getSharedConsumer())
            .setScope(update.getScope());
    if (update.getScope() == CommandScope.SCOPE_FILTERED
        && !instance.getFilteredConsumersList().contains(update.getSharedConsumer())) {
      instance.addFilteredConsumers(update.getSharedConsumer());
    }
    instances.put(consumer, instance.build());
  }

  /** No later first start runs a command that {@code state} may have claimed without a name. */
  void recordUnnamedClaims(FailoverState state) {
    long cursor =
        state.getScope() == CommandScope.SCOPE_UNDECLARED
            ? state.getClaimedCursor()
            : state.getUnnamedCursor();
    formerSubscriberSequence =
        Math.max(formerSubscriberSequence, CommandCursors.getSequence(cursor));
  }

  boolean hasDeclared(int consumer) {
    return instances.containsKey(consumer);
  }

  /** Only a removal from the group abandons a state. A restart with other options does not. */
  boolean isAbandoned(FailoverStateOrBuilder state) {
    return instances.values().stream()
        .noneMatch(
            instance ->
                state.getScope() == CommandScope.SCOPE_ALL
                    || instance.getFilteredConsumersList().contains(state.getSharedConsumer()));
  }

  List<Integer> listInstances(FailoverStateOrBuilder state) {
    return streamInstances(state.getScope())
        .filter(
            instance ->
                state.getScope() == CommandScope.SCOPE_ALL
                    || instance.getSharedConsumer() == state.getSharedConsumer())
        .map(ExecutorInstance::getConsumer)
        .toList();
  }

  /**
   * Returns an instance with the scope of {@code state}, if possible the active one. While that one
   * raises the revision, the others' changes of scope are not recorded.
   */
  Optional<Integer> findInstanceBesides(FailoverStateOrBuilder state, int excludedConsumer) {
    return streamInstances(state.getScope())
        .map(ExecutorInstance::getConsumer)
        .filter(consumer -> consumer != excludedConsumer)
        .min(Comparator.comparing(consumer -> consumer != state.getActiveConsumer()));
  }

  List<Integer> listSharedConsumers() {
    return instances.values().stream().map(ExecutorInstance::getSharedConsumer).distinct().toList();
  }

  /** Returns the last block before {@code consumer} joined the group, or 0 without a record. */
  long getJoinSequence(int consumer) {
    return joins.getOrDefault(consumer, ConsumerJoin.getDefaultInstance()).getPrecedingSequence();
  }

  /**
   * Returns the block after which the commands of {@code consumer} begin. Another consumer may have
   * run those from before it joined the group.
   */
  long findStartSequence(int consumer) {
    long sequence = getPassedSequence(consumer);
    // Pruning waits for a member, so this one has joined at an unrecorded block, or not yet.
    if (sequence < group.retention.getPrunedSequence()) {
      return group.sequence - 1;
    }
    return group.rules.replicatesConsumerRoles()
        ? Math.max(sequence, findSubscriberSequence())
        : sequence;
  }

  /** Returns the last block whose commands a program may have run without a claim. */
  long findSubscriberSequence() {
    return listSubscribers().stream()
        .mapToLong(group.retention::getAcknowledgedSequence)
        .reduce(formerSubscriberSequence, Math::max);
  }

  /**
   * Rules version 4 has deleted the acknowledgements of the applications that left. Call it at the
   * switch: if there may be one, it counts as having acknowledged every block.
   */
  void recordEarlierRemovals() {
    if (group.authorizer.getAppliedLog().listChangesAfter(0).stream()
        .map(MembershipLog::parseChange)
        .anyMatch(change -> change.hasMember() && mayRemoveApplication(change.getMember()))) {
      formerSubscriberSequence = group.sequence - 1;
    }
  }

  private boolean mayRemoveApplication(MemberChange change) {
    return Principal.decode(change.getPrincipal()).role() == Principal.Role.CONSUMER
        && !change.getHoldsUndeliveredBlocks()
        && change.getEntry().getPort() == 0
        && !change.getEntry().getGroupsList().contains(group.group);
  }

  /** Returns the last block that every subscriber has passed, or {@code Long.MAX_VALUE}. */
  long findPassedSequence() {
    return listSubscribers().stream()
        .mapToLong(this::getPassedSequence)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private Stream<ExecutorInstance> streamInstances(CommandScope scope) {
    return instances.values().stream().filter(instance -> instance.getScope() == scope);
  }

  private void endSubscription(int consumer) {
    if (!instances.containsKey(consumer) && containsConsumer(consumer)) {
      formerSubscriberSequence =
          Math.max(formerSubscriberSequence, group.retention.getAcknowledgedSequence(consumer));
    }
  }

  private long getPassedSequence(int consumer) {
    return Math.max(group.retention.getAcknowledgedSequence(consumer), getJoinSequence(consumer));
  }

  private List<Integer> listSubscribers() {
    return listConsumers().stream().filter(consumer -> !instances.containsKey(consumer)).toList();
  }

  private List<Integer> listConsumers() {
    return group.authorizer.listApplications();
  }
}
