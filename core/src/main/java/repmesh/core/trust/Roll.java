package repmesh.core.trust;

/**
 * The verdicts of one stance on one prefix, as sets of seats: a bit for each, in words. A seat is
 * in a set once, however often it has spoken.
 */
final class Roll {
  private static final int SEAT_BITS = 16;

  /** The first {@link #called} of them are stamped up to {@link #calledUpToMillis}. */
  private final long[] verdicts;

  private final int words;
  private long[] calledSeats = {};
  private int called;
  private long calledUpToMillis = Long.MAX_VALUE;

  /** Keeps the array, each element of which is made by {@link #verdict}. */
  Roll(long[] verdicts, int rows) {
    this.verdicts = verdicts;
    this.words = wordsFor(rows);
  }

  static long verdict(int seat, long stampMillis) {
    return stampMillis << SEAT_BITS | seat;
  }

  static int wordsFor(int rows) {
    return Math.ceilDiv(rows, Long.SIZE);
  }

  int size() {
    return verdicts.length;
  }

  /**
   * The seats with a verdict up to a time, good until the next call. Confirmations are heard by
   * their stamps, so as a rule only the few verdicts that the last call left need a look.
   */
  long[] seatsUpTo(long millis) {
    if (millis < calledUpToMillis) {
      calledSeats = new long[words];
      called = 0;
    }
    calledUpToMillis = millis;
    for (int i = called; i < verdicts.length; i++) {
      long verdict = verdicts[i];
      if (verdict >> SEAT_BITS <= millis) {
        add(verdict, calledSeats);
        verdicts[i] = verdicts[called];
        verdicts[called++] = verdict;
      }
    }
    return calledSeats;
  }

  long[] seatsBetween(long afterMillis, long upToMillis) {
    var seats = new long[words];
    for (long verdict : verdicts) {
      long stampMillis = verdict >> SEAT_BITS;
      if (stampMillis > afterMillis && stampMillis <= upToMillis) {
        add(verdict, seats);
      }
    }
    return seats;
  }

  private static void add(long verdict, long[] seats) {
    int seat = (int) verdict & ((1 << SEAT_BITS) - 1);
    seats[seat / Long.SIZE] |= 1L << seat;
  }
}
