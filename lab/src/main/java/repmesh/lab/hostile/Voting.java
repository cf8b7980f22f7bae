package repmesh.lab.hostile;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import repmesh.core.MeshNode;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;

/** Lies that are told within the rules, as ordinary entries. */
final class Voting {
  private static final int MAX_ECHOED = 100_000;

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

  static Tactic echo(Means means) {
    var echoed = new HashSet<Entry>();
    var batch = new ArrayList<Entry>();
    means.onConfirmed(confirmation -> {
      if (echoed.size() >= MAX_ECHOED) {
        echoed.clear();
      }
      if (batch.size() < MeshNode.MAX_REQUEST && echoed.add(confirmation)) {
        batch.add(confirmation);
      }
    });
    means.every(
        300,
        () -> {
          if (!batch.isEmpty()) {
            means.post(List.copyOf(batch));
            batch.clear();
          }
        });
    return Tactic.PASS;
  }

  private static List<Entry> verdict(Kind kind, Prefix prefix, int confidence) {
    return List.of(new Entry(kind, prefix, Category.OTHER, confidence));
  }
}
