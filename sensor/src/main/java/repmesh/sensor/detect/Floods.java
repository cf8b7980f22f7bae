package repmesh.sensor.detect;

import org.jspecify.annotations.Nullable;
import repmesh.core.log.Category;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;
import repmesh.sensor.detect.Finding.Strength;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;

/** Finds prefixes that pour tries or packets on one target, and take no answer. */
final class Floods {
  private static final int FLOWS = 250;
  private static final long WINDOW_MILLIS = 30_000;
  private static final long PACKETS = 10_000;
  private static final long UNANSWERED_PER_SECOND = 1_000;

  /** A log of one direction shows a busy tunnel just as it shows a flood. */
  private static final long ONE_WAY_PER_SECOND = 20_000;

  /** Of all attacks, a flood most often has a forged source. */
  private static final int CONFIDENCE = 60;

  private record Pair(Prefix suspect, int target) implements Salted {
    @Override
    public long hash(Salt salt) {
      return salt.mix(suspect.hash(salt), target);
    }
  }

  private static final class Count {
    long sinceMillis;
    int flows;
  }

  private final Recent<Pair, Count> counts = new Recent<>(60_000);

  /** Takes a flow that was refused, aborted or one way. */
  @Nullable Finding weigh(Prefix suspect, Flow flow) {
    boolean isFlood =
        flow.fate() == Fate.ONE_WAY
            ? isFasterThan(flow, ONE_WAY_PER_SECOND)
            : isFasterThan(flow, UNANSWERED_PER_SECOND) || count(suspect, flow) >= FLOWS;
    return isFlood
        ? Finding.attack(suspect, Category.DDOS, CONFIDENCE, Strength.ALARM, flow.atMillis())
        : null;
  }

  private static boolean isFasterThan(Flow flow, long packetsPerSecond) {
    return flow.packets() >= PACKETS
        && flow.packets() >= packetsPerSecond * (flow.durationMillis() / 1000.0);
  }

  private int count(Prefix suspect, Flow flow) {
    Count count = counts.use(new Pair(suspect, Scans.target(flow)), Count::new);
    if (Math.abs(flow.atMillis() - count.sinceMillis) > WINDOW_MILLIS) {
      count.sinceMillis = flow.atMillis();
      count.flows = 0;
    }
    return ++count.flows;
  }
}
