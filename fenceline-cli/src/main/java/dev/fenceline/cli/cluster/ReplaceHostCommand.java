package dev.fenceline.cli.cluster;

import dev.fenceline.admin.membership.KeyRotation;
import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.admin.receipt.ReceiptDownload;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.MemberPorts;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterFileReader;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.ReplacementSteps;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StatusRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "replace-host",
    sortOptions = false,
    description =
        "Move a dead host's members to a new host with new keys, write its bundle, and wait until"
            + " they are ready. Repeat it to continue after an interruption.")
final class ReplaceHostCommand implements Callable<Integer> {
  private static final int CONNECT_TIMEOUT_MS = 3_000;

  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Option(names = "--old", required = true, paramLabel = "HOST", description = "The dead host.")
  String oldHost;

  @Option(
      names = "--new",
      required = true,
      paramLabel = "HOST",
      description = "Its replacement, which may have the same name.")
  String newHost;

  @Option(
      names = "--site",
      paramLabel = "NAME",
      description = "The site of the new host. Default: that of the old one.")
  @Nullable String site;

  @Option(
      names = "--ignore-site-rule",
      description = "Use that site although a group then cannot lose it.")
  boolean ignoresSiteRule;

  @Option(
      names = "--discard-data",
      description =
          "Replace a compromised host, also if it still answers, and revoke its named tokens.")
  boolean discardsData;

  @Option(
      names = "--accept-receipt-gap",
      description =
          "Expire a key set although some of its receipts were pruned or lost before they were"
              + " saved. Certificates before the gap stop verifying.")
  boolean acceptsReceiptGap;

  @Option(
      names = "--keep-keys",
      description =
          "Change only the addresses, and wait for nothing, as for a group that needs a restore."
              + " The old host must stay off.")
  boolean keepsKeys;

  @Option(
      names = "--no-wait",
      description = "Exit once the changes are signed and the bundle is written.")
  boolean skipsWait;

  @Option(
      names = "--wait-seconds",
      paramLabel = "S",
      description = "Exit with 1 if the members are not ready by then. Default: no limit.")
  @Nullable Long waitSeconds;

