package dev.fenceline.testkit.workload;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.effect.Effect;
import java.util.ArrayList;
import java.util.List;

/** Debits one account from every zone. Lower-ranked branches debit less. */
final class HotAccountGenerator extends Generator {
  private static final long AMPLE_CREDIT_LIMIT = -1_000_000_000_000_000L;
  private static final int MEAN_DEBIT = 1000;

  // An exhausted account gets 0.1 * 7,200 for each 0.9 * 1,000 that first choices request.
  private static final double CREDIT_SHARE = 0.1;
  private static final int CREDIT = 7200;

  private final String account;
  private final boolean isExhausted;

  HotAccountGenerator(Context context, String account, boolean isExhausted) {
    super(context);
    this.account = account;
    this.isExhausted = isExhausted;
  }

  @Override
  PlannedDecision generateDecision(String name) {
    Zone home = sampleHomeZone();
    boolean isCredit = isExhausted && random.nextDouble() < CREDIT_SHARE;
    long debit = random.nextInt(MEAN_DEBIT / 2, MEAN_DEBIT * 3 / 2);
    long minBalance = isExhausted ? 0 : AMPLE_CREDIT_LIMIT;
    List<Branch> branches = new ArrayList<>();
    for (int remaining = sampleBranchCount(); remaining > 0; remaining--) {
      Effect line = new Effect.PostLedgerLine(account, isCredit ? CREDIT : -debit, minBalance, "");
      branches.add(createBranchAround(line, home));
      debit -= debit / 8;
    }
    boolean isAbandoned = random.nextDouble() < PortGenerator.ABANDONED_SHARE;
    return createDecision(name, home, sampleThinkNanos(), isAbandoned, branches);
  }
}
