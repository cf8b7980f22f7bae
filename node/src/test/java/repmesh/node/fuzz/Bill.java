package repmesh.node.fuzz;

/**
 * What an attack cost five honest nodes beyond an idle run, and what the attacker paid.
 *
 * @param spreadBytes what they sent to each other, and stored
 * @param paidBytes its frames, the answers to them, and its pages at the price of their items
 * @param allowedBytes the price of those pages alone that its allowance covers
 */
public record Bill(
    long steps, long allocatedBytes, long spreadBytes, long paidBytes, long allowedBytes) {
  static final int STEPS_PER_BYTE = 400;
  private static final int ALLOCATED_PER_BYTE = 600;

  /** Each of five nodes stores a page twice, and may get it from each of the others. */
  private static final int SPREAD_PER_BYTE = 30;

  /** An attack also changes whom the nodes happen to pick, and so what an idle run costs. */
  static final int NOISE_BYTES = 10_000;

  /** The share of its limit that the dearest of the three costs takes. Over 1 is a finding. */
  double score() {
    return Math.max(
        Math.max(stepsPerByte() / STEPS_PER_BYTE, allocatedPerByte() / ALLOCATED_PER_BYTE),
        spreadPerByte() / SPREAD_PER_BYTE);
  }

  @Override
  public String toString() {
    return "%5.2f of the limit: %5.0f steps and %5.0f B allocated a byte paid, %6.1f B spread a byte allowed"
        .formatted(score(), stepsPerByte(), allocatedPerByte(), spreadPerByte());
  }

  private double stepsPerByte() {
    return (double) steps / (paidBytes + NOISE_BYTES);
  }

  private double allocatedPerByte() {
    return (double) allocatedBytes / (paidBytes + NOISE_BYTES);
  }

  private double spreadPerByte() {
    return (double) spreadBytes / (allowedBytes + NOISE_BYTES);
  }
}
