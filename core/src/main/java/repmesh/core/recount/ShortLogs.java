package repmesh.core.recount;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** The logs that a recount could not read to their ends, and who may hold the rest. */
final class ShortLogs {
  private final Roster roster;
  private final Int2LongMap readUntilMillis = new Int2LongOpenHashMap();
  private final BitSet unheard = new BitSet();

  /** Whether all the honest holders of a page may have been silent, for one of the logs. */
  private boolean wereManySilent;

  ShortLogs(Roster roster) {
    this.roster = roster;
  }

  /** The reader is over, and may lack pages. */
  void add(StretchReader reader) {
    readUntilMillis.mergeLong(reader.log(), reader.readUntilMillis(), Math::min);
    wereManySilent |= reader.wereManySilent();
    roster.seats().stream()
        .mapToInt(Reporter::number)
        .filter(seat -> !reader.hasDeniedHavingMore(seat))
        .forEach(unheard::set);
  }

  /** Liars can hide pages of their own at will. One that was acknowledged has honest holders. */
  boolean mayHoldAccusations(Scales scales) {
    return wereManySilent || !scales.mayAllBeLiars(readUntilMillis.keySet().intStream());
  }

  /** Those that may have an unread page of that stamp, or of an earlier one. */
  BitSet unreadBy(long millis) {
    var logs = new BitSet();
    readUntilMillis.forEach((log, untilMillis) -> logs.set(log, untilMillis <= millis));
    return logs;
  }

  /** Any other seat that holds an unread page has lied about it. */
  BitSet unheard() {
    return unheard;
  }
}
