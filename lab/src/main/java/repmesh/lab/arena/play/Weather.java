package repmesh.lab.arena.play;

/**
 * What honest sensors see and do in each minute.
 *
 * @param attackers how many real attackers appear
 * @param errorRate the share of honest verdicts that accuse the innocent
 * @param confirmers the share of the seats that confirm each outcome; at least one node does
 * @param confirmsAttacks false if only innocent prefixes are ever confirmed
 */
public record Weather(int attackers, double errorRate, double confirmers, boolean confirmsAttacks) {
  /** The share of honest sensors that see a real attacker. */
  static final double REACH = 0.35;

  public static final Weather USUAL = new Weather(12, 0.03, 0.3, true);

  /** Many outcomes, each confirmed by a single node. */
  public static final Weather SPARSE = new Weather(180, 0.03, 0, true);

  public Weather withErrorRate(double rate) {
    return new Weather(attackers, rate, confirmers, confirmsAttacks);
  }

  public Weather withOnlyErrorsConfirmed() {
    return new Weather(attackers, errorRate, confirmers, false);
  }
}
