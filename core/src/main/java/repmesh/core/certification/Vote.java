package repmesh.core.certification;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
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
 * @param isCut whether it has more tips than it names, so that nobody can tell from it what it
 *     holds
 * @param hasForgotten whether it has lost claims that it may have named. Nobody meets such a vote
 */
public record Vote(
    long watermarkMillis,
    List<ClaimRef> named,
    List<ClaimRef> endorsed,
    boolean isCut,
    boolean hasForgotten) {
  /** In each list. */
  public static final int MAX_REFS = 64;

  /** The same in a small mesh as at 3,000 seats, so that it meets the same limits. */
  static final int MAX_BYTES = 4 << 10;

  /** The watermark or the mark of a cut, and the lengths of the lists. */
  private static final int FIXED_BYTES = 10;

  /** One that names all its seat's tips. */
  public Vote(long watermarkMillis, List<ClaimRef> named, List<ClaimRef> endorsed) {
    this(watermarkMillis, named, endorsed, false, false);
  }

  Vote forgotten() {
    return new Vote(Timing.NEVER, named, endorsed, isCut, true);
  }

  /**
   * The first of both lists that fit. A third of the room is kept for endorsements, since only they
   * can join the tips. A watermark is good only with all that it rests on.
   */
  static Vote within(
      int mostBytes, long watermarkMillis, List<ClaimRef> tips, List<ClaimRef> endorsed) {
    List<ClaimRef> named = named(mostBytes, tips);
    boolean isCut = named.size() < tips.size();
    return new Vote(
        isCut ? Timing.NEVER : watermarkMillis,
        named,
        endorsed(mostBytes - FIXED_BYTES - ClaimRef.bytesOf(named), endorsed),
        isCut,
        false);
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
  private static List<ClaimRef> endorsed(int room, List<ClaimRef> all) {
    if (ClaimRef.firstWithin(room, MAX_REFS, all).size() == all.size()) {
      return all;
    }
    // The newest stays whole, or a vote that names much could endorse no long mask at all.
    int spare = Math.clamp(room - ClaimRef.bytesOf(all.subList(0, 1)), 0, room / 2);
    int kept = Math.min(spare, ClaimRef.bytesOf(inBrief(all)));
    var refs = new ArrayList<>(ClaimRef.firstWithin(room - kept, MAX_REFS, all));
    refs.addAll(inBrief(all.subList(refs.size(), all.size())));
    return ClaimRef.firstWithin(room, MAX_REFS, refs);
  }

  private static List<ClaimRef> inBrief(List<ClaimRef> refs) {
    return refs.stream().flatMap(ref -> Stream.ofNullable(ref.inBrief())).limit(MAX_REFS).toList();
  }

  /** The heartbeat's other sections need room too. */
  static int mostBytes(Roster roster) {
    return Math.min(MAX_BYTES, Ballot.mostBytesPerSeat(roster) * 2 / 3);
  }

  /** To name a finding is to vouch for it too. */
  List<ClaimRef> vouchedFor() {
    return new AbstractList<>() {
      @Override
      public ClaimRef get(int index) {
        return index < named.size() ? named.get(index) : endorsed.get(index - named.size());
      }

      @Override
      public int size() {
        return named.size() + endorsed.size();
      }
    };
  }

  /** All that it vouches for in that claim, or null if nothing. The mask is never changed. */
  @Nullable BitSet maskFor(ClaimId id) {
    BitSet all = null;
    for (ClaimRef ref : vouchedFor()) {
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
    return readAfter(in.number(), in);
  }

  static Vote readAfter(long watermarkMillis, ByteReader in) {
    return new Vote(
        watermarkMillis,
        in.list(MAX_REFS, ClaimRef::read),
        in.list(MAX_REFS, ClaimRef::read),
        in.remaining() > 0 && in.flag(),
        in.remaining() > 0 && in.flag());
  }

  public void write(ByteWriter out) {
    out.number(watermarkMillis);
    out.list(named, ClaimRef::write);
    out.list(endorsed, ClaimRef::write);
    if (isCut || hasForgotten) {
      out.flag(isCut);
      out.flag(hasForgotten);
    }
  }
}
