package repmesh.core.roster;

import java.util.List;
import java.util.Map;

/**
 * The enrolment keys' word that a roster is to take effect without the seats of the one before.
 * What only those had confirmed is then lost, so the word holds for one version and no other.
 */
public final class Forced {
  public static final String SETTING = "forced_version";

  private Forced() {}

  /** The next version, which is forced. */
  public static Roster of(Roster roster) {
    return roster.set(Map.of(SETTING, List.of(Long.toString(roster.version() + 1))));
  }

  public static boolean is(Roster roster) {
    return roster.setting(SETTING).equals(List.of(Long.toString(roster.version())));
  }
}
