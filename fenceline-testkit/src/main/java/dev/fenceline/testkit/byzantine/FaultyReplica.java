package dev.fenceline.testkit.byzantine;

import dev.fenceline.consensus.WriteAheadLog;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.server.replica.Replica;
import dev.fenceline.server.replica.ReplicaObserver;
import dev.fenceline.server.storage.MemoryStateStore;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.testkit.simulation.world.SimulatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An unmodified replica behind Byzantine behaviors. It has the replica's key and needs only an
 * {@link Environment}, so it runs in the simulator and in a real process.
 */
public final class FaultyReplica implements Endpoint {
  private static final long TWIN_SYNC_NANOS = 300_000;

  private final Environment environment;
  private final FaultyBehavior behavior;
  private final MessageArchive archive;
  private final List<Interceptor> interceptors = new ArrayList<>();
  private final RelayTerminator relayTerminator;
  private final Replica primary;
  private final @Nullable Replica twin;

  /**
   * A twin keeps its log and state in memory, so each process starts it without any votes.
   *
   * @param archive may be shared with the group's other faulty replicas and with earlier processes
   */
  public FaultyReplica(
      Environment environment,
      WriteAheadLog log,
      StateStore store,
      ReplicaObserver observer,
      FaultyBehavior behavior,
      MessageArchive archive) {
    this.environment = environment;
    this.behavior = behavior;
    this.archive = archive;
    relayTerminator =
        new RelayTerminator(
            environment.keyring().getPrincipal().index(),
            (connection, frame) ->
                interceptors.forEach(interceptor -> interceptor.onFrame(connection, frame)));
    boolean hasTwin = behavior.behaviors().contains(Behavior.TWINS);
    PeerSubset twinPeers = new PeerSubset(environment);
    PeerSubset sharedPeers = new PeerSubset(environment);
    primary =
        createReplica(
            log,
            store,
            observer,
            hasTwin ? createRouter(0, twinPeers, sharedPeers) : new ByzantineBehavior() {});
    if (hasTwin) {
      SimulatedLog twinLog = new SimulatedLog(() -> TWIN_SYNC_NANOS);
      twinLog.open(environment.scheduler(), () -> {});
      StateStore twinStore = new MemoryStateStore(environment.scheduler(), environment.random());
      twin = createReplica(twinLog, twinStore, observer, createRouter(1, twinPeers, sharedPeers));
    } else {
      twin = null;
    }
  }

  /** Returns the copy that uses the given log and store. */
  public Replica getPrimary() {
    return primary;
  }

  /** See {@link Replica#setRestartEpoch}. */
  public void setRestartEpoch(long restartEpoch) {
    primary.setRestartEpoch(restartEpoch);
    if (twin != null) {
      twin.setRestartEpoch(restartEpoch);
    }
  }

  public void start() {
    primary.start();
    if (twin != null) {
      twin.start();
    }
  }

  private ByzantineBehavior createRouter(int side, PeerSubset twinPeers, PeerSubset sharedPeers) {
    int group = environment.keyring().getPrincipal().group();
    Predicate<Principal> isOnSide =
        behavior.colluders().isEmpty()
            ? peer -> sharedPeers.containsPeer(peer) || twinPeers.containsPeer(peer) == (side == 1)
            : peer -> peer.index() % 2 == side;
    return new TwinRouter(
        side,
        isOnSide,
        peer -> peer.isReplicaOf(group) && behavior.colluders().contains(peer.index()));
  }

  private Replica createReplica(
      WriteAheadLog log, StateStore store, ReplicaObserver observer, ByzantineBehavior router) {
    List<ByzantineBehavior> behaviors =
        new ArrayList<>(
            List.of(router, archive.createRecorder(environment.keyring().getPrincipal())));
    behavior.behaviors().stream().sorted().map(this::createBehavior).forEach(behaviors::add);
    Interceptor interceptor = new Interceptor(environment.withKeyring(createKeyring()), behaviors);
    interceptors.add(interceptor);
    return interceptor.createNode(intercepted -> new Replica(intercepted, log, store, observer));
  }

  private Keyring createKeyring() {
    boolean isInvalidSigner = behavior.behaviors().contains(Behavior.INVALID_SIGNATURES);
    return isInvalidSigner || behavior.behaviors().contains(Behavior.ACCEPT_INVALID_SIGNATURES)
        ? new InvalidSignatureKeyring(environment.keyring(), isInvalidSigner)
        : environment.keyring();
  }

