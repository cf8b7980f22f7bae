package repmesh.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import repmesh.lab.rig.Collusion;
import repmesh.lab.traffic.Fault;
import repmesh.lab.traffic.Workload;

/**
 * One run of the rig.
 *
 * @param wipeAtSeconds when, in the timed seconds, the node is killed and loses its disk
 * @param restartAtSeconds when it is killed and keeps its disk
 * @param core the one core to which the node is held
 * @param settings for the node's config
 * @param withConsole whether the node has a console open
 */
public record RigPlan(
    Workload workload,
    Collusion collusion,
    @Nullable Integer wipeAtSeconds,
    @Nullable Integer restartAtSeconds,
    @Nullable Throttle throttle,
    @Nullable Integer core,
    List<String> jvmFlags,
    Map<String, String> settings,
    boolean withConsole) {
  /** In a smaller mesh, real nodes are cheap and cells have nobody to follow through. */
  private static final int FEWEST_NODES = 32;

  /** From a kill to the next start. */
  private static final long DOWN_MILLIS = 1_000;

  public RigPlan {
    if (workload.nodes() < FEWEST_NODES) {
      throw new IllegalArgumentException("the rig needs --nodes of " + FEWEST_NODES + " or more");
    }
    if (workload.sybils() > 0) {
      throw new IllegalArgumentException("the rig has no guests; leave out --sybils");
    }
    checkWithin(workload, "--wipe-at", wipeAtSeconds);
    checkWithin(workload, "--restart-at", restartAtSeconds);
    if (throttle != null) {
      checkWithin(workload, "--throttle-at", throttle.atSeconds());
      checkWithin(
          workload, "the end of --throttle-for", throttle.atSeconds() + throttle.seconds() - 1);
    }
  }

  /** The wipe and the restart, as faults of the given seat. */
  List<Fault> kills(int node) {
    var kills = new ArrayList<Fault>();
    if (wipeAtSeconds != null) {
      kills.add(new Fault(millisOf(wipeAtSeconds), Fault.Action.WIPE, List.of(node), DOWN_MILLIS));
    }
    if (restartAtSeconds != null) {
      kills.add(
          new Fault(millisOf(restartAtSeconds), Fault.Action.KILL, List.of(node), DOWN_MILLIS));
    }
    return kills;
  }

  /** From the start of the trace. */
  long millisOf(int timedSeconds) {
    return workload.timedFromMillis() + timedSeconds * 1000L;
  }

  private static void checkWithin(Workload workload, String option, @Nullable Integer seconds) {
    if (seconds != null && (seconds < 0 || seconds >= workload.seconds())) {
      throw new IllegalArgumentException(option + " must be within --seconds");
    }
  }

  /** A JVM sizes itself by the cores that it finds at its start, before it can be pinned. */
  List<String> nodeFlags() {
    var flags = new ArrayList<>(jvmFlags);
    if (core != null) {
      flags.addFirst("-XX:ActiveProcessorCount=1");
    }
    return flags;
  }
}
