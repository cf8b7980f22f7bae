package repmesh.lab.arena.play;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** A mesh's seats, and which of them lie. Signatures play no part, so keys are only names. */
public record ArenaSeats(Roster roster, List<Integer> liars, List<Integer> honest) {
  private static final int SITES = 40;

  /** The liars are scattered at random. */
  public static ArenaSeats scattered(int seats, int liars, long seed) {
    var order = new ArrayList<>(IntStream.range(0, seats).boxed().toList());
    Collections.shuffle(order, new SplittableRandom(seed));
    return of(order, liars);
  }

  /** The liars fill whole sites, the smallest first, so that they hold as many as they can. */
  static ArenaSeats bySite(int seats, int liars) {
    return of(IntStream.range(0, seats).boxed().toList(), liars);
  }

  public int seats() {
    return roster.seatCount();
  }

  /** The number of a liar's guest. */
  static int guest(int liar, int place) {
    return Reporter.FIRST_GUEST + liar * Reporter.GUESTS_PER_SEAT + place;
  }

  /** Everyone, once each liar has invited so many guests. */
  public Directory directory(int guestsPerLiar) {
    var invitations = new ArrayList<Invitation>();
    for (int liar : liars) {
      for (int place = 0; place < guestsPerLiar; place++) {
        int guest = guest(liar, place);
        invitations.add(new Invitation(guest, key(guest), "guest-" + guest, new byte[0]));
      }
    }
    return new Directory(roster).with(invitations);
  }

  private static ArenaSeats of(List<Integer> order, int liars) {
    int seats = order.size();
    var founders = new ArrayList<Roster.Applicant>();
    for (int seat = 0; seat < seats; seat++) {
      int site = (int) (SITES * Math.sqrt((double) seat / seats));
      founders.add(new Roster.Applicant(key(seat), "sensor-" + seat, "site-" + site, "arena"));
    }
    return new ArenaSeats(
        Roster.found(new Charter("arena", List.of(key(-1)), 1), founders),
        order.subList(0, liars).stream().sorted().toList(),
        order.subList(liars, seats).stream().sorted().toList());
  }

  private static Key key(int number) {
    return new Key(ByteBuffer.allocate(Key.BYTES).putInt(number).array());
  }
}