  private ByzantineBehavior createBehavior(Behavior kind) {
    return switch (kind) {
      case EQUIVOCATE -> new Equivocation(environment);
      case CLAIM_EFFECTS -> new SpeculationBehaviors.ClaimEffects(environment);
      case HIDE_EFFECTS -> new SpeculationBehaviors.HideEffects(environment);
      case HIDE_CERTIFICATES -> new LeaderChangeBehaviors.HideCertificates(environment);
      case FORGE_CERTIFICATES -> new LeaderChangeBehaviors.ForgeCertificates(environment);
      case FALSE_REPLIES -> new ReadBehaviors.FalseCertificates(environment);
      case FALSE_HINTS -> new SpeculationBehaviors.FalseHints(environment);
      case STALE_READS -> new ReadBehaviors.StaleReads();
      case FALSE_SNAPSHOTS -> new LeaderChangeBehaviors.FalseSnapshots(environment);
      case OMIT_RESULTS -> new ReadBehaviors.OmitResults(environment);
      case PICK_WINNER -> new LeaderBehaviors.PickWinner(environment);
      case CENSOR -> new LeaderBehaviors.Censorship();
      case REFUSE_CLIENTS -> new LeaderBehaviors.FalseOverload();
      case SLOW ->
          new LeaderBehaviors.Slowness(
              environment.scheduler(), getSettingNanos(Setting.LEADER_TIMEOUT_MS) / 3);
      case DELAY_BLOCKS ->
          new LeaderBehaviors.Slowness(
              environment.scheduler(), getSettingNanos(Setting.SLOW_LEADER_MARGIN_MS) * 2 / 5);
      case TAMPER_RELAYED -> new RelayBehaviors.Tampering(environment);
      case DELAY_RELAYED -> new RelayBehaviors.Delay(environment.scheduler());
      case FORGE_RELAYED -> new RelayBehaviors.Impersonation();
      case WITHHOLD_FORWARDED -> new ForwardingBehaviors.Withholding();
      case TAMPER_FORWARDED -> new ForwardingBehaviors.Tampering(environment);
      case SILENT -> new DeliveryBehaviors.Silence();
      case SELECTIVE -> new DeliveryBehaviors.SelectiveSilence(environment);
      case FLOOD -> new Flood(environment, behavior.floodVotesPerSecond());
      case REPLAY -> new DeliveryBehaviors.Replay(environment);
      case OLD_CERTIFICATES -> new ArchiveBehaviors.OldCertificates(environment, archive);
      case OLD_SUSPECTS -> new ArchiveBehaviors.OldSuspects(environment, archive);
      case STEER_LEADER -> new LeaderSteering(environment);
      case OLD_REPORTS -> new ArchiveBehaviors.OldReports(environment, archive);
      case UNSOLICITED_CATCH_UP -> new UnsolicitedCatchUp(environment, archive);
      case CORRUPT -> new DeliveryBehaviors.Corruption(environment);
      case PARTIAL_MACS -> new PartialMacs(environment.random());
      case FALSE_SEALS -> new SealingBehaviors.FalseSeals(environment.random());
      case FALSE_KEYS -> new SealingBehaviors.FalseKeys(environment);
      case TWINS,
          ACCEPT_INVALID_SIGNATURES,
          INVALID_SIGNATURES,
          DELAY_REQUESTS,
          DELAY_DIRECT_REQUESTS ->
          new ByzantineBehavior() {};
    };
  }

  @Override
  public void onConnected(Connection connection) {
    interceptors.forEach(interceptor -> interceptor.onConnected(connection));
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    long delayNanos = frame.hasSubmit() ? getSubmitDelayNanos(frame.getSubmit()) : 0;
    if (delayNanos > 0) {
      environment
          .scheduler()
          .schedule(delayNanos, () -> relayTerminator.onFrame(connection, frame));
    } else {
      relayTerminator.onFrame(connection, frame);
    }
  }

  private long getSubmitDelayNanos(Submit submit) {
    long timeoutNanos = getSettingNanos(Setting.LEADER_TIMEOUT_MS);
    if (behavior.behaviors().contains(Behavior.DELAY_REQUESTS)) {
      return timeoutNanos * 4 / 5;
    }
    boolean isDelayed =
        behavior.behaviors().contains(Behavior.DELAY_DIRECT_REQUESTS)
            && submit.getForwardedAtSequence() == 0;
    return isDelayed ? timeoutNanos / 3 : 0;
  }

  private long getSettingNanos(Setting setting) {
    return environment.config().getSetting(setting) * 1_000_000;
  }

  @Override
  public void onDisconnected(Connection connection) {
    relayTerminator.onDisconnected(connection);
    interceptors.forEach(interceptor -> interceptor.onDisconnected(connection));
  }
}
