package dev.fenceline.cli.bench;

import static java.util.Objects.requireNonNullElse;

import dev.fenceline.protocol.Names;
import dev.fenceline.testkit.workload.PortMix;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that vary the port mix. */
final class MixOptions {
  @Option(
      names = "--multi-group-share",
      paramLabel = "SHARE",
      description = "The share of branches, and so of winners, that use several groups: 0 to 1.")
  @Nullable Double multiGroupShare;

  @Option(
      names = "--branch-groups",
      paramLabel = "MIN:MAX",
      description = "The groups of a multi-group branch. Default: 2:3.")
  @Nullable String branchGroups;

  @Option(
      names = "--multi-terminal-share",
      paramLabel = "SHARE",
      description = "The share of decisions that use several terminals. Default: 0.02.")
  @Nullable Double multiTerminalShare;

  @Option(
      names = "--branch-terminals",
      paramLabel = "N",
      description = "The terminals of a multi-terminal branch. Default: 2.")
  @Nullable Integer branchTerminalCount;

  @Option(
      names = "--resources",
      paramLabel = "N",
      description = "Resources in the whole cluster, up to 2000000. Default: 1664 a terminal.")
  @Nullable Integer resourceCount;

  @Option(
      names = "--revision-share",
      paramLabel = "SHARE",
      description = "The share of decisions that revise an earlier one: 0 to 0.5. Default: 0.3.")
  double revisionShare = PortMix.DEFAULTS.revisionShare();

  @Option(
      names = "--revision-delay-ms",
      paramLabel = "MS",
      description = "The least time from a choice to the launch of its revision. Default: 500.")
  double revisionDelayMillis = PortMix.DEFAULTS.revisionDelayMillis();

  @Option(
      names = "--terminal-skew",
      paramLabel = "EXPONENT",
      description = "Divide the load among the terminals by a Zipf distribution. Default: 0.")
  double terminalSkew;

  @Option(
      names = "--burst-terminals",
      paramLabel = "N",
      description = "Apply --burst only to the load of the first N terminals.")
  int burstTerminalCount;

  /** Throws {@link IllegalArgumentException} if a value is out of range. */
  PortMix createMix() {
    boolean hasSpan =
        Stream.of(multiGroupShare, branchGroups, multiTerminalShare, branchTerminalCount)
            .anyMatch(Objects::nonNull);
    return new PortMix(
        hasSpan ? createSpan() : null,
        resourceCount,
        revisionShare,
        revisionDelayMillis,
        terminalSkew,
        burstTerminalCount);
  }

  private PortMix.Span createSpan() {
    PortMix.Span defaults = PortMix.Span.DEFAULTS;
    String groupRange =
        requireNonNullElse(branchGroups, defaults.minGroupCount() + ":" + defaults.maxGroupCount());
    if (groupRange.contains(".")) {
      throw new IllegalArgumentException(
          "--branch-groups needs integers; found " + Names.quote(groupRange));
    }
    double[] groupCounts = WorkloadOptions.parseNumbers("--branch-groups", groupRange, 2);
    double groupShare =
        requireNonNullElse(
            multiGroupShare,
            Math.clamp(requireNonNullElse(multiTerminalShare, 0.0), defaults.multiGroupShare(), 1));
    return new PortMix.Span(
        groupShare,
        (int) groupCounts[0],
        (int) groupCounts[1],
        requireNonNullElse(multiTerminalShare, Math.min(groupShare, defaults.multiTerminalShare())),
        requireNonNullElse(branchTerminalCount, defaults.terminalCount()));
  }
}
