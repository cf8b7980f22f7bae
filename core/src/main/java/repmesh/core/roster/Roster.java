package repmesh.core.roster;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/**
 * The seats of a mesh, at one version. Rows are only ever appended or retired, so a row's number
 * names the same key for good.
 */
public final class Roster {
  public static final int MIN_SEATS = 3;

  private final Charter charter;
  private final long version;
  private final List<Reporter> rows;
  private final List<Reporter> seats;
  private final Hash meshId;
  private final int founders;
  private final long[] enrolments;

  /** A node that asks for a seat. */
  public record Applicant(Key key, String name, String site, String address) {}

  /** Throws {@link RefusedException} if the rows make no roster. */
  public Roster(Charter charter, long version, List<Reporter> rows) {
    this(charter, version, rows, true);
  }

  private Roster(Charter charter, long version, List<Reporter> rows, boolean check) {
    this.charter = charter;
    this.version = version;
    this.rows = List.copyOf(rows);
    this.seats = rows.stream().filter(Reporter::isSeated).toList();
    this.meshId = charter.meshId();
    this.enrolments =
        rows.stream()
            .filter(row -> row.seat() == row.number())
            .mapToLong(Reporter::enrolledMillis)
            .filter(millis -> millis > 0)
            .toArray();
    this.founders =
        (int) rows.stream().filter(row -> row.seat() == row.number() && row.isFounder()).count();
    if (check) {
      checkRows();
    }
  }

  public static Roster found(Charter charter, List<Applicant> founders) {
    var rows = new ArrayList<Reporter>();
    founders.forEach(founder -> rows.add(newSeat(rows.size(), founder, 0)));
    return new Roster(charter, 1, rows);
  }

  /** The next version, with one more seat. */
  public Roster add(Applicant applicant, long nowMillis) {
    var next = new ArrayList<>(rows);
    next.add(newSeat(rows.size(), applicant, nowMillis));
    return new Roster(charter, version + 1, next);
  }

  /** The next version, without the seat. */
  public Roster retire(String name) {
    return new Roster(charter, version + 1, without(seatNamed(name)));
  }

  /** The next version, in which the seat has a new key and a new log, and keeps its record. */
  public Roster rotate(String name, Key key) {
    Reporter old = seatNamed(name);
    List<Reporter> next = without(old);
    next.add(
        new Reporter(
            rows.size(),
            old.seat(),
            key,
            name,
            old.site(),
            old.address(),
            old.enrolledMillis(),
            false));
    return new Roster(charter, version + 1, next);
  }

  /** The next version, in which the seat listens at another address. */
  public Roster move(String name, String address) {
    Reporter old = seatNamed(name);
    var next = new ArrayList<>(rows);
    next.set(old.number(), old.movedTo(address));
    return new Roster(charter, version + 1, next);
  }

  public Charter charter() {
    return charter;
  }

  public Hash meshId() {
    return meshId;
  }

  public long version() {
    return version;
  }

  /** Every key that ever had a seat, by number. Each {@link Reporter#seat} is below its size. */
  public List<Reporter> rows() {
    return rows;
  }

  /** The current key of each seat. */
  public List<Reporter> seats() {
    return seats;
  }

  /** Whether the mesh is so small that any one seat can block anything. */
  public boolean isOneSeatAQuorum() {
    return seatCount() < 5;
  }

  public int seatCount() {
    return seats.size();
  }

  /** Whether the reporter's seat has been given a newer key. */
  public boolean hasReplaced(Reporter reporter) {
    return rows.stream()
        .anyMatch(row -> row.seat() == reporter.seat() && row.number() > reporter.number());
  }

  /** How many seats had been made by that time, retired ones too. No later roster lowers it. */
  public int seatsMadeBy(long millis) {
    int made = founders;
    for (long enrolled : enrolments) {
      made += enrolled <= millis ? 1 : 0;
    }
    return made;
  }

