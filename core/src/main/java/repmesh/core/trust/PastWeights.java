package repmesh.core.trust;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * The weights that seats have risen from, and the counts of seats that the roster has shrunk from.
 * Verdicts that had expired by then gain nothing from either.
 *
 * <p>A change is dated when this node sees it. So for a time in which it was down, it goes by the
 * worse of before and after, or by what its peers remember.
 */
public final class PastWeights {
  /** A weight that was risen from is rounded down to a multiple of this. */
  private static final int UNIT = Weights.FULL / 64;

  private static final int MOST_UNITS = Weights.FULL / UNIT;

  /** By seat: how many units it was under full weight. */
  private final List<SlidingMaximum> deficits = new ArrayList<>();

  private SlidingMaximum seatCounts = new SlidingMaximum();

  // As of the last note, and the seats that have joined since.
  private int[] lastDeficits = {};
  private int lastSeatCount;
  private BitSet lastSeats = new BitSet();

  /** The most that the seat counts for, with verdicts that expired at that time. */
  public int ceiling(int seat, long expiredMillis) {
    return seat < deficits.size()
        ? Weights.FULL - UNIT * deficits.get(seat).since(expiredMillis)
        : Weights.FULL;
  }

  /** The most seats that have counted since then, as far as is known. */
  public int mostSeats(long expiredMillis) {
    return Math.max(lastSeatCount, seatCounts.since(expiredMillis));
  }

  public void forgetBefore(long millis) {
    seatCounts.forgetBefore(millis);
    deficits.forEach(it -> it.forgetBefore(millis));
  }

  /** A seat counts from its date, however late that is known, and so beside all retired since. */
  void admit(Roster roster) {
    if (lastSeats.isEmpty()) {
      return;
    }
    for (Reporter key : roster.seats()) {
      if (!lastSeats.get(key.seat())) {
        seatCounts.raiseAfter(key.countsFromMillis());
        lastSeatCount = Math.min(lastSeatCount + 1, roster.rows().size());
        lastSeats.set(key.seat());
      }
    }
  }

  /** An earlier version saved which keys counted only with its decisions. */
  public void recall(BitSet keys, Roster roster) {
    if (lastSeats.isEmpty() && lastSeatCount > 0) {
      keys.stream()
          .filter(key -> key < roster.rows().size())
          .forEach(key -> lastSeats.set(roster.rows().get(key).seat()));
      admit(roster);
    }
  }

  /** A rise lasts until it is attested, since this node's own tally does not use it sooner. */
  void note(Weights table, Roster roster, long nowMillis) {
    resize(roster.rows().size());
    int[] next = new int[deficits.size()];
    for (Reporter key : roster.seats()) {
      int seat = key.seat();
      next[seat] = Weights.FULL - table.attested(seat);
      if (seat < lastDeficits.length && Weights.FULL - table.of(seat) < lastDeficits[seat]) {
        deficits.get(seat).add(Math.ceilDiv(lastDeficits[seat], UNIT), nowMillis);
      }
    }
    if (roster.seatCount() < lastSeatCount) {
      seatCounts.add(lastSeatCount, nowMillis);
    }
    lastSeats.clear();
    roster.seats().forEach(key -> lastSeats.set(key.seat()));
    lastDeficits = next;
    lastSeatCount = roster.seatCount();
  }

  /** Takes the peers' {@link #write}, as far as liars cannot have shaped it. */
  void adopt(List<ByteReader> shown, int rows, int liarsAtMost) {
    var peers = new ArrayList<PastWeights>();
    for (ByteReader in : shown) {
      try {
        var peer = new PastWeights();
        peer.read(in, rows);
        peers.add(peer);
      } catch (MalformedException _) {
        // A liar's. The others decide.
      }
    }
    resize(rows);
    seatCounts.adopt(peers.stream().map(peer -> peer.seatCounts).toList(), liarsAtMost);
    IntStream.range(0, rows)
        .forEach(seat -> {
          List<SlidingMaximum> ofTheSeat =
              peers.stream()
                  .filter(peer -> seat < peer.deficits.size())
                  .map(peer -> peer.deficits.get(seat))
                  .toList();
          deficits.get(seat).adopt(ofTheSeat, liarsAtMost);
        });
  }

  void addRisesOf(PastWeights other) {
    resize(other.deficits.size());
    for (int seat = 0; seat < other.deficits.size(); seat++) {
      deficits.get(seat).adopt(List.of(other.deficits.get(seat)), 0);
    }
  }

  /** For a peer. */
  void write(ByteWriter out) {
    seatCounts.write(out);
    out.list(deficits, SlidingMaximum::write);
  }

  /** For this node's own disk. */
  void save(ByteWriter out) {
    write(out);
    out.number(lastSeatCount);
    out.number(lastDeficits.length);
    Arrays.stream(lastDeficits).forEach(out::number);
    out.bytes(lastSeats.toByteArray());
  }

  void restore(ByteReader in) {
    read(in, Reporter.FIRST_GUEST);
    lastSeatCount = in.upTo(Reporter.FIRST_GUEST);
    lastDeficits = new int[in.upTo(deficits.size())];
    Arrays.setAll(lastDeficits, _ -> in.upTo(Weights.FULL));
    // An earlier version did not save which seats they were.
    lastSeats = in.remaining() > 0 ? BitSet.valueOf(in.bytes()) : new BitSet();
  }

  private void read(ByteReader in, int mostRows) {
    seatCounts = SlidingMaximum.read(in, mostRows);
    deficits.clear();
    for (int left = Math.min(mostRows, in.integer()); left > 0; left--) {
      deficits.add(SlidingMaximum.read(in, MOST_UNITS));
    }
  }

  private void resize(int rows) {
    while (deficits.size() < rows) {
      deficits.add(new SlidingMaximum());
    }
  }
}
