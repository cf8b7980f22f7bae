package repmesh.core.certification;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;
import repmesh.core.wire.MessageType;

/** The heartbeats that vouch for findings of one claim. */
final class Ballot {
  /** An honest seat's mask only grows, except across a restart, so one heartbeat is the rule. */
  private static final int MAX_HEARTBEATS_PER_SEAT = 4;

  /** The one in force and the outgoing one. */
  private static final int MOST_ROSTERS = 2;

  private static final int SIGNED_HEAD_BYTES = 128;

  private record Voucher(Heartbeat heartbeat, BitSet mask) {}

  private record Count(Roster roster, SignerCount counter) {}

  private final Claim claim;
  private final long openedUptimeMillis;
  private final IntPredicate hasForked;
  private final Int2ObjectMap<List<Voucher>> bySeat = new Int2ObjectLinkedOpenHashMap<>();

  /** For the rosters last asked about, oldest first. */
  private final List<Count> counts = new ArrayList<>();

  Ballot(Claim claim, long uptimeMillis, IntPredicate hasForked) {
    this.hasForked = hasForked;
    this.claim = claim;
    this.openedUptimeMillis = uptimeMillis;
  }

  Claim claim() {
    return claim;
  }

  long openedUptimeMillis() {
    return openedUptimeMillis;
  }

  Set<Integer> voters() {
    return bySeat.keySet();
  }

  /** Tells whether {@link #certifiedBy} now gives more, for a roster that it was asked about. */
  boolean add(Heartbeat heartbeat, Vote vote, int mostBytesPerSeat) {
    BitSet mask = vote.maskFor(claim.id());
    if (mask == null) {
      return false;
    }
    int findings = claim.findingCount();
    return add(
        new Voucher(heartbeat, mask.length() > findings ? mask.get(0, findings) : mask),
        MAX_HEARTBEATS_PER_SEAT,
        mostBytesPerSeat);
  }

  /** Takes a certificate whole, or a liar could spoil it by having used up its heartbeats here. */
  void addAll(Ballot certificate) {
    certificate
        .bySeat
        .values()
        .forEach(vouchers ->
            vouchers.forEach(voucher -> add(voucher, Integer.MAX_VALUE, Integer.MAX_VALUE)));
  }

  void retain(Predicate<Heartbeat> stays) {
    bySeat.replaceAll(
        (_, vouchers) -> vouchers.stream().filter(each -> stays.test(each.heartbeat)).toList());
    bySeat.values().removeIf(List::isEmpty);
    counts.clear();
  }

  /** Another key has forked. */
  void countAgain() {
    counts.clear();
  }

  /** The findings for which W - f seats of that roster vouch. */
  @SuppressWarnings("ReferenceEquality")
  BitSet certifiedBy(Roster roster) {
    for (Count count : counts) {
      if (count.roster == roster) {
        return count.counter.enough();
      }
    }
    var counter = new SignerCount(claim.findingCount(), roster);
    bySeat.forEach((seat, vouchers) -> {
      if (counts(roster, seat)) {
        counter.add(union(vouchers), hasForked.test(seat));
      }
    });
    if (counts.size() == MOST_ROSTERS) {
      counts.removeFirst();
    }
    counts.add(new Count(roster, counter));
    return counter.enough();
  }

  /** As few heartbeats as prove that much, the shortest first, since liars can pad theirs. */
  List<Heartbeat> certificate(Roster roster) {
    BitSet certified = certifiedBy(roster);
    var counter = new SignerCount(claim.findingCount(), roster);
    record Sized(List<Voucher> vouchers, int bytes) {}
    List<Sized> seats =
        bySeat.int2ObjectEntrySet().stream()
            .filter(seat -> counts(roster, seat.getIntKey()))
            .map(seat -> new Sized(seat.getValue(), bytesOf(seat.getValue())))
            .sorted(Comparator.comparingInt(Sized::bytes))
            .toList();
    var heartbeats = new ArrayList<Heartbeat>();
    for (int i = 0; !counter.enough().equals(certified); i++) {
      List<Voucher> vouchers = seats.get(i).vouchers;
      counter.add(union(vouchers), isOfAForker(vouchers.getFirst()));
      vouchers.forEach(voucher -> heartbeats.add(voucher.heartbeat));
    }
    return heartbeats;
  }

