package repmesh.core.certification;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;
import repmesh.core.roster.Roster;

/**
 * A seat's section of its heartbeat.
 *
 * @param watermarkMillis every block in its reach by this time is certified, in what it names
 * @param named its newest certified claims
 * @param endorsed findings that its own evidence bears out, and that have no certificate yet
 * @param counted findings for which it has seen W - f seats vouch in time
 * @param namedAtMillis when what it names was all that it held: {@link #NOW}, an earlier time, or
 *     NEVER if the list is cut
 * @param hasForgotten whether it has lost claims that it may have named. Nobody meets such a vote
 */
public record Vote(
    long watermarkMillis,
    List<ClaimRef> named,
    List<ClaimRef> endorsed,
    List<ClaimRef> counted,
    long namedAtMillis,
    boolean hasForgotten) {
  static final long NOW = Long.MAX_VALUE;

  /** The time of a vote that has no list of counts, which only saved certificates still hold. */
  static final long BEFORE_COUNTS = 1;

  /** Vouches for nothing, and is met by nobody. */
  static final Vote NONE =
      new Vote(Timing.NEVER, List.of(), List.of(), List.of(), Timing.NEVER, false);

  /** In each list. */
  public static final int MAX_REFS = 64;

  /** Until about 2,000 seats, from where a certificate must shrink its votes to fit a frame. */
  static final int MAX_BYTES = 4 << 10;

  /** Two times, two flags, and the lengths of the lists. */
  private static final int FIXED_BYTES = 20;

  /** One that names all its seat's tips. */
  public Vote(
      long watermarkMillis, List<ClaimRef> named, List<ClaimRef> endorsed, List<ClaimRef> counted) {
    this(watermarkMillis, named, endorsed, counted, NOW, false);
  }

  /** A third of the room is kept for the other lists. A watermark needs all that it rests on. */
  static Vote naming(int mostBytes, long watermarkMillis, List<ClaimRef> tips, long atMillis) {
    List<ClaimRef> named = named(mostBytes, tips);
    return named.size() < tips.size()
        ? new Vote(Timing.NEVER, named, List.of(), List.of(), Timing.NEVER, false)
        : new Vote(watermarkMillis, named, List.of(), List.of(), atMillis, false);
  }

  /**
   * Fills the rest of the room, the newest claims first. Long counts go before all, in the order
   * given, or new claims would crowd them out and none would be certified.
   */
  Vote with(int mostBytes, List<ClaimRef> toEndorse, List<ClaimRef> toCount) {
    List<Said> all =
        Stream.concat(
                toCount.stream().map(ref -> new Said(ref, true)),
                toEndorse.stream().map(ref -> new Said(ref, false)))
            .toList();
    Stream<Said> rest = all.stream().filter(said -> !said.isLongCount()).sorted(Said.NEWEST_FIRST);
    all = Stream.concat(all.stream().filter(Said::isLongCount), rest).toList();
    List<Said> said = within(mostBytes - FIXED_BYTES - ClaimRef.bytesOf(named), all);
    return new Vote(
        watermarkMillis,
        named,
        said.stream().filter(each -> !each.isCount).map(Said::ref).toList(),
        said.stream().filter(Said::isCount).map(Said::ref).toList(),
        namedAtMillis,
        hasForgotten);
  }

  Vote forgotten() {
    return new Vote(Timing.NEVER, named, endorsed, counted, namedAtMillis, true);
  }

  private record Said(ClaimRef ref, boolean isCount) {
    static final Comparator<Said> NEWEST_FIRST =
        Comparator.comparing(said -> said.ref.id(), Comparator.reverseOrder());

    boolean isLongCount() {
      return isCount && !ref.isBrief();
    }
  }

  static boolean canName(int mostBytes, List<ClaimRef> tips) {
    return named(mostBytes, tips).size() == tips.size();
  }

  /**
   * Tips that do not all fit take turns. Nobody would fetch one that is never named, nor endorse
   * the claims that have it as a parent.
   */
  static List<ClaimRef> inTurns(int mostBytes, List<ClaimRef> tips, long nowMillis) {
    var turned = new ArrayList<>(tips);
    if (!canName(mostBytes, tips)) {
      Collections.rotate(turned, Math.floorMod(nowMillis / Timing.SPREAD_MILLIS, tips.size()));
    }
    return turned;
  }

  private static List<ClaimRef> named(int mostBytes, List<ClaimRef> tips) {
    return ClaimRef.firstWithin(mostBytes * 2 / 3, MAX_REFS, tips);
  }

  /** Liars can always have the newest claims, so long masks leave room for the rest in brief. */
  private static List<Said> within(int room, List<Said> all) {
    if (first(room, all).size() == all.size()) {
      return all;
    }
    // The newest stays whole, or a vote that names much could endorse no long mask at all.
    int spare = Math.clamp(room - bytesOf(all.subList(0, 1)), 0, room / 2);
    int kept = Math.min(spare, bytesOf(inBrief(all)));
    var said = new ArrayList<>(first(room - kept, all));
    said.addAll(inBrief(all.subList(said.size(), all.size())));
    return first(room, said);
  }

  private static List<Said> first(int room, List<Said> all) {
    return all.subList(0, ClaimRef.firstWithin(room, MAX_REFS, refsOf(all)).size());
  }

  private static int bytesOf(List<Said> all) {
    return ClaimRef.bytesOf(refsOf(all));
  }

  private static List<ClaimRef> refsOf(List<Said> all) {
    return all.stream().map(Said::ref).toList();
  }

  private static List<Said> inBrief(List<Said> all) {
    return all.stream()
        .sorted(Said.NEWEST_FIRST)
        .flatMap(
            said -> Stream.ofNullable(said.ref.inBrief()).map(ref -> new Said(ref, said.isCount)))
        .limit(MAX_REFS)
        .toList();
  }

  /** The heartbeat's other sections need room too. */
  static int mostBytes(Roster roster) {
    return Math.min(MAX_BYTES, Ballot.mostBytesPerSeat(roster) * 2 / 3);
  }

  /** To name or count a finding is to vouch for it too. */
  List<ClaimRef> vouchedFor() {
    var all = new ArrayList<>(named);
    all.addAll(endorsed);
    all.addAll(counted);
    return all;
  }

  /** All that it vouches for in that claim, or null if nothing. The mask is never changed. */
  @Nullable BitSet maskFor(ClaimId id) {
    return maskIn(vouchedFor(), id);
  }

  static @Nullable BitSet maskIn(List<ClaimRef> refs, ClaimId id) {
    BitSet all = null;
    for (ClaimRef ref : refs) {
      if (!ref.id().equals(id)) {
        continue;
      }
      if (all == null) {
        all = ref.mask();
      } else {
        all = (BitSet) all.clone();
        all.or(ref.mask());
      }
    }
    return all;
  }

  public static Vote read(ByteReader in) {
    return readAfter(in.number(), in, ClaimRef::read);
  }

  static Vote readAfter(long watermarkMillis, ByteReader in, Function<ByteReader, ClaimRef> ref) {
    List<ClaimRef> named = in.list(MAX_REFS, ref);
    List<ClaimRef> endorsed = in.list(MAX_REFS, ref);
    boolean isEarlier = in.remaining() > 0 && in.flag();
    boolean hasForgotten = in.remaining() > 0 && in.flag();
    if (in.remaining() == 0) {
      return new Vote(watermarkMillis, named, endorsed, List.of(), BEFORE_COUNTS, hasForgotten);
    }
    List<ClaimRef> counted = in.list(MAX_REFS, ref);
    return new Vote(
        watermarkMillis, named, endorsed, counted, isEarlier ? in.number() : NOW, hasForgotten);
  }

  public void write(ByteWriter out) {
    out.number(watermarkMillis);
    out.list(named, ClaimRef::write);
    out.list(endorsed, ClaimRef::write);
    out.flag(namedAtMillis != NOW);
    out.flag(hasForgotten);
    out.list(counted, ClaimRef::write);
    if (namedAtMillis != NOW) {
      out.number(namedAtMillis);
    }
  }
}
