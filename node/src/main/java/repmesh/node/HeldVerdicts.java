package repmesh.node;

import java.time.Duration;
import java.util.stream.LongStream;
import repmesh.core.decision.state.Block;
import repmesh.core.host.Timing;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.node.seam.Core;

/**
 * The verdicts that held blocks rest on. Age alone does not archive them, since they are the proof.
 */
final class HeldVerdicts {
  private HeldVerdicts() {}

  /**
   * That age, or the age of the oldest such verdict if it is greater. Call it on the core's thread.
   */
  static Duration orOlder(Duration age, Core core, Rules rules) {
    long nowMillis = core.meshMillis();
    // A node that is not fresh may lack a block that is about to end.
    LongStream ends =
        core.condition() == Condition.FRESH
            ? core.blocksAllowedOrNot().stream().mapToLong(Block::untilMillis)
            : LongStream.of(nowMillis);
    return orOlder(age, ends.map(until -> until - nowMillis), rules);
  }

  static Duration orOlder(Duration age, LongStream leftMillis, Rules rules) {
    long lastsMillis = rules.lifeMillis() + rules.holdMillis() + Timing.PROMISE_MILLIS;
    return Duration.ofMillis(
        leftMillis.map(left -> lastsMillis - left).reduce(age.toMillis(), Math::max));
  }
}
