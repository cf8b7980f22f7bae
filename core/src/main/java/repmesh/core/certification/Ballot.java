package repmesh.core.certification;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.SeatVouchers.Voucher;
import repmesh.core.evidence.Weights;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;
import repmesh.core.wire.MessageType;

/** The heartbeats that vouch for findings of one claim. */
final class Ballot {
  private static final int MAX_HEARTBEATS_PER_SEAT = 4;
  private static final int MOST_USUAL_SUPPORTS = 8;

  private static final int SIGNED_HEAD_BYTES = 64;

  private final Claim claim;
  private final long openedUptimeMillis;
  private final IntPredicate hasForked;
  private final List<SeatSupport> usual = new ArrayList<>();
  private SeatVouchers vouchers;

  /** For the roster last asked about. */
  private @Nullable SignerCount count;

  private long raisedMillis;

  Ballot(Claim claim, int seats, long uptimeMillis, IntPredicate hasForked) {
    vouchers = new SeatVouchers(seats);
    this.hasForked = hasForked;
    this.claim = claim;
    raisedMillis = claim.turnMillis();
    this.openedUptimeMillis = uptimeMillis;
  }

  Claim claim() {
    return claim;
  }

  long openedUptimeMillis() {
    return openedUptimeMillis;
  }

  /** The claim's turn, or when a peer last sent a certificate for more of it. */
  long raisedMillis() {
    return raisedMillis;
  }

  void raise(long nowMillis) {
    raisedMillis = Math.max(raisedMillis, nowMillis);
  }

  int loadAhead(IntList seats) {
    return vouchers.loadAhead(seats);
  }

  IntStream voters() {
    return vouchers.seats();
  }

  SeatSupport supportIn(Vote vote) {
    return supportIn(SharedVote.of(vote));
  }

  /** Equal ones are mostly the same object, which makes a repeat quick to tell. */
  SeatSupport supportIn(SharedVote vote) {
    SeatSupport support = vote.supportFor(claim);
    int known = usual.indexOf(support);
    if (known < 0 && usual.size() < MOST_USUAL_SUPPORTS) {
      usual.add(support);
    }
    return known < 0 ? support : usual.get(known);
  }

  /** Tells whether {@link #certifiedBy} now gives more, for the roster last asked about. */
  boolean add(Heartbeat heartbeat, SeatSupport support) {
    return add(heartbeat, support, MAX_HEARTBEATS_PER_SEAT);
  }

  /** Takes a certificate whole, or a liar could spoil it by having used up its heartbeats here. */
  void addAll(Ballot certificate) {
    addAll(certificate.vouchers, _ -> true);
  }

  void retain(Predicate<Heartbeat> stays) {
    SeatVouchers before = vouchers;
    vouchers = new SeatVouchers(0);
    count = null;
    addAll(before, stays);
  }

  /** Frees its heartbeats, since votes that were read long ago may still refer to it. */
  void close() {
    vouchers = new SeatVouchers(0);
    count = null;
  }

  /** Another key has forked. */
  void countAgain() {
    count = null;
  }

  BitSet certifiedBy(Roster roster) {
    return countBy(roster).certified();
  }

  BitSet with(Backing backing, Roster roster) {
    return countBy(roster).with(backing);
  }

  /** Whether each of those findings has been counted by seats that cannot all be liars. */
  boolean isCountedByAFifth(BitSet findings, Weights weights) {
    long[] sums = new long[findings.length()];
    ObjLongConsumer<SeatSupport> add =
        (support, weight) ->
            BitSet.valueOf(support.counted()).stream()
                .takeWhile(finding -> finding < sums.length)
                .forEach(finding -> sums[finding] += weight);
    long[] ofUsual = new long[usual.size()];
    for (int seat : seatedIn(weights.roster()).toArray()) {
      int known = usual.indexOf(vouchers.supportOf(seat));
      if (known < 0) {
        add.accept(vouchers.supportOf(seat), weights.of(seat));
      } else {
        ofUsual[known] += weights.of(seat);
      }
    }
    IntStream.range(0, ofUsual.length).forEach(each -> add.accept(usual.get(each), ofUsual[each]));
    return findings.stream().allMatch(finding -> weights.isAFifth(sums[finding]));
  }

  /** As few bytes as prove all that is certified, since liars can pad their heartbeats. */
  List<Heartbeat> certificate(Roster roster) {
    BitSet certified = certifiedBy(roster);
    if (certified.isEmpty()) {
      return List.of();
    }
    List<Voucher> unanimous = shortestProof(roster, certified);
    if (!unanimous.isEmpty()) {
      return unanimous.stream().map(Voucher::heartbeat).toList();
    }
    var count = new SignerCount(claim.findingCount(), roster);
    Iterator<List<Voucher>> seats =
        seatedIn(roster)
            .mapToObj(vouchers::of)
            .sorted(Comparator.comparingInt(Ballot::bytesOf))
            .iterator();
    var heartbeats = new ArrayList<Heartbeat>();
    while (!count.certified().equals(certified)) {
      List<Voucher> ofSeat = seats.next();
      int seat = ofSeat.getFirst().heartbeat().reporter();
      count.add(SeatSupport.NONE, vouchers.supportOf(seat), hasForked.test(seat));
      ofSeat.forEach(voucher -> heartbeats.add(voucher.heartbeat()));
    }
    return heartbeats;
  }

