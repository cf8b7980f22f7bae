package repmesh.core.trust;

import java.util.Arrays;

/** An immutable table of weights by seat. Guests, and seats that do not count, weigh 0. */
public final class Weights {
  /** The weight of a seat in full credit. */
  public static final int FULL = 1 << 16;

  /**
   * Liars can lift weights at one node for as long as a page takes to reach the others, and its own
   * opinions can until it next compares them. So a rise counts only once it has lasted this long.
   */
  public static final long RISE_MILLIS = 7_000;

  private final int[] bySeat;
  private final int[] attested;

  public Weights(int[] bySeat) {
    this.bySeat = bySeat.clone();
    this.attested = this.bySeat;
  }

  private Weights(int[] bySeat, int[] attested) {
    this.bySeat = bySeat;
    this.attested = attested;
  }

  /** The same weights, attested up to these ceilings. A seat past their end has none. */
  Weights under(int[] ceilings) {
    int[] lower = attested.clone();
    for (int seat = 0; seat < Math.min(lower.length, ceilings.length); seat++) {
      lower[seat] = Math.min(lower[seat], ceilings[seat]);
    }
    return new Weights(bySeat, lower);
  }

  Weights atMost(Weights other) {
    int[] lower = new int[bySeat.length];
    Arrays.setAll(lower, seat -> Math.min(bySeat[seat], other.of(seat)));
    return new Weights(lower);
  }

  /** From 0 to {@link #FULL}. */
  public int of(int seat) {
    return seat < bySeat.length ? bySeat[seat] : 0;
  }

  /** As much of the weight as peers bear out. A node finds quorums by itself only with this. */
  public int attested(int seat) {
    return seat < attested.length ? attested[seat] : 0;
  }

  /** The sum over all seats. */
  long total() {
    return Arrays.stream(bySeat).asLongStream().sum();
  }

  /** By how much the seats that weigh less than in that table do so, in all. */
  public long fallSince(Weights before) {
    long fall = 0;
    for (int seat = 0; seat < before.bySeat.length; seat++) {
      fall += Math.max(0, before.of(seat) - of(seat));
    }
    return fall;
  }

  public boolean isAttestedAs(Weights other) {
    return Arrays.equals(attested, other.attested);
  }

  /** Compares the weights, and not how much of them is attested. */
  @Override
  public boolean equals(Object other) {
    return other instanceof Weights that && Arrays.equals(bySeat, that.bySeat);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bySeat);
  }
}
