package repmesh.lab.reference;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Kind;
import repmesh.lab.reference.Phase.Block;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Label;

/** Works out the right answers for one prefix, as its events come. */
final class PrefixReference {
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

  PrefixReference(TraceReference reference, Label label) {
    this.reference = reference;
    this.label = label;
    attacks = new Stance(reference);
  }

  Ruling ruling() {
    return new Ruling(
        label,
        firstSeenMillis,
        amplyClearedMillis,
        isContested(),
        List.copyOf(phases),
        reference.holdMillis());
  }

  private boolean isContested() {
    return clears != null && clears.possible().hasHadQuorum();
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
