package repmesh.core.trust;

import java.util.Arrays;

/** An immutable table of weights by seat. Guests, and seats that do not count, weigh 0. */
public final class Weights {
  /** The weight of a seat in full credit. */
  public static final int FULL = 1 << 16;

  private final int[] bySeat;

  public Weights(int[] bySeat) {
    this.bySeat = bySeat.clone();
  }

  /** From 0 to {@link #FULL}. */
  public int of(int seat) {
    return seat < bySeat.length ? bySeat[seat] : 0;
  }

  /** The sum over all seats. */
  long total() {
    return Arrays.stream(bySeat).asLongStream().sum();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Weights that && Arrays.equals(bySeat, that.bySeat);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bySeat);
  }
}
