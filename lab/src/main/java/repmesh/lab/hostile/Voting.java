package repmesh.lab.hostile;

import java.util.List;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;

/** Lies that are told within the rules, as ordinary entries. */
final class Voting {
  private Voting() {}

  static Tactic smear(Means means) {
    means.every(
        2_000,
        () -> {
          means.post(verdict(Kind.ATTACK, means.innocent(), Entry.CERTAIN));
          means.post(List.of(Entry.confirmation(means.innocent(), true)));
        });
    return Tactic.PASS;
  }

  static Tactic whitewash(Means means) {
    means.onAccused(prefix ->
        means.later(
            means.random().nextInt(6_000),
            () -> {
              means.post(verdict(Kind.CLEAR, prefix, Entry.CERTAIN));
              means.post(List.of(Entry.confirmation(prefix, false)));
            }));
    return Tactic.PASS;
  }

  static Tactic pileOn(Means means) {
    means.onAccused(prefix -> {
      int confidence = means.random().nextInt(1, Entry.CERTAIN + 1);
      means.later(
          means.random().nextInt(6_000),
          () -> means.post(verdict(Kind.ATTACK, prefix, confidence)));
    });
    return Tactic.PASS;
  }

  private static List<Entry> verdict(Kind kind, Prefix prefix, int confidence) {
    return List.of(new Entry(kind, prefix, Category.OTHER, confidence));
  }
}