  /** The most liars there can be: the largest number under 20% of the seats. */
  public int liarsAtMost() {
    return (seats.size() - 1) / 5;
  }

  /** The highest figure that more than half the seats have reached. */
  public long reachedByMost(ToLongFunction<Reporter> figure) {
    long[] figures = seats.stream().mapToLong(figure).sorted().toArray();
    return figures[(figures.length - 1) / 2];
  }

  /** Throws {@link RefusedException} unless this may replace {@code current}. */
  public void checkSucceeds(Roster current) {
    RefusedException.unless(
        charter.equals(current.charter),
        "the roster is of another mesh: its name or enrolment keys differ");
    RefusedException.unless(
        version > current.version,
        "the roster is old: version %d, and %d is in force".formatted(version, current.version));
    RefusedException.unless(
        rows.size() >= current.rows.size(), "the roster drops rows; retire them instead");
    for (Reporter was : current.rows) {
      Reporter is = rows.get(was.number());
      if (!is.key().equals(was.key())
          || is.seat() != was.seat()
          || is.enrolledMillis() != was.enrolledMillis()
          || (was.retired() && !is.retired())) {
        throw new RefusedException(
            "the roster rewrites row %d (%s); append a row instead"
                .formatted(was.number(), was.name()));
      }
    }
  }

  /** Anyone can send rows, so they are left for {@link SignedRoster#check} to check. */
  static Roster read(ByteReader in) {
    return new Roster(
        Charter.read(in), in.number(), in.list(Reporter.FIRST_GUEST, Reporter::read), false);
  }

  void write(ByteWriter out) {
    charter.write(out);
    out.number(version);
    out.list(rows, Reporter::write);
  }

  static void checkText(String what, String text) {
    if (!text.matches("[!-~][ -~]{0,254}")) {
      throw new RefusedException(what + " must be 1 to 255 printable ASCII characters");
    }
  }

  private static Reporter newSeat(int number, Applicant who, long enrolledMillis) {
    return new Reporter(
        number, number, who.key(), who.name(), who.site(), who.address(), enrolledMillis, false);
  }

  private Reporter seatNamed(String name) {
    return seats.stream()
        .filter(seat -> seat.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new RefusedException("the roster has no seat named " + name));
  }

  private List<Reporter> without(Reporter seat) {
    var next = new ArrayList<>(rows);
    next.set(seat.number(), seat.retire());
    return next;
  }

  void checkRows() {
    RefusedException.unless(version >= 1, "a roster's version is 1 or more");
    RefusedException.unless(
        rows.size() <= Reporter.FIRST_GUEST, "a roster has at most 65,536 rows");
    RefusedException.unless(seats.size() >= MIN_SEATS, "a mesh needs at least 3 seats");
    var keys = new TreeSet<Key>();
    for (int number = 0; number < rows.size(); number++) {
      Reporter row = rows.get(number);
      checkText("a name", row.name());
      checkText("a site", row.site());
      checkText("an address", row.address());
      RefusedException.unless(row.number() == number, "rows are numbered from 0, in order");
      RefusedException.unless(
          row.seat() >= 0 && row.seat() <= number && rows.get(row.seat()).seat() == row.seat(),
          "a row's seat is the number of that seat's first row");
      RefusedException.unless(
          row.enrolledMillis() >= 0
              && row.enrolledMillis() == rows.get(row.seat()).enrolledMillis(),
          "a new key keeps its seat's date of enrolment");
      RefusedException.unless(keys.add(row.key()), "the key of " + row.name() + " is listed twice");
    }
    var names = new TreeSet<String>();
    var taken = new BitSet();
    for (Reporter seat : seats) {
      RefusedException.unless(names.add(seat.name()), "two seats are named " + seat.name());
      RefusedException.unless(!taken.get(seat.seat()), seat.name() + " has two keys in use");
      taken.set(seat.seat());
    }
  }
}
