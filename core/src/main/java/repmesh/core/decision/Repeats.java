package repmesh.core.decision;

import static repmesh.core.evidence.Stance.ATTACK;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.CountedVoters;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * The voters of the prefixes on which repeats would call for reviews in vain. Every verdict is
 * looked up here, so they are kept apart from the warm prefixes, which are far more.
 */
final class Repeats {
  private record Kept(CountedVoters voters, long atMillis) {}

  private final SaltedMap<Prefix, Kept> accusers;
  private final SaltedMap<Prefix, Kept> clearers;

  Repeats(Salt salt) {
    accusers = new SaltedMap<>(salt);
    clearers = new SaltedMap<>(salt);
  }

  @Nullable CountedVoters find(Prefix prefix, Stance stance) {
    Kept kept = of(stance).isEmpty() ? null : of(stance).get(prefix);
    return kept == null ? null : kept.voters;
  }

  void keep(Prefix prefix, Stance stance, CountedVoters voters, long nowMillis) {
    of(stance).putAndMoveToLast(prefix, new Kept(voters, nowMillis));
  }

  void forget(Prefix prefix, Stance stance) {
    if (!of(stance).isEmpty()) {
      of(stance).remove(prefix);
    }
  }

  void forgetBefore(long millis) {
    for (SaltedMap<Prefix, Kept> kept : List.of(accusers, clearers)) {
      while (!kept.isEmpty() && kept.values().iterator().next().atMillis < millis) {
        kept.removeFirst();
      }
    }
  }

  private SaltedMap<Prefix, Kept> of(Stance stance) {
    return stance == ATTACK ? accusers : clearers;
  }
}
