package repmesh.node.monitor;

import java.util.List;
import repmesh.core.credibility.Standing;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;

/** Made-up surveys. */
final class Surveys {
  static final long SILENT = 60_000;

  private Surveys() {}

  static Roll.Seat seat(String name, String site, double credibility, long silenceMillis) {
    var reporter = new Reporter(0, 0, Key.parse("ab".repeat(Key.BYTES)), name, site, "", 0, false);
    return new Roll.Seat(
        new Standing(reporter, credibility, credibility / 10),
        silenceMillis,
        silenceMillis < SILENT);
  }

  static Survey of(long atMillis, long blocks, List<Roll.Seat> seats) {
    return Survey.of(atMillis, new Roll("test", seats, 0), blocks, 0);
  }
}
