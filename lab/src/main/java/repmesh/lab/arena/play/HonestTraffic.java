package repmesh.lab.arena.play;

/**
 * What honest sensors see and do in each minute.
 *
 * @param attackers how many real attackers appear
 * @param errorRate the share of honest verdicts that accuse the innocent
 * @param confirmers the share of the seats that confirm each outcome; at least one node does
 * @param confirmsAttacks false if only innocent prefixes are ever confirmed
 */
public record HonestTraffic(
    int attackers, double errorRate, double confirmers, boolean confirmsAttacks) {
  /** The share of honest sensors that see a real attacker. */
  static final double REACH = 0.35;

  public static final HonestTraffic USUAL = new HonestTraffic(12, 0.03, 0.3, true);

  /** Many outcomes, each confirmed by a single node. */
  public static final HonestTraffic SPARSE = new HonestTraffic(180, 0.03, 0, true);

  public HonestTraffic withErrorRate(double rate) {
    return new HonestTraffic(attackers, rate, confirmers, confirmsAttacks);
  }

  public HonestTraffic withOnlyErrorsConfirmed() {
    return new HonestTraffic(attackers, errorRate, confirmers, false);
  }
}
