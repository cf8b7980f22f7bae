package repmesh.core.trust;

import java.util.Arrays;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;

/**
 * One peer's {@link Ledger#openCounts}, read a seat at a time so that a hundred of them take little
 * room. What is missing or malformed reads as 0, as a liar might have said anyway.
 */
final class OpenCounts {
  private final ByteReader in;
  private final int[] counts = new int[Account.COUNTS];
  private final long shift;

  OpenCounts(ByteReader in, int firstOpen) {
    this.in = in;
    shift = 2L * ((long) firstOpen - next());
  }

  void nextSeat() {
    Arrays.setAll(counts, _ -> next());
  }

  /** By the reader's open minutes, which may have moved on since the peer wrote. */
  int count(int index) {
    long theirs = index + shift;
    return theirs >= 0 && theirs < counts.length ? counts[(int) theirs] : 0;
  }

  private int next() {
    try {
      return in.remaining() == 0 ? 0 : in.integer();
    } catch (MalformedException _) {
      return 0;
    }
  }
}
