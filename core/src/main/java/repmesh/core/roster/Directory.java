package repmesh.core.roster;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everyone a node knows of: a roster, and the guests of its seats. Immutable. */
public final class Directory {
  /** What follows from the roster alone, and is not worked out again for each guest. */
  private record Seats(Cells cells, Holders holders, Map<Key, Reporter> byKey, Set<String> names) {
    static Seats of(Roster roster) {
      var cells = new Cells(roster);
      var seats = new Seats(cells, new Holders(roster, cells), new TreeMap<>(), new TreeSet<>());
      for (Reporter row : roster.rows()) {
        seats.byKey.putIfAbsent(row.key(), row);
        seats.names.add(plain(row.name()));
      }
      return seats;
    }
  }

  private final Roster roster;
  private final Seats seats;

  /** Retired keys that a handover may still need. Never changed. */
  private final BitSet leaving;

  /** In the order in which they came. */
  private final Map<Integer, Invitation> invitations;

  /** Every page looks its author up several times. */
  private final Reporter[] rows;

  /** Of the rows, since each step to one would miss the cache. Never changed. */
  private final BitSet admitted = new BitSet();

  private final Int2ObjectMap<Reporter> guests = new Int2ObjectOpenHashMap<>();
  private final List<Reporter> reporters;
  private final Map<Key, Reporter> guestsByKey = new TreeMap<>();

  /** Only the keys that have several numbers. */
  private final Map<Key, List<Reporter>> sharingAKey = new TreeMap<>();

  public Directory(Roster roster) {
    this(roster, Seats.of(roster), Map.of(), new BitSet());
  }

  private Directory(
      Roster roster, Seats seats, Map<Integer, Invitation> invitations, BitSet leaving) {
    this.leaving = leaving;
    this.roster = roster;
    this.seats = seats;
    this.invitations = invitations;
    this.rows = roster.rows().toArray(Reporter[]::new);
    for (int row = 0; row < rows.length; row++) {
      admitted.set(row, admits(rows[row]));
    }
    for (Invitation invitation : invitations.values()) {
      Reporter first = find(invitation.key());
      Reporter guest = guest(invitation, first != null);
      guests.put(guest.number(), guest);
      if (first == null) {
        guestsByKey.put(guest.key(), guest);
      } else {
        sharingAKey.computeIfAbsent(first.key(), _ -> new ArrayList<>(List.of(first))).add(guest);
      }
    }
    reporters = new ArrayList<>(roster.rows());
    guests.values().stream()
        .sorted(Comparator.comparingInt(Reporter::number))
        .forEach(reporters::add);
  }

  public Directory with(Roster next) {
    return new Directory(next, Seats.of(next), invitations, leaving);
  }

  /** The seats in force, and those of terms that are sealed for, stay until the handover ends. */
  public Directory under(Roster inForce, List<Roster> sealed) {
    var keys = new BitSet();
    if (!Forced.is(roster) || roster.version() <= inForce.version()) {
      Stream.concat(Stream.of(inForce), sealed.stream())
          .flatMap(it -> it.seats().stream())
          .filter(seat -> seat.number() < rows.length && rows[seat.number()].retired())
          .filter(seat -> rows[seat.number()].key().equals(seat.key()))
          .forEach(seat -> keys.set(seat.number()));
    }
    return keys.equals(leaving) ? this : new Directory(roster, seats, invitations, keys);
  }

  /** Whether it may have links, and its heartbeats and pages spread. */
  public boolean admits(@Nullable Reporter reporter) {
    return reporter != null && (!reporter.retired() || leaving.get(reporter.number()));
  }

  /** The same, by its number. */
  public boolean admits(int number) {
    return (number >= 0 && number < rows.length) ? admitted.get(number) : admits(find(number));
  }

  /** The cell of a seat that counts, and otherwise -1. */
  public int cellOfSeat(int number) {
    return number >= 0 && roster.isSeated(number) ? seats.cells.cellOfRow(number) : -1;
  }

  /**
   * Adds invitations that have been checked. A place that is taken stays with its guest, and a key
   * with its first place: any seat can sign an invitation for another's guest.
   */
  public Directory with(List<Invitation> more) {
    var next = new LinkedHashMap<>(invitations);
    more.forEach(invitation -> next.putIfAbsent(invitation.number(), invitation));
    return new Directory(roster, seats, next, leaving);
  }

