package repmesh.lab.bench;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.lab.rig.Collusion;
import repmesh.lab.traffic.Workload;

/**
 * One run of the rig.
 *
 * @param wipeAtSeconds when, in the timed seconds, the node is killed and loses its disk
 * @param core the one core to which the node is held
 * @param withConsole whether the node has a console open
 */
public record RigPlan(
    Workload workload,
    Collusion collusion,
    @Nullable Integer wipeAtSeconds,
    @Nullable Integer core,
    List<String> jvmFlags,
    boolean withConsole) {
  /** In a smaller mesh, real nodes are cheap and cells have nobody to follow through. */
  private static final int FEWEST_NODES = 32;

  public RigPlan {
    if (workload.nodes() < FEWEST_NODES) {
      throw new IllegalArgumentException("the rig needs --nodes of " + FEWEST_NODES + " or more");
    }
    if (workload.sybils() > 0) {
      throw new IllegalArgumentException("the rig has no guests; leave out --sybils");
    }
    if (wipeAtSeconds != null && (wipeAtSeconds < 0 || wipeAtSeconds >= workload.seconds())) {
      throw new IllegalArgumentException("--wipe-at must be within --seconds");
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
