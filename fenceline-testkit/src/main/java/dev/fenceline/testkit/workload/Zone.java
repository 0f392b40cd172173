package dev.fenceline.testkit.workload;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.effect.Effect;
import java.util.Arrays;
import java.util.SplittableRandom;

/** The resource names of one zone, and the effects on them that cannot conflict. */
final class Zone {
  static final int COUNT_PER_TERMINAL = 8;
  static final int DEFAULT_RESOURCE_COUNT = 208;

  /** The popularity of a zone's berths, accounts and cranes, which are in the ratio 8:4:1. */
  record Distributions(Zipf berths, Zipf accounts, Zipf cranes) {
    static Distributions createForResources(int resourceCount) {
      int craneCount = Math.max(1, resourceCount / 13);
      int accountCount = Math.max(1, resourceCount * 4 / 13);
      int berthCount = Math.max(1, resourceCount - accountCount - craneCount);
      return new Distributions(new Zipf(berthCount), new Zipf(accountCount), new Zipf(craneCount));
    }
  }

  private static final String[] MEMOS = {"berth fee", "crane hire", "storage", "rebate"};
  private static final String[] COMMANDS = createNames("move bay=", 32);

  /** Far below the random walk of any balance, so that earlier runs change no outcome. */
  private static final long CREDIT_LIMIT = -9_000_000_000_000L;

  /** Numbered names. Only the popular ones are kept: a million strings lengthen collections. */
  private static final class NameSeries {
    private static final int MAX_CACHED_COUNT = 256;

    private final String prefix;
    private final String[] cachedNames;

    NameSeries(String prefix, int count) {
      this.prefix = prefix;
      cachedNames = createNames(prefix, Math.min(count, MAX_CACHED_COUNT));
    }

    String getName(int index) {
      return index < cachedNames.length ? cachedNames[index] : prefix + (index + 1);
    }
  }

  final int terminalIndex;
  final int index;
  final String name;
  final int group;
  final Distributions distributions;
  private final NameSeries berths;
  private final NameSeries accounts;
  private final NameSeries cranes;

  Zone(
      ClusterConfig config,
      String terminal,
      int terminalIndex,
      int index,
      Distributions distributions) {
    this.distributions = distributions;
    this.terminalIndex = terminalIndex;
    this.index = index;
    name = terminal + "/quay-" + (index + 1);
    group = config.getGroup(name);
    berths = new NameSeries(name + "/berth-", distributions.berths().getSize());
    accounts = new NameSeries(name + "/carrier-", distributions.accounts().getSize());
    cranes = new NameSeries(name + "/crane-", distributions.cranes().getSize());
  }

  String getBerthName(int berthIndex) {
    return berths.getName(berthIndex);
  }

  int sampleBerthIndex(SplittableRandom random) {
    return distributions.berths().sampleIndex(random);
  }

  /** Returns a ledger line or a command, in the ratio 35 to 5. Each debit has a minimum balance. */
  Effect createNonLeaseEffect(SplittableRandom random) {
    if (random.nextInt(8) == 0) {
      return new Effect.ExternalCommand(
          cranes.getName(distributions.cranes().sampleIndex(random)),
          COMMANDS[random.nextInt(COMMANDS.length)]);
    }
    long amount = random.nextInt(-250_000, 250_001);
    return new Effect.PostLedgerLine(
        accounts.getName(distributions.accounts().sampleIndex(random)),
        amount,
        amount < 0 ? CREDIT_LIMIT : Effect.PostLedgerLine.NO_MINIMUM,
        MEMOS[random.nextInt(MEMOS.length)]);
  }

  private static String[] createNames(String prefix, int count) {
    String[] names = new String[count];
    Arrays.setAll(names, index -> prefix + (index + 1));
    return names;
  }
}
