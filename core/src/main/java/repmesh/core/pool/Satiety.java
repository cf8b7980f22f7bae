package repmesh.core.pool;

import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.core.trust.Weights;

/** Tracks the blocked prefixes that need no more accusations for now. */
final class Satiety {
  private static final long RECHECK_MILLIS = 20_000;

  /** Time to notice that support will fall, and for reporters to tell what they held back. */
  private static final long AHEAD_MILLIS = RECHECK_MILLIS + 10_000;

  private final Dossiers dossiers;
  private final Scales scales;
  private final Tally tally;

  /** In the order in which they are due. */
  private final LinkedHashMap<Prefix, Long> recheckMillis = new LinkedHashMap<>();

  private Consumer<Prefix> onWanted = _ -> {};

  Satiety(Dossiers dossiers, Scales scales, Tally tally) {
    this.dossiers = dossiers;
    this.scales = scales;
    this.tally = tally;
  }

  void onWanted(Consumer<Prefix> listener) {
    onWanted = listener;
  }

  boolean isSated(Prefix prefix) {
    return recheckMillis.containsKey(prefix);
  }

  void check(Prefix prefix, @Nullable Dossier dossier, long nowMillis) {
    boolean was = recheckMillis.remove(prefix) != null;
    if (dossier != null && hasEnough(dossier, nowMillis)) {
      recheckMillis.put(prefix, nowMillis + RECHECK_MILLIS);
    } else if (was) {
      onWanted.accept(prefix);
    }
  }

  void tick(long nowMillis) {
    while (!recheckMillis.isEmpty() && recheckMillis.firstEntry().getValue() <= nowMillis) {
      Prefix prefix = recheckMillis.firstEntry().getKey();
      check(prefix, dossiers.find(prefix), nowMillis);
    }
  }

  private boolean hasEnough(Dossier dossier, long nowMillis) {
    Seats seats = scales.seats();
    long bar = seats.threshold() + 20 * seats.onePoint();
    return dossier.settled
        && (long) dossier.bound(Stance.CLEAR) * Weights.FULL < seats.floor()
        && (long) dossier.bound(Stance.ATTACK) * Weights.FULL >= bar
        && tally.live(dossier, Stance.ATTACK, nowMillis + AHEAD_MILLIS) >= bar;
  }
}
