package repmesh.lab.reference;

/**
 * What makes a quorum.
 *
 * @param support as a share of the seats
 * @param lifeMillis how long after its stamp a verdict counts
 */
public record Bar(int seats, double support, long lifeMillis, Weights weights) {
  /** A reporter's weight, from 0 to 1. It never rises with time. */
  public interface Weights {
    double of(int sensor, long atMillis);
  }

  /** What reaches that bar reaches this one whichever seats lie. */
  Bar withoutLiars() {
    return new Bar(
        seats, support + (double) Promises.mostLiars(seats) / seats, lifeMillis, weights);
  }

  /** The sum of weight times confidence that reaches the bar, less room for rounding. */
  double hundredths() {
    return support * seats * 100 - 1e-6;
  }
}
