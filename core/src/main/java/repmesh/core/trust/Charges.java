package repmesh.core.trust;

import java.util.Arrays;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;

/**
 * The most errors that {@link Opinions} have held against each seat, less one for every minute
 * since. Opinions lapse and are never saved; this is what lasts of them.
 */
final class Charges {
  private int[] bySeat = {};

  /** What this node's own opinions last came to. */
  private int[] opined = {};

  /** By how much those exceeded the peers' charges at the last comparison, and at the last two. */
  private int[] lastExcess = {};

  private int[] lastingExcess = {};
  private int minute;

  void resize(int rows) {
    bySeat = Arrays.copyOf(bySeat, Math.max(rows, bySeat.length));
    opined = Arrays.copyOf(opined, bySeat.length);
    lastExcess = Arrays.copyOf(lastExcess, bySeat.length);
    lastingExcess = Arrays.copyOf(lastingExcess, bySeat.length);
  }

  /** In {@link Debt#ERROR}s. */
  int of(int seat) {
    return seat < bySeat.length ? bySeat[seat] : 0;
  }

  void raise(int seat, long errors) {
    opined[seat] = Math.clamp(errors, 0, Debt.MOST);
    lastingExcess[seat] = Math.min(lastingExcess[seat], opined[seat]);
    bySeat[seat] = Math.max(bySeat[seat], opined[seat] - lastingExcess[seat]);
  }

  /**
   * Stands in for {@link #raise} while old confirmations are heard again, which the peers' charges
   * include already. A higher charge on one seat can excuse another, so it is not on the safe side.
   */
  void discount(int seat, long errors) {
    opined[seat] = Math.clamp(errors, 0, Debt.MOST);
    lastExcess[seat] = Math.max(0, opined[seat] - bySeat[seat]);
    lastingExcess[seat] = lastExcess[seat];
  }

  /**
   * Comes just after {@link #adopt}. Opinions depend on the order of hearing, and harsher ones
   * would undo each adoption at once. An excess that shows only once may be news that peers have
   * yet to hear.
   */
  void discountLastingExcess() {
    for (int seat = 0; seat < bySeat.length; seat++) {
      int excess = Math.max(0, opined[seat] - bySeat[seat]);
      lastingExcess[seat] = Math.min(excess, lastExcess[seat]);
      lastExcess[seat] = excess;
    }
  }

  /** No seat is charged with less than is left of those. */
  void raiseTo(Charges least) {
    int minutes = Math.max(0, minute - least.minute);
    Arrays.setAll(bySeat, seat -> Math.max(bySeat[seat], after(least.of(seat), minutes)));
  }

  int minute() {
    return minute;
  }

  void advance(long nowMillis) {
    int now = Minutes.of(nowMillis);
    if (now > minute) {
      Arrays.setAll(bySeat, seat -> after(bySeat[seat], now - minute));
    }
    minute = now;
  }

  void write(ByteWriter out) {
    out.number(minute);
    out.number(bySeat.length);
    for (int errors : bySeat) {
      out.number(errors);
    }
  }

  static Charges read(ByteReader in) {
    var charges = new Charges();
    charges.minute = in.integer();
    charges.resize(in.upTo(Math.min(Reporter.FIRST_GUEST, in.remaining())));
    Arrays.setAll(charges.bySeat, _ -> in.upTo(Debt.MOST));
    return charges;
  }

  /** Takes the peers' word, as far as liars cannot have shaped it. */
  void adopt(List<Charges> peers, int liarsAtMost) {
    var poll = new Poll(peers.size(), liarsAtMost);
    for (int seat = 0; seat < bySeat.length; seat++) {
      for (Charges peer : peers) {
        poll.add(after(peer.of(seat), Math.max(0, minute - peer.minute)));
      }
      bySeat[seat] = poll.close(bySeat[seat]);
    }
  }

  private static int after(int errors, int minutes) {
    return (int) Math.max(0, errors - (long) minutes * Debt.ERROR);
  }
}
