package dev.fenceline.testkit.workload;

import dev.fenceline.protocol.effect.Effect;
import java.util.Arrays;
import java.util.SplittableRandom;

/** The precomputed resource names of one zone, and the effects on them that cannot conflict. */
final class Zone {
  static final int COUNT_PER_TERMINAL = 8;
  static final Zipf BERTHS = new Zipf(128);

  private static final Zipf ACCOUNTS = new Zipf(64);
  private static final Zipf CRANES = new Zipf(16);
  private static final String[] MEMOS = {"berth fee", "crane hire", "storage", "rebate"};
  private static final String[] COMMANDS = createNames("move bay=", 32);

  /** Far below the random walk of any balance, so that earlier runs change no outcome. */
  private static final long CREDIT_LIMIT = -9_000_000_000_000L;

  final int terminalIndex;
  final int index;
  final String name;
  final String[] berths;
  private final String[] accounts;
  private final String[] cranes;

  Zone(String terminal, int terminalIndex, int index) {
    this.terminalIndex = terminalIndex;
    this.index = index;
    name = terminal + "/quay-" + (index + 1);
    berths = createNames(name + "/berth-", BERTHS.getSize());
    accounts = createNames(name + "/carrier-", ACCOUNTS.getSize());
    cranes = createNames(name + "/crane-", CRANES.getSize());
  }

  /** Returns a ledger line or a command, in the ratio 35 to 5. Each debit has a minimum balance. */
  Effect createNonLeaseEffect(SplittableRandom random) {
    if (random.nextInt(8) == 0) {
      return new Effect.ExternalCommand(
          cranes[CRANES.sampleIndex(random)], COMMANDS[random.nextInt(COMMANDS.length)]);
    }
    long amount = random.nextInt(-250_000, 250_001);
    return new Effect.PostLedgerLine(
        accounts[ACCOUNTS.sampleIndex(random)],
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