  /** Gives a place that is taken to another guest. */
  public Directory settling(Invitation invitation) {
    var next = new LinkedHashMap<>(invitations);
    next.replace(invitation.number(), invitation);
    return new Directory(roster, seats, next, leaving);
  }

  /** Signs an invitation for the sponsor's next free place, or repeats the one the key has. */
  public Invitation invite(Signer sponsor, Key guest, String name) {
    Roster.checkText("a guest's name", name);
    Reporter host = find(sponsor.key());
    if (host == null || !host.isSeated()) {
      throw new RefusedException("only a seat that counts can sponsor a guest");
    }
    int first = Reporter.FIRST_GUEST + host.number() * Reporter.GUESTS_PER_SEAT;
    for (int number = first; number < first + Reporter.GUESTS_PER_SEAT; number++) {
      Invitation taken = invitations.get(number);
      if (taken == null) {
        RefusedException.unless(find(guest) == null, "that key is already in the mesh");
        return Invitation.issue(roster.meshId(), sponsor, number, guest, name);
      }
      if (taken.key().equals(guest)) {
        return taken;
      }
    }
    throw new RefusedException(
        "%s already sponsors %d guests, the most a seat may"
            .formatted(host.name(), Reporter.GUESTS_PER_SEAT));
  }

  public Roster roster() {
    return roster;
  }

  /** Those who relay pages to each other. Each cell has one witness of each log. */
  public Cells cells() {
    return seats.cells;
  }

  public Holders holders() {
    return seats.holders;
  }

  /** In the order in which they came, which decides between two for one key. */
  public Collection<Invitation> invitations() {
    return Collections.unmodifiableCollection(invitations.values());
  }

  public @Nullable Invitation invitation(int place) {
    return invitations.get(place);
  }

  /** Rows, retired ones too, and guests. */
  public Collection<Reporter> reporters() {
    return Collections.unmodifiableCollection(reporters);
  }

  public @Nullable Reporter find(int number) {
    return number >= 0 && number < rows.length ? rows[number] : guests.get(number);
  }

  public @Nullable Reporter find(Key key) {
    Reporter row = seats.byKey.get(key);
    return row != null ? row : guestsByKey.get(key);
  }

  /**
   * Every number that the key has been given, with that of {@link #find} first. Any seat can invite
   * any key, so only a page that the key has signed shows which log is its own.
   */
  public List<Reporter> withKey(Key key) {
    Reporter first = find(key);
    return first == null
        ? List.of()
        : Collections.unmodifiableList(sharingAKey.getOrDefault(key, List.of(first)));
  }

  /** Throws {@link RefusedException} if a row that is new in the roster has a guest's key. */
  public void checkSeatsNoGuest(Roster next) {
    for (Reporter row : next.rows()) {
      Reporter known = find(row.key());
      if (known != null && known.isGuest()) {
        throw new RefusedException(
            "%s has the key of %s, a guest of %s, and a key has only one log; give the seat a new key"
                .formatted(row.name(), known.name(), get(known.sponsor()).name()));
      }
    }
  }

  /** Who a node with this key is. Throws {@link RefusedException} if it may not run. */
  public Reporter placeOf(Key key) {
    Reporter reporter = find(key);
    if (reporter == null) {
      throw new RefusedException(
          "unknown key " + key + ": it has no seat in the roster and no invitation as a guest");
    }
    if (!admits(reporter)) {
      throw new RefusedException("the key " + key + " is retired; use the seat's new key");
    }
    return reporter;
  }

  /** The reporter with a number that is known to exist. */
  public Reporter get(int number) {
    return Objects.requireNonNull(find(number));
  }

  /** A guest sits at its sponsor's site, is never dialled, and leaves with its sponsor's key. */
  private Reporter guest(Invitation invitation, boolean hasAnotherNumber) {
    Reporter sponsor = roster.rows().get(invitation.sponsor());
    // Or a liar could fork a guest's log, and have operators retire the seat of that name.
    boolean posesAsSeat = seats.names.contains(plain(invitation.name()));
    return new Reporter(
        invitation.number(),
        invitation.number(),
        invitation.key(),
        posesAsSeat ? "guest-of-" + sponsor.name() : invitation.name(),
        sponsor.site(),
        "",
        0,
        sponsor.retired() || hasAnotherNumber);
  }

  private static String plain(String name) {
    return name.strip().toLowerCase(Locale.ROOT);
  }
}
