package repmesh.core.gossip;

import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Shows in a few bytes that this node has another's newest pages. If both have the same hash of the
 * silent logs, each log either ends alike at both, or is still heard here.
 */
public final class LogEnds {
  private final HeardLogs logs;
  private final Roster roster;
  private final long silentBeforeMillis;

  LogEnds(HeardLogs logs, Roster roster, long nowMillis) {
    this.logs = logs;
    this.roster = roster;
    silentBeforeMillis = nowMillis - HeardLogs.SILENT_MILLIS;
  }

  /** Which seats are silent, and the last page that each is known to have signed. */
  public Hash ofSilentLogs() {
    return ofLogsSilentFor(1);
  }

  /** The same by three measures of silence, since a node that refills hears some late. */
  public List<Hash> ofPerhapsSilentLogs() {
    return IntStream.of(1, 2, 4).mapToObj(this::ofLogsSilentFor).toList();
  }

  private Hash ofLogsSilentFor(int times) {
    long beforeMillis = silentBeforeMillis - (times - 1) * HeardLogs.SILENT_MILLIS;
    var out = new ByteWriter();
    for (Reporter seat : roster.seats()) {
      HeardLog log = logs.of(seat.number());
      if (log.newestMillis() < beforeMillis && logs.followsPages(seat.number())) {
        out.number(seat.number());
        out.number(log.highest());
      }
    }
    return Hash.of(out.toBytes());
  }

  /** This node has all pages up to those ends, and all that the other seats wrote by this time. */
  public long gaplessUntilMillis() {
    return roster.seats().stream()
        .map(seat -> logs.of(seat.number()))
        .filter(log -> logs.lacksAny(log, log.lostUpTo() + 1, Long.MAX_VALUE))
        .mapToLong(log -> logs.heardUntilMillis(log.reporter()))
        .reduce(silentBeforeMillis, Math::min);
  }
}
