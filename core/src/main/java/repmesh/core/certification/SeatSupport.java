package repmesh.core.certification;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a seat has said of the findings of one claim. No mask is ever changed.
 *
 * @param vouched endorsed, counted or named
 * @param counted counted or named
 * @param whole all the findings if it has endorsed or named them all, and otherwise none
 */
record SeatSupport(BitSet vouched, BitSet counted, BitSet named, BitSet whole) {
  static final SeatSupport NONE =
      new SeatSupport(new BitSet(), new BitSet(), new BitSet(), new BitSet());

  static SeatSupport of(Vote vote, Claim claim) {
    // Before there were counts, W - f endorsements made a certificate, as W - f names still do.
    List<ClaimRef> names =
        vote.namedAtMillis() == Vote.BEFORE_COUNTS ? vote.vouchedFor() : vote.named();
    BitSet named = within(claim, Vote.maskIn(names, claim.id()));
    BitSet endorsed = or(named, within(claim, Vote.maskIn(vote.endorsed(), claim.id())));
    BitSet counted = or(named, within(claim, Vote.maskIn(vote.counted(), claim.id())));
    BitSet whole = endorsed.cardinality() == claim.findingCount() ? endorsed : NONE.vouched;
    return new SeatSupport(or(endorsed, counted), counted, named, whole);
  }

  boolean isEmpty() {
    return vouched.isEmpty() && counted.isEmpty() && named.isEmpty() && whole.isEmpty();
  }

  SeatSupport and(SeatSupport other) {
    return new SeatSupport(
        or(vouched, other.vouched),
        or(counted, other.counted),
        or(named, other.named),
        or(whole, other.whole));
  }

  @SuppressWarnings("ReferenceEquality")
  SeatSupport beyond(SeatSupport other) {
    if (this == other || this == NONE || other == NONE) {
      return other == NONE ? this : NONE;
    }
    return new SeatSupport(
        andNot(vouched, other.vouched),
        andNot(counted, other.counted),
        andNot(named, other.named),
        andNot(whole, other.whole));
  }

  private static BitSet within(Claim claim, @Nullable BitSet mask) {
    if (mask == null) {
      return NONE.vouched;
    }
    return mask.length() > claim.findingCount() ? mask.get(0, claim.findingCount()) : mask;
  }

  private static BitSet or(BitSet some, BitSet others) {
    if (some.isEmpty() || others.isEmpty() || some.equals(others)) {
      return some.isEmpty() ? others : some;
    }
    var both = (BitSet) some.clone();
    both.or(others);
    return both;
  }

  private static BitSet andNot(BitSet some, BitSet others) {
    if (some.isEmpty() || others.isEmpty()) {
      return some;
    }
    if (some.equals(others)) {
      return NONE.vouched;
    }
    var rest = (BitSet) some.clone();
    rest.andNot(others);
    return rest;
  }
}
