package repmesh.core.roster;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/**
 * The seats of a mesh, at one version. Rows are only ever appended or retired, so a row's number
 * names the same key for good.
 *
 * <p>A new seat counts from a time that its row states. As it is signed, a roster has all its
 * seats. A node goes by the roster {@link #at} the present, in which a waiting seat is in no count,
 * sum or majority.
 */
public final class Roster {
  public static final int MIN_SEATS = 3;
  private static final int MAX_SETTINGS = 256;

  private final Charter charter;
  private final long version;
  private final List<String> settings;
  private final List<Reporter> rows;
  private final List<Reporter> listed;
  private final List<Reporter> seats;
  private final IntList seatNumbers;

  /** The same, since each step to a row would miss the cache. Never changed. */
  private final BitSet seated = new BitSet();

  private final Hash meshId;

  /** When each seat began to count, retired ones too, in order. */
  private final long[] madeMillis;

  /** The same for the seats that are {@link #listed}. */
  private final long[] countsFromMillis;

  /** A node that asks for a seat. */
  public record Applicant(Key key, String name, String site, String address) {}

  /** Throws {@link RefusedException} if the rows make no roster. */
  public Roster(Charter charter, long version, List<Reporter> rows) {
    this(charter, version, rows, List.of());
  }

  public Roster(Charter charter, long version, List<Reporter> rows, List<String> settings) {
    this(charter, version, rows, settings, true);
  }