  /**
   * The shortest heartbeats that certify the first wanted finding, which fit in a frame since its
   * proof came in one. Takes that finding, and all that they certify, out of the wanted.
   */
  List<Heartbeat> takePart(Roster roster, BitSet wanted) {
    BitSet first = wanted.get(0, wanted.nextSetBit(0) + 1);
    List<Voucher> part = shortestProof(roster, first);
    var count = new SignerCount(claim.findingCount(), roster);
    part.forEach(voucher -> count.add(SeatSupport.NONE, voucher.support(), isOfAForker(voucher)));
    wanted.andNot(first);
    wanted.andNot(part.isEmpty() ? (BitSet) wanted.clone() : count.certified());
    return part.stream().map(Voucher::heartbeat).toList();
  }

  /** One heartbeat of each seat, and each for all those findings. Empty if there are too few. */
  private List<Voucher> shortestProof(Roster roster, BitSet findings) {
    return Backing.CERTIFYING.stream()
        .filter(backing -> isWithin(findings, with(backing, roster)))
        .map(backing -> shortestProof(roster, findings, backing))
        .filter(proof -> !proof.isEmpty())
        .min(Comparator.comparingInt(Ballot::bytesOf))
        .orElse(List.of());
  }

  private List<Voucher> shortestProof(Roster roster, BitSet findings, Backing backing) {
    var signers = new ArrayList<Voucher>();
    var bySize = new LongArrayList();
    for (int seat : seatedIn(roster).toArray()) {
      Voucher shortest = shortestOf(vouchers.of(seat), findings, backing);
      if (shortest != null) {
        bySize.add((long) bytesOf(shortest.heartbeat()) << Integer.SIZE | signers.size());
        signers.add(shortest);
      }
    }
    Arrays.sort(bySize.elements(), 0, bySize.size());
    int needed = backing.seats(roster);
    int forkersLeft = needed - SignerCount.leastUnforked(roster);
    var proof = new ArrayList<Voucher>();
    for (int rank = 0; rank < bySize.size() && proof.size() < needed; rank++) {
      Voucher next = signers.get((int) bySize.getLong(rank));
      if (!isOfAForker(next) || forkersLeft-- > 0) {
        proof.add(next);
      }
    }
    return proof.size() == needed ? proof : List.of();
  }

  private @Nullable Voucher shortestOf(List<Voucher> ofSeat, BitSet findings, Backing backing) {
    Voucher shortest = null;
    for (Voucher each : ofSeat) {
      if ((shortest == null || bytesOf(each.heartbeat()) < bytesOf(shortest.heartbeat()))
          && isWithin(findings, BitSet.valueOf(backing.in(each.support())))) {
        shortest = each;
      }
    }
    return shortest;
  }

  private IntStream seatedIn(Roster roster) {
    return vouchers.seats().filter(seat -> counts(roster, seat));
  }

  @SuppressWarnings("ReferenceEquality")
  private SignerCount countBy(Roster roster) {
    if (count == null || count.roster != roster) {
      var all = new SignerCount(claim.findingCount(), roster);
      seatedIn(roster)
          .forEach(
              seat -> all.add(SeatSupport.NONE, vouchers.supportOf(seat), hasForked.test(seat)));
      count = all;
    }
    return count;
  }

  private void addAll(SeatVouchers others, Predicate<Heartbeat> such) {
    others
        .seats()
        .mapToObj(others::of)
        .flatMap(List::stream)
        .filter(voucher -> such.test(voucher.heartbeat()))
        .forEach(voucher -> add(voucher.heartbeat(), voucher.support(), Integer.MAX_VALUE));
  }

  private boolean add(Heartbeat heartbeat, SeatSupport support, int mostPerSeat) {
    int seat = heartbeat.reporter();
    SeatSupport before = vouchers.supportOf(seat);
    return vouchers.add(heartbeat, support, mostPerSeat)
        && count != null
        && counts(count.roster, seat)
        && count.add(before, vouchers.supportOf(seat), hasForked.test(seat));
  }

  private boolean isOfAForker(Voucher voucher) {
    return hasForked.test(voucher.heartbeat().reporter());
  }

  private boolean isWithin(BitSet some, BitSet all) {
    return new ClaimRef(claim.id(), some).isWithin(all);
  }

  /** What one heartbeat may state, so that a certificate fits in a frame. */
  static int mostBytesPerSeat(Roster roster) {
    int share = (MessageType.MAX_FRAME_BYTES - 2 * Claim.MAX_BYTES) / Quorums.wide(roster);
    return Math.min(share, MAX_HEARTBEATS_PER_SEAT * Sections.MAX_BYTES);
  }

  static boolean counts(Roster roster, int reporter) {
    return roster.isSeated(reporter);
  }

  static int bytesOf(Heartbeat heartbeat) {
    return SIGNED_HEAD_BYTES
        + heartbeat.signed().signatureBytes()
        + heartbeat.sections().bytes().length;
  }

  private static int bytesOf(List<Voucher> vouchers) {
    int bytes = 0;
    for (Voucher voucher : vouchers) {
      bytes += bytesOf(voucher.heartbeat());
    }
    return bytes;
  }
}
