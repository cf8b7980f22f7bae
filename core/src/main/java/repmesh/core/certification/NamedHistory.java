package repmesh.core.certification;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;

/**
 * What this seat's vote names. Liars can keep adding tips that do not fit, but the next honest
 * claim stands for all that came before it. So a vote then names the history of a moment ago, with
 * the watermark of that moment.
 */
final class NamedHistory {
  private record Moment(long millis, long watermarkMillis, List<ClaimRef> tips) {}

  private final CertifiedHistory history;

  /** Those since the last that could be named, newest first. */
  private final Deque<Moment> unnamed = new ArrayDeque<>();

  private @Nullable Moment lastNamed;

  NamedHistory(CertifiedHistory history) {
    this.history = history;
  }

  void tick(int mostBytes, long watermarkMillis, long nowMillis) {
    var now = new Moment(nowMillis, watermarkMillis, history.tips().reversed());
    if (Vote.canName(mostBytes, now.tips)) {
      lastNamed = now;
      unnamed.clear();
    } else if (unnamed.isEmpty() || nowMillis - unnamed.getFirst().millis >= Turns.TURN_MILLIS) {
      unnamed.addFirst(now);
      unnamed.removeIf(moment -> nowMillis - moment.millis > Timing.PROMISE_MILLIS);
      history
          .since(nowMillis - Timing.PROMISE_MILLIS)
          .forEach(young -> shortenBy(young, mostBytes));
    }
  }

  /** With no such moment in the last 10 s it is cut. */
  Vote vote(int mostBytes, long watermarkMillis, long nowMillis) {
    List<ClaimRef> tips = history.tips().reversed();
    Moment earlier = lastNamed;
    return earlier == null
            || nowMillis - earlier.millis > Timing.PROMISE_MILLIS
            || Vote.canName(mostBytes, tips)
        ? Vote.naming(
            mostBytes, watermarkMillis, Vote.inTurns(mostBytes, tips, nowMillis), Vote.NOW)
        : Vote.naming(mostBytes, earlier.watermarkMillis, earlier.tips, earlier.millis);
  }

  /** The history has been emptied. */
  void clear() {
    unnamed.clear();
    lastNamed = null;
  }

  private void shortenBy(ClaimRef young, int mostBytes) {
    Map<ClaimId, BitSet> covered = unnamed.isEmpty() ? Map.of() : recentAncestryOf(young);
    for (Moment moment : unnamed) {
      var named = new ArrayList<>(List.of(young));
      moment.tips.stream()
          .filter(tip -> !tip.isWithin(covered.getOrDefault(tip.id(), new BitSet())))
          .forEach(named::add);
      if (Vote.canName(mostBytes, named)) {
        lastNamed = new Moment(moment.millis, moment.watermarkMillis, named);
        unnamed.removeIf(older -> older.millis <= moment.millis);
        return;
      }
    }
  }

  private Map<ClaimId, BitSet> recentAncestryOf(ClaimRef young) {
    long oldestMillis = young.id().turnMillis() - CountedClaims.LISTED_MILLIS;
    var covered = new TreeMap<>(Map.of(young.id(), young.mask()));
    for (ClaimId id = young.id();
        id != null && id.turnMillis() >= oldestMillis;
        id = covered.lowerKey(id)) {
      Claim claim = history.find(id);
      for (ClaimRef parent : claim == null ? List.<ClaimRef>of() : claim.parents()) {
        covered.computeIfAbsent(parent.id(), _ -> new BitSet()).or(parent.mask());
      }
    }
    return covered;
  }
}