  private Roster(
      Charter charter, long version, List<Reporter> rows, List<String> settings, boolean check) {
    this.settings = List.copyOf(settings);
    this.charter = charter;
    this.version = version;
    this.rows = List.copyOf(rows);
    this.listed = rows.stream().filter(row -> !row.retired()).toList();
    this.seats = listed.stream().filter(Reporter::isSeated).toList();
    this.seatNumbers = IntList.of(seats.stream().mapToInt(Reporter::number).toArray());
    for (int row = 0; row < rows.size(); row++) {
      seated.set(row, this.rows.get(row).isSeated());
    }
    this.meshId = charter.meshId();
    this.madeMillis =
        rows.stream()
            .filter(row -> row.seat() == row.number())
            .mapToLong(Reporter::countsFromMillis)
            .sorted()
            .toArray();
    this.countsFromMillis =
        listed.stream().mapToLong(Reporter::countsFromMillis).sorted().toArray();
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
  public Roster add(Applicant applicant, long countsFromMillis) {
    var next = new ArrayList<>(rows);
    next.add(newSeat(rows.size(), applicant, countsFromMillis));
    return new Roster(charter, version + 1, next, settings);
  }

  /** The next version, without the seat. */
  public Roster retire(String name) {
    return new Roster(charter, version + 1, without(seatNamed(name)), settings);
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
            old.countsFromMillis(),
            false));
    return new Roster(charter, version + 1, next, settings);
  }

  /** The next version, in which the seat listens at another address. */
  public Roster move(String name, String address) {
    Reporter old = seatNamed(name);
    var next = new ArrayList<>(rows);
    next.set(old.number(), old.movedTo(address));
    return new Roster(charter, version + 1, next, settings);
  }

  /** The next version, in which these seats count from another time. */
  public Roster schedule(Collection<Reporter> moved, long countsFromMillis) {
    var numbers = new BitSet();
    moved.forEach(seat -> numbers.set(seat.seat()));
    List<Reporter> next =
        rows.stream()
            .map(row -> numbers.get(row.seat()) ? row.countingFrom(countsFromMillis) : row)
            .toList();
    return new Roster(charter, version + 1, next, settings);
  }

  /**
   * The roster in force at that time, which is this very object if nothing differs. However far
   * back a wrong clock goes, the first {@link #MIN_SEATS} count.
   */
  public Roster at(long millis) {
    long time = Math.max(millis, countsFromMillis[MIN_SEATS - 1]);
    return countUpTo(countsFromMillis, time) == seats.size()
        ? this
        : new Roster(charter, version, rows.stream().map(row -> row.at(time)).toList(), settings);
  }

  /**
   * This roster while the seats of that one still serve the mesh: those that it retires count on,
   * and their seats' next keys wait. It is this very object if nothing differs.
   */
  public Roster servedBy(Roster inForce) {
    if (hasTheSeatsOf(inForce)) {
      return this;
    }
    List<Reporter> serving =
        rows.stream().map(row -> row.counting(inForce.isSeated(row.number()))).toList();
    return new Roster(charter, version, serving, settings, false);
  }

  public Charter charter() {
    return charter;
  }

  public Hash meshId() {
    return meshId;
  }

  /**
   * Signed lines of the form {@code NAME=VALUE}. Those of later versions are kept and passed on.
   */
  public List<String> settings() {
    return settings;
  }

  /** The values of the settings with that name. */
  public List<String> setting(String name) {
    return settings.stream()
        .filter(line -> line.startsWith(name + "="))
        .map(line -> line.substring(name.length() + 1))
        .toList();
  }

  /** Throws {@code MalformedException} if it is set to anything but one number from 1 to max. */
  public OptionalLong wholeSetting(String name, long max) {
    if (setting(name).isEmpty()) {
      return OptionalLong.empty();
    }
    String text = String.join(",", setting(name));
    ByteReader.require(
        text.matches("[1-9][0-9]{0,17}") && Long.parseLong(text) <= max,
        "%s must be one whole number from 1 to %d".formatted(name, max));
    return OptionalLong.of(Long.parseLong(text));
  }

  /** The next version, in which the settings with these names have these values. */
  public Roster set(Map<String, List<String>> values) {
    var next = new ArrayList<>(settings);
    new TreeMap<>(values)
        .forEach((name, each) -> {
          next.removeIf(line -> line.startsWith(name + "="));
          each.forEach(value -> next.add(name + "=" + value));
        });
    return new Roster(charter, version + 1, rows, next);
  }

  public long version() {
    return version;
  }

  /** Every key that ever had a seat, by number. Each {@link Reporter#seat} is below its size. */
  public List<Reporter> rows() {
    return rows;
  }

  /** The current key of each seat, whether it counts or waits. */
  public List<Reporter> listed() {
    return listed;
  }

  /** The current key of each seat that counts. */
  public List<Reporter> seats() {
    return seats;
  }

  /** Of the same, for loops that would miss the cache at each. */
  public IntList seatNumbers() {
    return seatNumbers;
  }

  /** Whether that number is the current key of a seat that counts. */
  public boolean isSeated(int number) {
    return seated.get(number);
  }

  /** Throws {@link RefusedException} if none is {@link #listed} under that name. */
  public Reporter seatNamed(String name) {
    return listed.stream()
        .filter(seat -> seat.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new RefusedException("the roster has no seat named " + name));
  }

  /** Whether the mesh is so small that any one seat can block anything. */
  public boolean isOneSeatAQuorum() {
    return liarsAtMost() == 0;
  }

  public int seatCount() {
    return seats.size();
  }

  /** The key that had that one's seat just before it, or null. */
  public @Nullable Reporter keyBefore(int number) {
    return number >= rows().size()
        ? null
        : rows().subList(0, number).reversed().stream()
            .filter(row -> row.seat() == rows().get(number).seat())
            .findFirst()
            .orElse(null);
  }

  /** How many seats had begun to count by that time, retired ones too. */
  public int seatsMadeBy(long millis) {
    return countUpTo(madeMillis, millis);
  }

  /** The most liars there can be: the largest number under 20% of the seats. */
  public int liarsAtMost() {
    return liarsAmong(seats.size());
  }

  /** The same for a roster of that many seats. */
  public static int liarsAmong(int seats) {
    return (seats - 1) / 5;
  }

  /** How many of the seats that count here have no key that counts there. */
  public long seatsNotIn(Roster other) {
    var staying = new BitSet();
    other.seats.forEach(seat -> staying.set(seat.seat()));
    return seats.stream().filter(seat -> !staying.get(seat.seat())).count();
  }

  /** Whether the same keys count in both. */
  @SuppressWarnings("ReferenceEquality")
  public boolean hasTheSeatsOf(Roster other) {
    return this == other || numbersOfSeats().equals(other.numbersOfSeats());
  }

  private List<Integer> numbersOfSeats() {
    return seats.stream().map(Reporter::number).toList();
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
        EnrolmentKeys.of(this).follows(EnrolmentKeys.of(current)),
        "the roster goes by enrolment keys that have been replaced");
    RefusedException.unless(
        rows.size() >= current.rows.size(), "the roster drops rows; retire them instead");
    for (Reporter was : current.rows) {
      Reporter is = rows.get(was.number());
      if (!is.key().equals(was.key())
          || is.seat() != was.seat()
          || (was.retired() && !is.retired())) {
        throw new RefusedException(
            "the roster rewrites row %d (%s); append a row instead"
                .formatted(was.number(), was.name()));
      }
    }
  }

  /** Anyone can send rows, so they are left for {@link SignedRoster#check} to check. */
  static Roster read(ByteReader in) {
    Charter charter = Charter.read(in);
    long version = in.number();
    List<String> settings = List.of();
    if (version == 0) {
      settings = in.list(MAX_SETTINGS, ByteReader::text);
      ByteReader.require(!settings.isEmpty(), "a roster's version is 1 or more");
      version = in.number();
    }
    return new Roster(
        charter, version, in.list(Reporter.FIRST_GUEST, Reporter::read), settings, false);
  }

  void write(ByteWriter out) {
    charter.write(out);
    if (!settings.isEmpty()) {
      // No version is 0, so a roster without settings needs no byte to say so.
      out.number(0);
      out.list(settings, (setting, to) -> to.text(setting));
    }
    out.number(version);
    out.list(rows, Reporter::write);
  }

  public static void checkText(String what, String text) {
    if (!text.matches("[!-~][ -~]{0,254}")) {
      throw new RefusedException(what + " must be 1 to 255 printable ASCII characters");
    }
  }

  private static Reporter newSeat(int number, Applicant who, long countsFromMillis) {
    return new Reporter(
        number, number, who.key(), who.name(), who.site(), who.address(), countsFromMillis, false);
  }

  private static int countUpTo(long[] sorted, long limit) {
    int count = sorted.length;
    while (count > 0 && sorted[count - 1] > limit) {
      count--;
    }
    return count;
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
    RefusedException.unless(settings.size() <= MAX_SETTINGS, "a roster has at most 256 settings");
    settings.forEach(setting -> checkText("a setting", setting));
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
          row.countsFromMillis() >= 0
              && row.countsFromMillis() == rows.get(row.seat()).countsFromMillis(),
          "a new key keeps its seat's date");
      RefusedException.unless(keys.add(row.key()), "the key of " + row.name() + " is listed twice");
    }
    var names = new TreeSet<String>();
    var taken = new BitSet();
    for (Reporter seat : listed) {
      RefusedException.unless(names.add(seat.name()), "two seats are named " + seat.name());
      RefusedException.unless(!taken.get(seat.seat()), seat.name() + " has two keys in use");
      taken.set(seat.seat());
    }
  }
}
