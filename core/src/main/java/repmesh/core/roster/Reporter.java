package repmesh.core.roster;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * A node, as the author of one log under one key.
 *
 * @param number names the log and the peer: a row of the roster, or from {@link #FIRST_GUEST} up
 * @param seat names whose record this is in credibility. It is the number of the seat's first key,
 *     so it outlives a change of key. A guest's is its own number.
 * @param address where it listens to peers, as {@code host:port}
 * @param countsFromMillis when the seat begins to count; 0 for a founding seat and for a guest
 * @param retired whether this key is out of use, through retirement or rotation
 * @param waiting whether the seat's time has yet to come. Never so in a signed roster.
 */
public record Reporter(
    int number,
    int seat,
    Key key,
    String name,
    String site,
    String address,
    long countsFromMillis,
    boolean retired,
    boolean waiting) {
  /** Rows of the roster are numbered below this, guests from here up. */
  public static final int FIRST_GUEST = 1 << 16;

  public static final int GUESTS_PER_SEAT = 8;

  /** Every reporter's number is below this. */
  public static final int LIMIT = FIRST_GUEST * (1 + GUESTS_PER_SEAT);

  /** A row as it is signed, or a guest. */
  public Reporter(
      int number,
      int seat,
      Key key,
      String name,
      String site,
      String address,
      long countsFromMillis,
      boolean retired) {
    this(number, seat, key, name, site, address, countsFromMillis, retired, false);
  }

  public static boolean isGuest(int number) {
    return number >= FIRST_GUEST;
  }

  public boolean isGuest() {
    return isGuest(number);
  }

  /** Whether this is the current key of a seat that counts. */
  public boolean isSeated() {
    return !isGuest() && !retired && !waiting;
  }

  public boolean isFounder() {
    return !isGuest() && countsFromMillis == 0;
  }

  /** The row that answers for this reporter: a guest's sponsor, or else its own. */
  public int sponsor() {
    return isGuest() ? (number - FIRST_GUEST) / GUESTS_PER_SEAT : number;
  }

  public static int readNumber(ByteReader in) {
    return in.upTo(LIMIT - 1);
  }

  Reporter retire() {
    return new Reporter(number, seat, key, name, site, address, countsFromMillis, true);
  }

  Reporter movedTo(String newAddress) {
    return new Reporter(number, seat, key, name, site, newAddress, countsFromMillis, retired);
  }

  Reporter countingFrom(long millis) {
    return new Reporter(number, seat, key, name, site, address, millis, retired);
  }

  /** One that does not count waits, unless it is retired. */
  Reporter counting(boolean counts) {
    return new Reporter(
        number,
        seat,
        key,
        name,
        site,
        address,
        countsFromMillis,
        retired && !counts,
        !retired && !counts);
  }

  Reporter at(long millis) {
    boolean waits = !retired && countsFromMillis > millis;
    return new Reporter(number, seat, key, name, site, address, countsFromMillis, retired, waits);
  }

  static Reporter read(ByteReader in) {
    return new Reporter(
        readNumber(in),
        readNumber(in),
        Key.read(in),
        in.text(),
        in.text(),
        in.text(),
        in.number(),
        in.flag());
  }

  void write(ByteWriter out) {
    out.number(number);
    out.number(seat);
    key.write(out);
    out.text(name);
    out.text(site);
    out.text(address);
    out.number(countsFromMillis);
    out.flag(retired);
  }
}
