package repmesh.lab.check;

import java.time.Duration;
import java.util.List;
import repmesh.lab.adversary.Trick;
import repmesh.lab.check.drive.FaultProfile;
import repmesh.lab.reference.Promises;

/**
 * A mesh for the check to start, and what to do to it.
 *
 * @param tricks what every liar does; if empty, each draws its own
 */
public record CheckSpec(
    int nodes, int liars, List<Trick> tricks, FaultProfile plan, Duration faultGap, Terms terms) {

  /** How long the mesh keeps a verdict, and a block. */
  public record Terms(Duration life, Duration hold) {}

  public CheckSpec {
    if (nodes < 3 || nodes > 4_000) {
      throw new IllegalArgumentException("--nodes must be from 3 to 4,000.");
    }
    if (liars < 0 || liars * 5 >= nodes) {
      throw new IllegalArgumentException(
          "The promises are for liars under 20%% of the seats: at most %d of %d."
              .formatted(Promises.mostLiars(nodes), nodes));
    }
    if (!faultGap.isPositive()) {
      throw new IllegalArgumentException("--gap must be 1 or more.");
    }
  }
}
