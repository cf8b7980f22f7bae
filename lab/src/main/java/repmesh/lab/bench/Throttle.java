package repmesh.lab.bench;

import java.io.IOException;
import java.util.List;
import repmesh.lab.bench.drive.Meter;
import repmesh.lab.bench.drive.RunClock;
import repmesh.lab.bench.judge.Report;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.CpuLimit;
import repmesh.lab.cluster.CpuPin;
import repmesh.lab.cluster.Member;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A stretch of the timed seconds in which the rig's node gets only a share of a core. It is no
 * outage: the node owes every block and lift within 10 s, as at any other time.
 */
public record Throttle(int atSeconds, int seconds, double cores) {
  /** How long after the trace the node may still take to recover. */
  private static final long GRACE_MILLIS = 30_000;

  /** A limit is enforced in steps, so a node may always be ahead by the share of so much time. */
  private static final long SLACK_MILLIS = 500;

  public Throttle {
    if (seconds <= 0 || !(cores > 0)) {
      throw new IllegalArgumentException("--throttle-for and --throttle-to must be above 0");
    }
  }

  /**
   * @param cores what the node really used
   * @param recoveredSeconds from the end of the stretch, and infinite if it never recovered
   */
  record Outcome(long fromMillis, long untilMillis, double cores, double recoveredSeconds) {
    /** Adds to {@code problems} if the node did not recover. */
    ObjectNode figures(Report report, List<String> problems) {
      ObjectNode json = report.delaysBetween(fromMillis, untilMillis);
      json.set("after", report.delaysBetween(untilMillis, Long.MAX_VALUE));
      Report.put(json, "cores", cores);
      Report.put(json, "recovered_s", recoveredSeconds);
      if (Double.isInfinite(recoveredSeconds)) {
        problems.add("the node did not recover from being throttled");
      }
      return json;
    }
  }

  /** Returns once the node has recovered, or has had its time. */
  Outcome apply(Member node, RunClock clock, RunTerms terms) {
    long fromMillis = clock.millis();
    long cpuMillis;
    long heldMillis = seconds * 1000L;
    // On many idle cores, to stop and wake all its threads would take much of the node's share.
    try (var _ = CpuPin.whereItRuns(node.pid());
        var _ = new CpuLimit(node.pid(), cores)) {
      // Not before: the first limit takes a while to set up, and the node runs freely meanwhile.
      long cpuBeforeMillis = Meter.cpuMillis(node.pid());
      clock.sleep(heldMillis);
      cpuMillis = Meter.cpuMillis(node.pid()) - cpuBeforeMillis;
      // An overrun comes off later periods. One at the very end needs some more of them.
      while (cpuMillis > cores * (heldMillis + SLACK_MILLIS) && heldMillis < seconds * 2000L) {
        clock.sleep(SLACK_MILLIS);
        heldMillis += SLACK_MILLIS;
        cpuMillis = Meter.cpuMillis(node.pid()) - cpuBeforeMillis;
      }
    } catch (IOException e) {
      throw new ClusterException("cannot throttle the node: " + e.getMessage());
    }
    long untilMillis = clock.millis();
    var api = new Api(node);
    boolean recovered =
        clock.await(() -> isWell(api), terms.timedUntilMillis() + GRACE_MILLIS - untilMillis);
    return new Outcome(
        fromMillis,
        untilMillis,
        (double) cpuMillis / heldMillis,
        recovered ? (clock.millis() - untilMillis) / 1000.0 : Double.POSITIVE_INFINITY);
  }

  /** Whether the node is fresh, has its evidence whole, and can write. */
  static boolean isWell(Api node) {
    try {
      JsonNode status = node.get("/v1/status").body();
      return status.path("state").asString().equals("fresh")
          && !status.path("partial").asBoolean()
          && status.path("writable").asBoolean();
    } catch (ClusterException _) {
      return false;
    }
  }
}
