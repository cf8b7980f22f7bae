package repmesh.lab.traffic;

/**
 * A row of {@code sensors.csv}.
 *
 * @param site as the cluster names it, such as {@code site-3}
 * @param role {@link #HONEST}, {@link #SYBIL}, or any other word for a kind of liar
 */
public record Sensor(int number, String site, String role) {
  public static final String HONEST = "honest";
  public static final String SYBIL = "sybil";

  static final String SITE_PREFIX = "site-";

  /** The name of its node. */
  public String name() {
    return "sensor-" + number;
  }

  public boolean isHonest() {
    return role.equals(HONEST);
  }

  /** A sybil is not enrolled: at best it becomes a guest. */
  public boolean isSeat() {
    return !role.equals(SYBIL);
  }
}
