package repmesh.core.roster;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everyone a node knows of: a roster, and the guests of its seats. Immutable. */
public final class Directory {
  private final Roster roster;
  private final Cells cells;
  private final Holders holders;

  /** Retired keys that a handover may still need. Never changed. */
  private final BitSet leaving;

  /** In the order in which they came. */
  private final Map<Integer, Invitation> invitations;

  private final Int2ObjectMap<Reporter> byNumber = new Int2ObjectLinkedOpenHashMap<>();

  /** The first of those. Every page looks its author up several times. */
  private final Reporter[] rows;

  private final Map<Key, Reporter> byKey = new TreeMap<>();

  /** Only the keys that have several numbers. */
  private final Map<Key, List<Reporter>> sharingAKey = new TreeMap<>();

  public Directory(Roster roster) {
    this(roster, new Cells(roster), Map.of(), new BitSet());
  }

  private Directory(
      Roster roster, Cells cells, Map<Integer, Invitation> invitations, BitSet leaving) {
    this.leaving = leaving;
    this.roster = roster;
    this.cells = cells;
    this.holders = new Holders(roster, cells);
    this.invitations = invitations;
    this.rows = roster.rows().toArray(Reporter[]::new);
    roster.rows().forEach(this::list);
    Set<String> seatNames =
        roster.rows().stream()
            .map(row -> plain(row.name()))
            .collect(Collectors.toCollection(TreeSet::new));
    var guests = new ArrayList<Reporter>();
    for (Invitation invitation : invitations.values()) {
      guests.add(guest(invitation, seatNames));
      Reporter first = byKey.putIfAbsent(invitation.key(), guests.getLast());
      if (first != null) {
        sharingAKey
            .computeIfAbsent(first.key(), _ -> new ArrayList<>(List.of(first)))
            .add(guests.getLast());
      }
    }
    guests.stream().sorted(Comparator.comparingInt(Reporter::number)).forEach(this::list);
  }

  public Directory with(Roster next) {
    return new Directory(next, new Cells(next), invitations, leaving);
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
    return keys.equals(leaving) ? this : new Directory(roster, cells, invitations, keys);
  }

  /** Whether it may have links, and its heartbeats and pages spread. */
  public boolean admits(@Nullable Reporter reporter) {
    return reporter != null && (!reporter.retired() || leaving.get(reporter.number()));
  }

  /**
   * Adds invitations that have been checked. A place that is taken stays with its guest, and a key
   * with its first place: any seat can sign an invitation for another's guest.
   */
  public Directory with(List<Invitation> more) {
    var next = new LinkedHashMap<>(invitations);
    more.forEach(invitation -> next.putIfAbsent(invitation.number(), invitation));
    return new Directory(roster, cells, next, leaving);
  }

  /** Gives a place that is taken to another guest. */
  public Directory settling(Invitation invitation) {
    var next = new LinkedHashMap<>(invitations);
    next.replace(invitation.number(), invitation);
    return new Directory(roster, cells, next, leaving);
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
    return cells;
  }

  public Holders holders() {
    return holders;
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
    return Collections.unmodifiableCollection(byNumber.values());
  }

  public @Nullable Reporter find(int number) {
    return number >= 0 && number < rows.length ? rows[number] : byNumber.get(number);
  }

  public @Nullable Reporter find(Key key) {
    return byKey.get(key);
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
  private Reporter guest(Invitation invitation, Set<String> seatNames) {
    Reporter sponsor = roster.rows().get(invitation.sponsor());
    boolean hasAnotherNumber = byKey.containsKey(invitation.key());
    // Or a liar could fork a guest's log, and have operators retire the seat of that name.
    boolean posesAsSeat = seatNames.contains(plain(invitation.name()));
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

  private void list(Reporter reporter) {
    byNumber.put(reporter.number(), reporter);
    byKey.putIfAbsent(reporter.key(), reporter);
  }
}
