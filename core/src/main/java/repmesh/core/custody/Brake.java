package repmesh.core.custody;

import java.util.function.BooleanSupplier;
import repmesh.core.log.Allowance;

/**
 * Slows this node's clients while it cannot keep up. The allowance admits far more than a node can
 * follow if every seat uses it, so only the seats themselves can relieve an overloaded mesh. A node
 * that is slow by itself still logs what a usual sensor posts.
 */
final class Brake {
  /** The allowance is this many times the rate that nodes are sized for. */
  private static final int TIMES_THE_USUAL_RATE = 9;

  private static final long SLACK_MILLIS = 1_000;

  private final BooleanSupplier isOverloaded;
  private long paidUntilMillis;

  Brake(BooleanSupplier isOverloaded) {
    this.isOverloaded = isOverloaded;
  }

  /** How long a request must wait. If not at all, it is taken as logged, however large it is. */
  long waitMillis(int entries, Allowance allowance, long uptimeMillis) {
    if (!isOverloaded.getAsBoolean()) {
      return 0;
    }
    long owedMillis = Math.max(0, paidUntilMillis - uptimeMillis);
    if (owedMillis > SLACK_MILLIS) {
      return owedMillis - SLACK_MILLIS;
    }
    long costMillis = (long) Math.ceil(entries * allowance.itemMillis() * TIMES_THE_USUAL_RATE);
    paidUntilMillis = uptimeMillis + owedMillis + costMillis;
    return 0;
  }
}
