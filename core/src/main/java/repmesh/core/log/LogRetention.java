package repmesh.core.log;

import java.util.List;
import repmesh.core.roster.Roster;

/**
 * How long a roster has logs kept. A retention bounds the disk, which among 3,000 seats grows by 49
 * TB a year. It is off unless the roster states one, since what it deletes is gone for good. Set it
 * where the law or the disk demands that: journal/retention.md.
 */
public final class LogRetention {
  public static final String SETTING = "log_retention_days";
  public static final long FOR_GOOD = Long.MAX_VALUE;

  private LogRetention() {}

  /**
   * {@link #FOR_GOOD} unless it states one number of days above 0, so a bad value deletes nothing.
   */
  public static long millis(Roster roster) {
    List<String> stated = roster.setting(SETTING);
    long millis =
        stated.size() == 1 && stated.getFirst().matches("[0-9]{1,5}(\\.[0-9]{1,6})?")
            ? Math.round(Double.parseDouble(stated.getFirst()) * 86_400_000)
            : 0;
    return millis > 0 ? millis : FOR_GOOD;
  }
}