  @Option(
      names = "--timeout-ms",
      paramLabel = "MS",
      description = "For each step before that wait. Default: ${DEFAULT-VALUE}.")
  long timeoutMs = 60_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.open();
    checkArguments(directory);
    HostReplacement replacement;
    // A rebuild can take hours, so the session's locks end before it.
    try (var session =
        new OperatorSession(directory, Principal.OPERATOR, getTimeout(), getTimeout())) {
      replacement = moveMembers(session);
      directory = session.getDirectory();
    }
    if (keepsKeys) {
      printLine(
          "%s still has valid keys. Once the groups commit, run `fenceline member rotate` for each of %s. `cluster health` fails until then."
              .formatted(oldHost, replacement.members()));
    } else {
      for (Principal replica : replacement.listReplicas()) {
        printLine(
            ReceiptDownload.saveReceipts(
                directory, Principal.OPERATOR, replica.group(), getTimeout()));
      }
    }
    if (!keepsKeys && !skipsWait) {
      waitUntilReady(directory, replacement);
    }
    replacement.deleteFrom(directory);
    return 0;
  }

  private void checkArguments(ClusterDirectory directory) {
    try {
      HostNames.checkHost(newHost);
      ClusterFileReader.checkHost(oldHost);
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(spec.commandLine(), exception.getMessage(), exception);
    }
    checkUsage(
        !(discardsData && keepsKeys),
        "--discard-data is for a compromised host, whose keys --keep-keys would leave valid");
    checkUsage(
        timeoutMs > 0 && (waitSeconds == null || waitSeconds >= 0),
        "--timeout-ms must be positive, and --wait-seconds at least 0");
    checkUsage(
        Files.isDirectory(ClusterDirectory.getBundleRoot(directory.getRoot())),
        directory.getRoot() + " is not the directory that `cluster init --hosts` wrote");
  }

  private HostReplacement moveMembers(OperatorSession session)
      throws IOException, InterruptedException {
    if (keepsKeys) {
      session.fetchAvailableChanges();
    } else {
      session.fetchChanges(true);
    }
    Optional<HostReplacement> unfinished =
        HostReplacement.findUnfinished(session.getDirectory(), oldHost);
    unfinished.ifPresent(replacement -> checkContinuation(session.getDirectory(), replacement));
    HostReplacement replacement =
        unfinished.orElseGet(() -> createReplacement(session.getConfig()));
    List<Principal> unmoved = replacement.listUnmovedMembers(session.getConfig());
    checkMembers(session, replacement, unfinished.isPresent() ? unmoved : replacement.members());
    if (discardsData) {
      StolenTokens.revokeTokens(session.getDirectory(), unmoved, this::printLine);
    }
    if (unfinished.isEmpty()) {
      replacement.retireBundles(session.getDirectory());
      replacement.saveTo(session.getDirectory());
    }
    for (Principal member : unmoved) {
      signMove(session, replacement, member);
    }
    // The pin needs a commit, and with 2 faulty members the quorum needs the new key.
    printLine(
        "Install the bundle now: copy %s/ to %s:/etc/fenceline/, and run deploy/install-host or `fenceline cluster start` there."
            .formatted(replacement.writeBundle(session.getDirectory()), replacement.newHost()));
    if (!keepsKeys) {
      for (Principal replica : replacement.listReplicas()) {
        signMissingPin(session, replica);
      }
      ClusterConfig config = session.getConfig();
      session.waitUntilApplied(group -> replacement.involvesGroup(config, group));
    }
    session.flushChanges();
    return replacement;
  }

  private void checkContinuation(ClusterDirectory directory, HostReplacement unfinished) {
    checkUsage(
        HostNames.isSameHost(unfinished.newHost(), newHost)
            && unfinished.keepsKeys() == keepsKeys
            && (site == null || site.equalsIgnoreCase(unfinished.site())),
        "an unfinished command is replacing %s by %s with other options. Repeat that command, or delete %s and replace each host that still has members"
            .formatted(oldHost, unfinished.newHost(), HostReplacement.getFile(directory, oldHost)));
    printLine("Continuing the replacement of %s by %s.".formatted(oldHost, newHost));
  }

  private HostReplacement createReplacement(ClusterConfig config) {
    List<Principal> members = HostReplacement.listMembers(config, oldHost);
    List<Principal> occupants = HostReplacement.listMembers(config, newHost);
    checkUsage(!members.isEmpty(), "no member has the host " + Names.quote(oldHost));
    checkUsage(
        occupants.isEmpty() || occupants.equals(members),
        newHost + " already has members: " + occupants);
    // The cluster file's own check compares ports only within one spelling.
    List<Integer> ports =
        members.stream()
            .map(config::getMember)
            .flatMap(member -> Stream.of(member.port(), member.metricsPort()))
            .filter(port -> port != 0)
            .toList();
    checkUsage(
        Set.copyOf(ports).size() == ports.size(),
        "two of " + members + " have the same port; change one with `member edit`");
    String newSite =
        site == null ? config.getMember(members.getFirst()).site() : Sites.parseSite(config, site);
    if (!ignoresSiteRule) {
      members.forEach(member -> Sites.checkMove(config, member, newSite));
    }
    return new HostReplacement(
        oldHost, newHost, newSite, keepsKeys, config.getGeneration(), members);
  }

  /** Checks all of {@code members} first, so that a refusal leaves the host unchanged. */
  private void checkMembers(
      OperatorSession session, HostReplacement replacement, List<Principal> members)
      throws IOException, InterruptedException {
    boolean hasReceiptGap = false;
    for (Principal member : members) {
      if (keepsKeys) {
        session.getDirectory().loadKeyring(member);
      }
      if (member.role() == Principal.Role.REPLICA) {
        hasReceiptGap |= checkReplica(session, replacement, member);
      } else {
        checkStopped(member, isClientRunning(session, member));
      }
    }
    checkUsage(
        hasReceiptGap == acceptsReceiptGap || members.size() < replacement.members().size(),
        "every receipt that this replacement needs is saved; repeat it without"
            + " --accept-receipt-gap");
  }

  /** A planner has no port, and a gateway may listen on loopback, so the replicas are asked too. */
  private static boolean isClientRunning(OperatorSession session, Principal member) {
    ClusterConfig config = session.getConfig();
    if (config.listLedgerShards().contains(member)
        && MemberPorts.isListening(config.getMember(member), CONNECT_TIMEOUT_MS)) {
      return true;
    }
    var request = StatusRequest.newBuilder().setIncludePeerVersions(true).build();
    List<CompletableFuture<Map<Integer, ReplicaStatus>>> groups =
        IntStream.range(0, config.groupCount())
            .mapToObj(group -> session.readStatuses(group, request))
            .toList();
    return groups.stream()
        .map(CompletableFuture::join)
        .anyMatch(
            statuses ->
                statuses.values().stream()
                        .filter(status -> RebuildMonitor.reportsConnection(status, member))
                        .count()
                    >= Quorums.WEAK_QUORUM);
  }

  /**
   * Returns whether the new key of {@code replica} expires a key set with a gap in its receipts.
   */
  private boolean checkReplica(
      OperatorSession session, HostReplacement replacement, Principal replica)
      throws IOException, InterruptedException {
    Map<Integer, ReplicaStatus> statuses = session.readStatuses(replica.group()).join();
    ReplacementSteps.checkHistories(replica, statuses);
    checkStopped(replica, statuses.containsKey(replica.index()));
    if (keepsKeys) {
      return false;
    }
    checkUsage(
        replacement.listReplicas().stream()
                .filter(other -> other.isReplicaOf(replica.group()))
                .count()
            == 1,
        "%s has several replicas of group=%d; move each with `member rotate --host`"
            .formatted(oldHost, replica.group()));
    if (statuses.size() < Quorums.QUORUM) {
      throw new ConfigException(
          "only %d replicas of group=%d answer, and a new key needs %d. Start the others. If they are lost too, pass --keep-keys and restore the group"
              .formatted(statuses.size(), replica.group(), Quorums.QUORUM));
    }
    session.ignoreReplica(replica);
    KeyRotation.checkNotForked(session, replica.group());
    // An interrupted command may have moved the replica to a host that has died in turn.
    signMissingPin(session, replica);
    createRotation(
        session,
        replacement,
        replica,
        new MemberSecrets(replica, session.getDirectory().loadAuthority()));
    return KeyRotation.saveExpiringReceipts(
        session.getDirectory(), replica, getTimeout(), acceptsReceiptGap);
  }

  private void checkStopped(Principal member, boolean isRunning) {
    if (isRunning && !discardsData) {
      throw new ConfigException(
          "%s is running on %s. Stop it, copy its data directory to the new host, and run this command again. If the host is compromised, pass --discard-data, without --keep-keys"
              .formatted(member, oldHost));
    }
  }

  private void signMove(OperatorSession session, HostReplacement replacement, Principal member)
      throws IOException {
    ClusterConfig config = session.getConfig();
    ClusterConfig.Member entry = replacement.createEntry(config, member);
    if (keepsKeys) {
      KeptKeys.addKey(session.getDirectory(), member);
      session.publishChange(MembershipChanges.createMemberChange(config, member, entry), null);
    } else {
      session.ignoreReplica(member);
      MemberSecrets secrets = new MemberSecrets(member, session.getDirectory().loadAuthority());
      session.publishChange(createRotation(session, replacement, member, secrets), secrets);
    }
    printLine(
        "Generation %d: moved %s to %s%s%s."
            .formatted(
                session.getConfig().getGeneration(),
                member,
                entry.host(),
                entry.site().equals(Sites.UNKNOWN) ? "" : " in site " + entry.site(),
                keepsKeys ? "" : ", with new keys"));
  }

  private static MembershipChange.Builder createRotation(
      OperatorSession session, HostReplacement replacement, Principal member, MemberSecrets secrets)
      throws IOException {
    return KeyRotation.createChange(
        session,
        member,
        replacement.createEntry(session.getConfig(), member).withPublicKey(secrets.getPublicKey()));
  }

  private static void signMissingPin(OperatorSession session, Principal replica)
      throws IOException, InterruptedException {
    if (KeyRotation.lacksPin(session.getConfig(), replica)) {
      session.ignoreReplica(replica);
      KeyRotation.pinReceipt(session, replica);
    }
  }

  private void waitUntilReady(ClusterDirectory directory, HostReplacement replacement)
      throws IOException, InterruptedException {
    for (Principal member : replacement.members()) {
      if (directory.getConfig().getMember(member).port() == 0) {
        printLine(
            "%s has no process of its own: start your program with the new bundle."
                .formatted(member));
      } else if (!RebuildMonitor.canObserve(directory.getConfig(), member)) {
        printLine(
            "Not waiting for %s, whose start no replica of release 0.2.0 reports: check it on its host."
                .formatted(member));
      }
    }
    try (var monitor = new RebuildMonitor(directory, replacement)) {
      monitor.waitUntilReady(
          spec.commandLine().getOut(),
          waitSeconds == null ? null : Duration.ofSeconds(waitSeconds));
    }
    printLine("%s has replaced %s.".formatted(newHost, oldHost));
  }

  private Duration getTimeout() {
    return Duration.ofMillis(timeoutMs);
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(line);
  }

  private void checkUsage(boolean isValid, String problem) {
    if (!isValid) {
      throw new ParameterException(spec.commandLine(), problem);
    }
  }
}
