package repmesh.core.replication.finality;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Reporter;

/**
 * The logs whose last pages an earlier version may have acknowledged on the marks of a bare
 * majority. Their ends and final heads take the counts that meet any majority.
 *
 * <p>In half the checkpoints, a seat endorses no head of such a log below what it had marked at its
 * start. So a final head there, with an honest endorser from each such majority, covers those
 * pages, and ends all this. In the others, the pages before a split can turn final.
 */
final class InheritedLogs {
  /** Begins the file of marks. Earlier ones began with a count of logs, which is never so high. */
  private static final long TAG = Reporter.LIMIT + 1L;

  /** The same, from a seat that had lost that file. */
  private static final long TAG_AFTER_LOSS = TAG + 1;

  /** For each log, the lowest page that this seat may endorse. */
  private final Map<Integer, Long> floors = new TreeMap<>();

  static boolean areListedIn(byte[] file) {
    return new ByteReader(file).number() >= TAG;
  }

  static boolean followsALoss(byte[] file) {
    return new ByteReader(file).number() == TAG_AFTER_LOSS;
  }

  static boolean floorsHoldIn(Hash checkpoint) {
    return (checkpoint.a() & 1) == 0;
  }

  void add(int log) {
    floors.put(log, Long.MAX_VALUE);
  }

  Set<Integer> logs() {
    return new TreeSet<>(floors.keySet());
  }

  boolean contains(int log) {
    return floors.containsKey(log);
  }

  /** Called once all that the seat has saved of its marks is read. */
  void setFloors(IntToLongFunction lastMarked) {
    floors.replaceAll((log, _) -> lastMarked.applyAsLong(log));
  }

  boolean mayEndorse(Hash checkpoint, Checkpoint.Row row) {
    return !floorsHoldIn(checkpoint) || row.head().number() >= floors.getOrDefault(row.log(), 0L);
  }

  void remove(int log) {
    floors.remove(log);
  }

  void read(ByteReader in) {
    in.number();
    in.list(Reporter.LIMIT, Reporter::readNumber).forEach(this::add);
  }

  void write(ByteWriter out, boolean followsALoss) {
    out.number(followsALoss ? TAG_AFTER_LOSS : TAG);
    out.list(floors.keySet(), (log, to) -> to.number(log));
  }
}
