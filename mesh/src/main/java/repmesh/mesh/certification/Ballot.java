package repmesh.mesh.certification;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import repmesh.core.roster.Roster;
import repmesh.mesh.log.Heartbeat;
import repmesh.mesh.membership.Quorums;

/** The heartbeats that vouch for findings of one claim. */
final class Ballot {
  /** An honest seat's mask only grows, except across a restart, so one heartbeat is the rule. */
  private static final int MAX_HEARTBEATS_PER_SEAT = 4;

  private record Voucher(Heartbeat heartbeat, BitSet mask) {}

  private final Claim claim;
  private final long openedUptimeMillis;
  private final Map<Integer, List<Voucher>> bySeat = new LinkedHashMap<>();

  Ballot(Claim claim, long uptimeMillis) {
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

  /** Tells whether the heartbeat adds anything. */
  boolean add(Heartbeat heartbeat, Vote vote) {
    var mask = new BitSet();
    for (ClaimRef ref : vote.vouchedFor()) {
      if (ref.id().equals(claim.id())) {
        mask.or(ref.mask());
      }
    }
    return add(new Voucher(heartbeat, mask.get(0, claim.findingCount())), MAX_HEARTBEATS_PER_SEAT);
  }

  /** Takes a certificate whole, or a liar could spoil it by having used up its heartbeats here. */
  void addAll(Ballot certificate) {
    certificate
        .bySeat
        .values()
        .forEach(vouchers -> vouchers.forEach(voucher -> add(voucher, Integer.MAX_VALUE)));
  }

  /** The findings for which W - f seats of that roster vouch. */
  BitSet certifiedBy(Roster roster) {
    int needed = Quorums.certificate(roster);
    if (bySeat.size() < needed) {
      return new BitSet();
    }
    var counter = new BitCounter(claim.findingCount(), needed);
    bySeat.forEach((seat, vouchers) -> {
      if (counts(roster, seat)) {
        counter.add(union(vouchers));
      }
    });
    return counter.enough();
  }

  /** As few heartbeats as prove that much, the shortest first, since liars can pad theirs. */
  List<Heartbeat> certificate(Roster roster) {
    BitSet certified = certifiedBy(roster);
    var counter = new BitCounter(claim.findingCount(), Quorums.certificate(roster));
    var seats = new ArrayList<>(bySeat.entrySet());
    seats.removeIf(seat -> !counts(roster, seat.getKey()));
    seats.sort(Comparator.comparingInt(seat -> bytesOf(seat.getValue())));
    var heartbeats = new ArrayList<Heartbeat>();
    for (int i = 0; !counter.enough().equals(certified); i++) {
      List<Voucher> vouchers = seats.get(i).getValue();
      counter.add(union(vouchers));
      vouchers.forEach(voucher -> heartbeats.add(voucher.heartbeat));
    }
    return heartbeats;
  }

  private boolean add(Voucher voucher, int mostPerSeat) {
    int seat = voucher.heartbeat.reporter();
    var vouchers = new ArrayList<>(bySeat.getOrDefault(seat, List.of()));
    if (isWithin(voucher.mask, union(vouchers))) {
      return false;
    }
    vouchers.removeIf(older -> isWithin(older.mask, voucher.mask));
    if (vouchers.size() >= mostPerSeat) {
      return false;
    }
    vouchers.add(voucher);
    bySeat.put(seat, List.copyOf(vouchers));
    return true;
  }

  private boolean isWithin(BitSet some, BitSet all) {
    return new ClaimRef(claim.id(), some).isWithin(all);
  }

  static boolean counts(Roster roster, int reporter) {
    return reporter < roster.rows().size() && roster.rows().get(reporter).isSeated();
  }

  private static BitSet union(List<Voucher> vouchers) {
    var all = new BitSet();
    vouchers.forEach(voucher -> all.or(voucher.mask));
    return all;
  }

  private static int bytesOf(List<Voucher> vouchers) {
    return vouchers.stream().mapToInt(voucher -> voucher.heartbeat.sections().bytes().length).sum();
  }
}
