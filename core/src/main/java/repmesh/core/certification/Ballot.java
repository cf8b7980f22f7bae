package repmesh.core.certification;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Weights;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;
import repmesh.core.wire.MessageType;

/** The heartbeats that vouch for findings of one claim. */
final class Ballot {
  /** An honest seat's mask only grows, except across a restart, so one heartbeat is the rule. */
  private static final int MAX_HEARTBEATS_PER_SEAT = 4;

  private static final int SIGNED_HEAD_BYTES = 128;

  private record Voucher(Heartbeat heartbeat, SeatSupport support) {}

  private record Count(Roster roster, Map<Backing, SignerCount> counters) {
    private static final List<Backing> ALL = List.of(Backing.values());

    Count(Roster roster, int findings) {
      this(roster, new EnumMap<>(Backing.class));
      ALL.forEach(
          each -> counters.put(each, new SignerCount(findings, roster, each.seats(roster))));
    }

    /** Tells whether more may be certified now. */
    boolean add(SeatSupport support, boolean hasForked) {
      boolean certifiesMore = false;
      for (Backing backing : ALL) {
        BitSet mask = backing.in(support);
        if (!mask.isEmpty() && counterOf(backing).add(mask, hasForked)) {
          certifiesMore |= Backing.CERTIFYING.contains(backing);
        }
      }
      return certifiesMore;
    }

    BitSet with(Backing backing) {
      return counterOf(backing).enough();
    }

    private SignerCount counterOf(Backing backing) {
      return Objects.requireNonNull(counters.get(backing));
    }

    BitSet certified() {
      var certified = new BitSet();
      Backing.CERTIFYING.forEach(backing -> certified.or(with(backing)));
      return certified;
    }
  }

  private final Claim claim;
  private final long openedUptimeMillis;
  private final IntPredicate hasForked;
  private final Int2ObjectMap<List<Voucher>> bySeat = new Int2ObjectLinkedOpenHashMap<>();

  /** For the roster last asked about. */
  private @Nullable Count count;

  private long raisedMillis;

  Ballot(Claim claim, long uptimeMillis, IntPredicate hasForked) {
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

  Set<Integer> voters() {
    return bySeat.keySet();
  }

  /** Tells whether {@link #certifiedBy} now gives more, for the roster last asked about. */
  boolean add(Heartbeat heartbeat, Vote vote, int mostBytesPerSeat) {
    return add(
        new Voucher(heartbeat, SeatSupport.of(vote, claim)),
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
    bySeat.forEach((seat, vouchers) -> {
      if (counts(weights.roster(), seat)) {
        union(vouchers).counted().stream()
            .takeWhile(finding -> finding < sums.length)
            .forEach(finding -> sums[finding] += weights.of(seat));
      }
    });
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
    var count = new Count(roster, claim.findingCount());
    Iterator<List<Voucher>> seats =
        seatedIn(roster).sorted(Comparator.comparingInt(Ballot::bytesOf)).iterator();
    var heartbeats = new ArrayList<Heartbeat>();
    while (!count.certified().equals(certified)) {
      List<Voucher> vouchers = seats.next();
      count.add(union(vouchers), isOfAForker(vouchers.getFirst()));
      vouchers.forEach(voucher -> heartbeats.add(voucher.heartbeat));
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
    var count = new Count(roster, claim.findingCount());
    part.forEach(voucher -> count.add(voucher.support, isOfAForker(voucher)));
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
    Comparator<Voucher> bySize = Comparator.comparingInt(voucher -> bytesOf(voucher.heartbeat));
    List<Voucher> signers =
        seatedIn(roster)
            .map(all -> shortestOf(all, findings, backing))
            .filter(Objects::nonNull)
            .sorted(bySize)
            .toList();
    int needed = backing.seats(roster);
    List<Voucher> proof =
        Stream.concat(
                signers.stream()
                    .filter(this::isOfAForker)
                    .limit(needed - SignerCount.leastUnforked(roster)),
                signers.stream().filter(voucher -> !isOfAForker(voucher)))
            .sorted(bySize)
            .limit(needed)
            .toList();
    return proof.size() == needed ? proof : List.of();
  }

  private @Nullable Voucher shortestOf(List<Voucher> ofSeat, BitSet findings, Backing backing) {
    Voucher shortest = null;
    for (Voucher each : ofSeat) {
      if ((shortest == null || bytesOf(each.heartbeat) < bytesOf(shortest.heartbeat))
          && isWithin(findings, backing.in(each.support))) {
        shortest = each;
      }
    }
    return shortest;
  }

  private Stream<List<Voucher>> seatedIn(Roster roster) {
    return bySeat.values().stream()
        .filter(vouchers -> counts(roster, vouchers.getFirst().heartbeat.reporter()));
  }

  @SuppressWarnings("ReferenceEquality")
  private Count countBy(Roster roster) {
    if (count == null || count.roster != roster) {
      var all = new Count(roster, claim.findingCount());
      seatedIn(roster)
          .forEach(vouchers -> all.add(union(vouchers), isOfAForker(vouchers.getFirst())));
      count = all;
    }
    return count;
  }

  private boolean add(Voucher voucher, int mostPerSeat, int mostBytesPerSeat) {
    int seat = voucher.heartbeat.reporter();
    List<Voucher> before = bySeat.getOrDefault(seat, List.of());
    SeatSupport added = voucher.support.beyond(union(before));
    if (added.isEmpty()) {
      return false;
    }
    var vouchers = new ArrayList<>(before);
    vouchers.removeIf(older -> older.support.beyond(voucher.support).isEmpty());
    vouchers.add(voucher);
    if (vouchers.size() > mostPerSeat || bytesOf(voucher.heartbeat) > mostBytesPerSeat) {
      return false;
    }
    bySeat.put(seat, List.copyOf(vouchers));
    return count != null && counts(count.roster, seat) && count.add(added, hasForked.test(seat));
  }

  private boolean isOfAForker(Voucher voucher) {
    return hasForked.test(voucher.heartbeat.reporter());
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
    return reporter < roster.rows().size() && roster.rows().get(reporter).isSeated();
  }

  private static SeatSupport union(List<Voucher> vouchers) {
    return vouchers.size() == 1
        ? vouchers.getFirst().support
        : vouchers.stream().map(Voucher::support).reduce(SeatSupport.NONE, SeatSupport::and);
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
