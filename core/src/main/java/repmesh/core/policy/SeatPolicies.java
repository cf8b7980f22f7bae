package repmesh.core.policy;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.DecodeCache;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.table.ByReporter;

/**
 * Which policy each seat's heartbeat names. This node's own only grows, so it holds all of any that
 * it has had. A digest that it has never had counts only as far as {@link RecentGains} bear it out.
 *
 * <p>A seat that has lost its policy may have acknowledged more than it names, and says so.
 */
final class SeatPolicies {
  /** More than there are ticks in the time for which a heartbeat counts. */
  private static final int REMEMBERED = 256;

  /** A heartbeat's section. It is left out while the policy has always been empty. */
  private record Section(Hash digest, boolean isSynced, boolean isLost, RecentGains.Listed gains) {
    static Section read(ByteReader in) {
      return new Section(
          Hash.read(in),
          in.flag(),
          in.remaining() > 0 && in.flag(),
          in.remaining() > 0 ? RecentGains.Listed.read(in) : RecentGains.Listed.NONE);
    }
  }

  private static final class Seat {
    @Nullable Section named;
    long stampMillis = NEVER;
    long metMillis = NEVER;
    long metIntactMillis = NEVER;

    /** This node holds all that the seat did then, while it was intact. */
    long heldMillis = NEVER;
  }

  private final Hash empty;
  private final RecentGains gains;
  private final ByReporter<Seat> seats = new ByReporter<>();
  private final DecodeCache<Section> sections = new DecodeCache<>(8, Section::read);
  private final Section leftOut;

  /** The last digests that this node has had, and the number of each. */
  private final Map<Hash, Long> versions = new TreeMap<>(PolicySet.BY_BITS);

  private Hash digest;
  private long version;

  SeatPolicies(Hash empty, RecentGains gains) {
    this.gains = gains;
    this.empty = empty;
    leftOut = new Section(empty, true, false, RecentGains.Listed.NONE);
    digest = empty;
    versions.put(empty, version);
  }

  Hash digest() {
    return digest;
  }

  long version() {
    return version;
  }

  void advanceTo(Hash next) {
    digest = next;
    versions.put(next, ++version);
    versions.values().remove(version - REMEMBERED);
  }

  /** For when the set has lost a change that others may rightly hold, under other signatures. */
  void forgetEarlier() {
    versions.keySet().removeIf(had -> !had.equals(digest) && !had.equals(empty));
    seats.values().forEach(seat -> seat.heldMillis = NEVER);
    gains.forgetHeld();
  }

  boolean hasHad(Hash digest) {
    return versions.containsKey(digest);
  }

  /** Whether this node has had that digest, at that version or a later one. */
  boolean hasHadSince(Hash digest, long version) {
    return versions.getOrDefault(digest, -1L) >= version;
  }

  byte[] section(boolean isSynced, boolean isLost) {
    var out = new ByteWriter();
    if (version() > 0 || isLost) {
      digest().write(out);
      out.flag(isSynced);
      RecentGains.Listed listed = gains.listed();
      if (isLost || !listed.gains().isEmpty()) {
        out.flag(isLost);
      }
      if (!listed.gains().isEmpty()) {
        listed.write(out);
      }
    }
    return out.toBytes();
  }

  /** Another term has begun. */
  void forgetNamed() {
    seats.values().forEach(seat -> seat.named = null);
  }

  void forgetIntact() {
    for (Seat seat : seats.values()) {
      seat.metIntactMillis = NEVER;
      seat.heldMillis = NEVER;
    }
  }

  /** The seats whose policy this node has not met since that time. */
  List<Reporter> unmetSince(long millis, Roster roster) {
    return roster.seats().stream().filter(row -> meet(seat(row.number())) < millis).toList();
  }

  void loadAhead(IntList reporters) {
    seats.loadAhead(reporters, seat -> seat.stampMillis + seat.heldMillis);
  }

  /** A heartbeat of the term in force. */
  void heard(Heartbeat heartbeat) {
    Seat seat = seat(heartbeat.reporter());
    Section named =
        Objects.requireNonNullElse(
            heartbeat.sections().get(Sections.Tag.POLICY, sections::read), leftOut);
    if (heartbeat.stampMillis() >= seat.stampMillis) {
      meet(seat);
      seat.stampMillis = heartbeat.stampMillis();
      seat.named = named;
    }
  }

  /**
   * This node holds all that W seats held at that time. So many of them are intact that an honest
   * one is among any W that acknowledged a change, or else no seat at all holds more.
   *
   * @param hasKeys without policy keys there is no policy to lose
   */
  long metMillis(Roster roster, boolean hasKeys) {
    int all = roster.seats().size();
    int wide = Quorums.wide(roster);
    long ofWide = Quorums.reachedBy(wide, roster, number -> meet(seat(number)));
    if (!hasKeys
        || seats.values().stream().allMatch(seat -> seat.metIntactMillis == seat.metMillis)) {
      return ofWide;
    }
    int intact = all - wide + roster.liarsAtMost() + 1;
    long ofIntact = Quorums.reachedBy(intact, roster, number -> seat(number).metIntactMillis);
    long ofAll = Quorums.reachedBy(all, roster, number -> seat(number).metMillis);
    return Math.min(ofWide, Math.max(ofIntact, ofAll));
  }

  /** This node holds all that W intact seats held at that time, though their digests may differ. */
  long keptUpMillis(Roster roster) {
    return Quorums.reachedBy(Quorums.wide(roster), roster, number -> seat(number).heldMillis);
  }

  /** How many seats say that they have synced that version or a later one. */
  int copiesOf(long version, Roster roster) {
    return (int)
        roster.seats().stream()
            .flatMap(row -> Stream.ofNullable(seat(row.number()).named))
            .filter(named -> named.isSynced && hasHadSince(named.digest, version))
            .count();
  }

  private long meet(Seat seat) {
    Section named = seat.named;
    if (seat.metMillis < seat.stampMillis && named != null) {
      boolean isIntact = !named.isLost;
      if (hasHad(named.digest)) {
        seat.metMillis = seat.stampMillis;
        if (isIntact) {
          seat.metIntactMillis = seat.stampMillis;
          seat.heldMillis = seat.stampMillis;
        }
      } else if (isIntact) {
        seat.heldMillis = gains.heldUntilMillis(seat.heldMillis, named.gains, seat.stampMillis);
      }
    }
    return seat.metMillis;
  }

  private Seat seat(int number) {
    return seats.computeIfAbsent(number, _ -> new Seat());
  }
}
