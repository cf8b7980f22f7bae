package repmesh.core.decision;

import it.unimi.dsi.fastutil.ints.IntSet;
import repmesh.core.quorum.Sample;
import repmesh.core.quorum.Scales;
import repmesh.core.trust.Weights;

/** How much credibility it takes for members of the lane to be believed. */
record LaneBars(Scales scales, Sample members) {
  int wordOf(int seat) {
    return scales.wordOf(seat);
  }

  /** Members that weigh this much are not all liars. */
  long beyondLiars() {
    return scales.seats().beyondLiarsAmong(members.liarsAtMost());
  }

  /** Nor are they all liars, and so few others that the rest would not believe them. */
  long beyondTheMisled() {
    int liars = members.liarsAtMost();
    return beyondLiars() + (long) Weights.FULL * Math.clamp(members.size() / 2 - liars, 0, liars);
  }

  /** So many members stand for more than half of the honest seats. */
  int wideMajority() {
    return Math.ceilDiv(wideSeats() * members.size(), scales.seats().count());
  }

  /** The same, if this node is to be counted with them. */
  int wideMajorityWithThisNode() {
    return wideSeats() * members.size() / scales.seats().count();
  }

  boolean reach(IntSet seats, long bar) {
    return (long) Weights.FULL * seats.size() >= bar
        && seats.intStream().mapToLong(this::wordOf).sum() >= bar;
  }

  int wideSeats() {
    return (scales.seats().count() + scales.seats().liarsAtMost()) / 2 + 1;
  }
}