  /**
   * The shortest heartbeats that vouch for the first wanted finding, which fit in a frame since its
   * proof came in one. Takes all that they agree on out of the wanted.
   */
  List<Heartbeat> takePart(Roster roster, BitSet wanted) {
    int first = wanted.nextSetBit(0);
    Comparator<Voucher> bySize = Comparator.comparingInt(voucher -> bytesOf(List.of(voucher)));
    List<Voucher> signers =
        bySeat.values().stream()
            .flatMap(all -> all.stream().filter(it -> it.mask.get(first)).min(bySize).stream())
            .filter(voucher -> counts(roster, voucher.heartbeat.reporter()))
            .sorted(bySize)
            .toList();
    List<Voucher> part =
        Stream.concat(
                signers.stream().filter(this::isOfAForker).limit(SignerCount.mostForked(roster)),
                signers.stream().filter(voucher -> !isOfAForker(voucher)))
            .sorted(bySize)
            .limit(Quorums.certificate(roster))
            .toList();
    var agreed = (BitSet) wanted.clone();
    part.forEach(voucher -> agreed.and(voucher.mask));
    wanted.andNot(agreed);
    return part.stream().map(Voucher::heartbeat).toList();
  }

  private boolean add(Voucher voucher, int mostPerSeat, int mostBytesPerSeat) {
    int seat = voucher.heartbeat.reporter();
    List<Voucher> before = bySeat.get(seat);
    if (before == null) {
      return !voucher.mask.isEmpty() && put(seat, List.of(voucher), voucher.mask, mostBytesPerSeat);
    }
    BitSet known = union(before);
    if (isWithin(voucher.mask, known)) {
      return false;
    }
    var vouchers = new ArrayList<>(before);
    vouchers.removeIf(older -> isWithin(older.mask, voucher.mask));
    vouchers.add(voucher);
    var added = (BitSet) voucher.mask.clone();
    added.andNot(known);
    return vouchers.size() <= mostPerSeat && put(seat, vouchers, added, mostBytesPerSeat);
  }

  private boolean put(int seat, List<Voucher> vouchers, BitSet added, int mostBytesPerSeat) {
    if (bytesOf(vouchers) > mostBytesPerSeat) {
      return false;
    }
    bySeat.put(seat, vouchers);
    boolean certifiesMore = false;
    for (Count count : counts) {
      certifiesMore |= counts(count.roster, seat) && count.counter.add(added, hasForked.test(seat));
    }
    return certifiesMore;
  }

  private boolean isOfAForker(Voucher voucher) {
    return hasForked.test(voucher.heartbeat.reporter());
  }

  private boolean isWithin(BitSet some, BitSet all) {
    return new ClaimRef(claim.id(), some).isWithin(all);
  }

  /** What the heartbeats of one seat may state, so that a certificate fits in a frame. */
  static int mostBytesPerSeat(Roster roster) {
    int share = (MessageType.MAX_FRAME_BYTES - 2 * Claim.MAX_BYTES) / Quorums.certificate(roster);
    return Math.min(share, MAX_HEARTBEATS_PER_SEAT * Sections.MAX_BYTES);
  }

  static boolean counts(Roster roster, int reporter) {
    return reporter < roster.rows().size() && roster.rows().get(reporter).isSeated();
  }

  private static BitSet union(List<Voucher> vouchers) {
    if (vouchers.size() == 1) {
      return vouchers.getFirst().mask;
    }
    var all = new BitSet();
    vouchers.forEach(voucher -> all.or(voucher.mask));
    return all;
  }

  static int bytesOf(Heartbeat heartbeat) {
    return SIGNED_HEAD_BYTES + heartbeat.sections().bytes().length;
  }

  private static int bytesOf(List<Voucher> vouchers) {
    int bytes = 0;
    for (Voucher voucher : vouchers) {
      bytes += bytesOf(voucher.heartbeat);
    }
    return bytes;
  }
}
