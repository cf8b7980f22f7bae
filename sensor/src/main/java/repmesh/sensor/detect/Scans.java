package repmesh.sensor.detect;

import repmesh.core.log.Category;
import repmesh.core.log.Prefix;
import repmesh.sensor.detect.Finding.Strength;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;

/** Finds prefixes that are refused at many ports or hosts. Forged packets can do all of that. */
final class Scans {
  private static final int TRIES = 20;

  /** A client that retries one dead service is no scanner. */
  private static final int TRIES_PER_TARGET = 2;

  /** Under the 0.8 at which a node blocks a watched prefix by itself. */
  private static final int CONFIDENCE = 70;

  private final Recent<Prefix, Tries> suspects = new Recent<>(100_000);

  /** Takes a flow that was refused or aborted. */
  Finding weigh(Prefix suspect, Flow flow) {
    Tries tries = suspects.use(suspect, () -> new Tries(TRIES));
    // Clients are refused every day, but hardly ever hang up on an open port.
    int weight = flow.fate() == Fate.ABORTED ? 2 : 1;
    for (int i = 0; i < weight; i++) {
      tries.add(target(flow), flow.atMillis(), weight * TRIES_PER_TARGET);
    }
    int count = tries.countAt(flow.atMillis());
    Strength strength = count >= TRIES ? Strength.ALARM : Strength.SPOOFABLE_TRACE;
    return Finding.attack(
        suspect, Category.SCAN, CONFIDENCE * count / TRIES, strength, flow.atMillis());
  }

  static int target(Flow flow) {
    return flow.destination().hashCode() + flow.port();
  }
}
