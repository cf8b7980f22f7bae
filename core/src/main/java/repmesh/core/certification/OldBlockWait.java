package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.Arrays;
import java.util.BitSet;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * A seat that began with no history and no old disk is blank: it cannot deny the blocks that others
 * have inherited, and its watermark would make them give those up. So it waits while over f seats
 * stand by any. Neither their silence nor its own restart ends that.
 */
final class OldBlockWait {
  private static final String NAME = "old-block-wait";

  private final Disk disk;
  private final SeatVotes votes;
  private final long spanMillis;
  private boolean isBlank;
  private BitSet holders = new BitSet();
  private long startedMillis = NEVER;
  private boolean waits;

  OldBlockWait(Disk disk, SeatVotes votes, long spanMillis) {
    this.disk = disk;
    this.votes = votes;
    this.spanMillis = spanMillis;
  }

  /** Only for a data folder that began under this key. An earlier key's note is not this one's. */
  void begin(boolean beginsBlank) {
    byte[] saved = disk.load(NAME);
    if (saved != null && saved.length > 0 && saved[0] == 1) {
      isBlank = true;
      holders = BitSet.valueOf(Arrays.copyOfRange(saved, 1, saved.length));
    } else if (beginsBlank) {
      isBlank = true;
      save();
    }
  }

  boolean waits() {
    return waits;
  }

  void review(Roster inForce, long nowMillis) {
    if (!isBlank) {
      return;
    }
    startedMillis = startedMillis == NEVER ? nowMillis : startedMillis;
    var next = new BitSet();
    for (Reporter seat : inForce.seats()) {
      next.set(seat.number(), mayHoldAny(seat.number(), nowMillis));
    }
    waits = next.cardinality() > inForce.liarsAtMost();
    if (!next.equals(holders)) {
      holders = next;
      save();
    }
  }

  /** The mesh has made progress, or an operator has given the blocks up. */
  void end() {
    if (isBlank) {
      isBlank = false;
      waits = false;
      save();
    }
  }

  /** A seat's last word stands until every block that it could have had then has ended. */
  private boolean mayHoldAny(int seat, long nowMillis) {
    return votes.stampMillis(seat) == NEVER
        ? holders.get(seat) && nowMillis - startedMillis < spanMillis
        : votes.standsByOldBlocks(seat) && nowMillis - votes.stampMillis(seat) < spanMillis;
  }

  private void save() {
    var out = new ByteWriter();
    out.flag(isBlank);
    out.raw(holders.toByteArray());
    disk.save(NAME, out.toBytes());
    disk.syncSoon(() -> {});
  }
}
