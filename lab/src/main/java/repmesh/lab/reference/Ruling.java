package repmesh.lab.reference;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Kind;
import repmesh.lab.reference.Phase.Block;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Label;

/** The right answers for one prefix. */
public final class Ruling {
  private static final Phase FIRST = new Phase(0, Block.FORBIDDEN, false);

  private record Stance(ReferenceTally certain, ReferenceTally possible) {
    Stance(TraceReference reference) {
      this(new ReferenceTally(reference.certain()), new ReferenceTally(reference.possible()));
    }
  }

  private final TraceReference reference;
  private final Label label;
  private final Stance attacks;
  private @Nullable Stance clears;
  private @Nullable ReferenceTally ampleClears;
  private long amplyClearedMillis = Long.MAX_VALUE;
  private final List<Phase> phases = new ArrayList<>(List.of(FIRST));
  private long firstSeenMillis = -1;

  Ruling(TraceReference reference, Label label) {
    this.reference = reference;
    this.label = label;
    attacks = new Stance(reference);
  }

  public Label label() {
    return label;
  }

  /** When the first accusation was due, or -1 if there was none. */
  public long firstSeenMillis() {
    return firstSeenMillis;
  }

  /** When its clears first certainly needed no liar, or the largest long if they never did. */
  public long amplyClearedMillis() {
    return amplyClearedMillis;
  }

  /** Whether a quorum may have cleared it. */
  public boolean isContested() {
    return clears != null && clears.possible().hasHadQuorum();
  }

  /** In order, from a forbidden one at time 0. A block is owed for no longer than the hold. */
  public List<Phase> phases(long endMillis) {
    var all = new ArrayList<Phase>();
    for (int i = 0; i < phases.size(); i++) {
      Phase phase = phases.get(i);
      all.add(phase);
      long lapseMillis = phase.fromMillis() + reference.holdMillis();
      long nextMillis = i + 1 < phases.size() ? phases.get(i + 1).fromMillis() : endMillis;
      if (phase.block() == Block.OWED && lapseMillis < nextMillis) {
        all.add(new Phase(lapseMillis, Block.ALLOWED, false));
      }
    }
    return all;
  }

  void addPossible(Event verdict, long latestStampMillis) {
    if (firstSeenMillis < 0 && verdict.entry().kind() == Kind.ATTACK) {
      firstSeenMillis = verdict.atMillis();
    }
    add(stanceOf(verdict).possible(), verdict, latestStampMillis, verdict.atMillis());
  }

  void addCertain(Event verdict, long nowMillis) {
    add(stanceOf(verdict).certain(), verdict, verdict.atMillis(), nowMillis);
    if (verdict.entry().kind() != Kind.ATTACK && amplyClearedMillis > nowMillis) {
      if (ampleClears == null) {
        ampleClears = new ReferenceTally(reference.certain().withoutLiars());
      }
      ampleClears.add(
          verdict.sensor(), verdict.entry().confidence(), verdict.atMillis(), nowMillis);
      if (ampleClears.hasHadQuorum()) {
        amplyClearedMillis = nowMillis;
      }
    }
  }

  private void add(ReferenceTally tally, Event verdict, long stampMillis, long nowMillis) {
    tally.add(verdict.sensor(), verdict.entry().confidence(), stampMillis, nowMillis);
    Block block = expected(nowMillis);
    if (block != phases.getLast().block()) {
      phases.add(new Phase(nowMillis, block, nowMillis > verdict.atMillis()));
    }
  }

  private Stance stanceOf(Event verdict) {
    if (verdict.entry().kind() == Kind.ATTACK) {
      return attacks;
    }
    if (clears == null) {
      clears = new Stance(reference);
    }
    return clears;
  }

  /** Between quorums the newer wins, and a tie blocks. */
  private Block expected(long nowMillis) {
    if (!attacks.possible().hasHadQuorum()) {
      return Block.FORBIDDEN;
    }
    if (clears == null || !isContested()) {
      return attacks.certain().hasHadQuorum() ? Block.OWED : Block.ALLOWED;
    }
    if (attacks.certain().quorumMillis(nowMillis) >= clears.possible().quorumMillis(nowMillis)) {
      return Block.OWED;
    }
    return clears.certain().quorumMillis(nowMillis) > attacks.possible().quorumMillis(nowMillis)
        ? Block.FORBIDDEN
        : Block.ALLOWED;
  }
}
