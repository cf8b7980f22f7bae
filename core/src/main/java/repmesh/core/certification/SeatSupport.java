package repmesh.core.certification;

import java.util.BitSet;
import java.util.List;
import java.util.function.BinaryOperator;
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
    return combine(other, SeatSupport::or);
  }

  SeatSupport beyond(SeatSupport other) {
    return combine(other, SeatSupport::andNot);
  }

  private SeatSupport combine(SeatSupport other, BinaryOperator<BitSet> how) {
    return new SeatSupport(
        how.apply(vouched, other.vouched),
        how.apply(counted, other.counted),
        how.apply(named, other.named),
        how.apply(whole, other.whole));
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
