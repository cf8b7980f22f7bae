package repmesh.lab.rig;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Cursor;

/**
 * The seats that have the real node in their decision lane. They ask at the pace of nodes whose own
 * tally is current, and use nothing of an answer but its cursor.
 */
final class LaneReaders {
  /** Between two questions, for each member of a lane. */
  private static final long MILLIS_PER_MEMBER = 32;

  private static final int PACED_MEMBERS = 32;
  private static final int MOST_WAITING_ROWS = 1 << 17;
  private static final long TIMEOUT_MILLIS = 2_000;

  /** One of them starts from cursor 0 this often, as if every node restarted about once an hour. */
  private static final long RESTART_MILLIS = 100_000;

  private final Strand wire;
  private final Exchange exchange;
  private final SplittableRandom random = new SplittableRandom();
  private final Int2ObjectMap<Reader> readers = new Int2ObjectLinkedOpenHashMap<>();

  private final class Reader {
    final int seat;
    Cursor cursor = Cursor.START;

    /** Where to go on from, once a reading of several answers has ended. */
    long nextSerial;

    @Nullable AskChanges open;

    Reader(int seat) {
      this.seat = seat;
    }

    void ask() {
      long request = random.nextLong();
      open = new AskChanges(request, cursor, MOST_WAITING_ROWS / pacedMembers(), new byte[0]);
      repeat(request);
    }

    void repeat(long request) {
      if (open != null && open.request() == request) {
        exchange.send(seat, open);
        wire.after(TIMEOUT_MILLIS, () -> repeat(request));
      }
    }

    void take(Changes answer) {
      if (open == null || open.request() != answer.request()) {
        return;
      }
      Cursor next = answer.next();
      Cursor from = next.epoch() == open.cursor().epoch() ? open.cursor() : Cursor.START;
      open = null;
      nextSerial = from.resumeAfter() == null ? next.serial() : nextSerial;
      boolean hasEnded = next.resumeAfter() == null;
      cursor = new Cursor(next.epoch(), hasEnded ? nextSerial : from.serial(), next.resumeAfter());
      wire.after(hasEnded ? periodMillis() : 0, this::ask);
    }
  }

  LaneReaders(Strand wire, Exchange exchange) {
    this.wire = wire;
    this.exchange = exchange;
  }

  void start(List<Integer> seats) {
    seats.forEach(seat -> readers.put(seat.intValue(), new Reader(seat)));
    readers.values().forEach(reader -> wire.after(random.nextLong(periodMillis()), reader::ask));
    wire.every(
        RESTART_MILLIS,
        RESTART_MILLIS,
        () ->
            readers.get(seats.get(random.nextInt(seats.size())).intValue()).cursor = Cursor.START);
  }

  void take(int seat, Changes answer) {
    Reader reader = readers.get(seat);
    if (reader != null) {
      reader.take(answer);
    }
  }

  private long periodMillis() {
    return MILLIS_PER_MEMBER * pacedMembers();
  }

  private int pacedMembers() {
    return Math.max(PACED_MEMBERS, readers.size());
  }
}
