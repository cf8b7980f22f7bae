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
  private int minute;

  void resize(int rows) {
    bySeat = Arrays.copyOf(bySeat, Math.max(rows, bySeat.length));
  }

  /** In {@link Debt#ERROR}s. */
  int of(int seat) {
    return seat < bySeat.length ? bySeat[seat] : 0;
  }

  void raise(int seat, long errors) {
    bySeat[seat] = Math.clamp(errors, bySeat[seat], Debt.MOST);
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
