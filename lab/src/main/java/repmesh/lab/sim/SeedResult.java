package repmesh.lab.sim;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import repmesh.lab.sim.check.Invariant;

/** How one seed went. Two runs of a seed have the same result, down to the digest. */
public record SeedResult(
    long seed,
    int nodes,
    int faults,
    long acknowledged,
    long simulatedMillis,
    long events,
    long digest,
    Map<String, Long> figures,
    @Nullable Failure failure) {
  /** The invariant that broke, and how. */
  public record Failure(Invariant invariant, String how) {}

  public String describe() {
    String verdict = failure == null ? "passed" : failure.invariant + ": " + failure.how;
    return "seed %d (%d nodes) at %.3f s: %s"
        .formatted(seed, nodes, simulatedMillis / 1000.0, verdict);
  }
}
