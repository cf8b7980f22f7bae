package repmesh.core.certification;

import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;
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
 */
public record Vote(long watermarkMillis, List<ClaimRef> named, List<ClaimRef> endorsed) {
  /** In each list. */
  public static final int MAX_REFS = 64;

  /** The same in a small mesh as at 3,000 seats, so that it meets the same limits. */
  static final int MAX_BYTES = 4 << 10;

  /** The watermark, and the lengths of the lists. */
  private static final int FIXED_BYTES = 10;

  /**
   * The first of both lists that fit. A third of the room is kept for endorsements, since only they
   * can join the tips. A watermark is good only with all that it rests on.
   */
  static Vote within(
      int mostBytes, long watermarkMillis, List<ClaimRef> tips, List<ClaimRef> endorsed) {
    List<ClaimRef> named = ClaimRef.firstWithin(mostBytes * 2 / 3, MAX_REFS, tips);
    return new Vote(
        named.size() == tips.size() ? watermarkMillis : Timing.NEVER,
        named,
        ClaimRef.firstWithin(
            mostBytes - FIXED_BYTES - ClaimRef.bytesOf(named), MAX_REFS, endorsed));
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
        watermarkMillis, in.list(MAX_REFS, ClaimRef::read), in.list(MAX_REFS, ClaimRef::read));
  }

  public void write(ByteWriter out) {
    out.number(watermarkMillis);
    out.list(named, ClaimRef::write);
    out.list(endorsed, ClaimRef::write);
  }
}
