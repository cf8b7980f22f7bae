package repmesh.core.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Timing;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;

/**
 * The rosters that this node has seen in force, and when. A roster does not say when its keys were
 * retired, so today's cannot tell who counted for an earlier block.
 */
final class FormerRosters {
  private static final String NAME = "rosters";
  private static final int MAX_KEPT = 48;

  /** A crash makes the roster of so long before it unknown, if another is in force afterwards. */
  private static final long SAVE_MILLIS = 60_000;

  /** A basis that held from one time to another, both included. */
  record Period(TallyBasis basis, long fromMillis, long untilMillis) {}

  /**
   * @param slot names the value that holds the signed roster
   * @param seatsAsOfMillis a time at which that roster has the seats that counted
   */
  private record Seen(
      int slot, long version, long seatsAsOfMillis, long fromMillis, long untilMillis) {
    boolean isOf(Roster roster) {
      return version == roster.version() && seatsAsOfMillis == seatsAsOf(roster);
    }
  }

  private final Disk besideKey;

  /** The oldest first. */
  private final List<Seen> seen = new ArrayList<>();

  private @Nullable Roster noted;
  private long savedMillis;

  FormerRosters(Disk besideKey) {
    this.besideKey = besideKey;
    byte[] saved = besideKey.load(NAME);
    for (var in = new ByteReader(saved == null ? new byte[0] : saved); in.remaining() > 0; ) {
      seen.add(new Seen(in.integer(), in.number(), in.number(), in.number(), in.number()));
    }
  }

  /** Only while the node is fresh: any other may not have heard of a change. */
  @SuppressWarnings("ReferenceEquality")
  void noteInForce(Roster inForce, SignedRoster newest, long nowMillis) {
    if (inForce == noted || (!seen.isEmpty() && seen.getLast().isOf(inForce))) {
      noted = inForce;
      Seen last = seen.removeLast();
      seen.add(new Seen(last.slot, last.version, last.seatsAsOfMillis, last.fromMillis, nowMillis));
      if (nowMillis - savedMillis >= SAVE_MILLIS) {
        save(nowMillis);
      }
    } else if (newest.roster().version() == inForce.version()) {
      noted = inForce;
      int slot = seen.isEmpty() ? 0 : (seen.getLast().slot + 1) % MAX_KEPT;
      seen.removeIf(it -> it.slot == slot);
      long fromMillis = isFirst(inForce) ? 0 : nowMillis;
      seen.add(new Seen(slot, inForce.version(), seatsAsOf(inForce), fromMillis, nowMillis));
      besideKey.save(NAME + "-" + slot, ByteWriter.encode(newest::write));
      save(nowMillis);
    }
  }

  /** Those on record that overlap the time, the oldest first. */
  List<Period> between(long fromMillis, long untilMillis, Roster inForce, Rules rules) {
    var present = new TallyBasis(inForce, rules, null, true);
    if (isFirst(inForce)) {
      return List.of(new Period(present, 0, Long.MAX_VALUE));
    }
    var periods = new ArrayList<Period>();
    for (Seen it : seen) {
      boolean isPresent = it.isOf(inForce);
      // Stamps and clocks differ a little.
      long endMillis = isPresent ? Long.MAX_VALUE : it.untilMillis + Timing.SPREAD_MILLIS;
      if (it.fromMillis <= untilMillis && fromMillis <= endMillis) {
        (isPresent ? Optional.of(present) : load(it, rules))
            .ifPresent(basis -> periods.add(new Period(basis, it.fromMillis, endMillis)));
      }
    }
    return periods;
  }

  TallyBasis at(long millis, Roster inForce, Rules rules) {
    List<Period> periods = between(millis, millis, inForce, rules);
    return periods.isEmpty()
        ? new TallyBasis(inForce, rules, null, false)
        : periods.getLast().basis;
  }

  private Optional<TallyBasis> load(Seen it, Rules rules) {
    // Damage may have left the slot empty, or with what it held before.
    return Optional.ofNullable(besideKey.load(NAME + "-" + it.slot))
        .map(bytes -> ByteReader.decode(bytes, SignedRoster::read))
        .filter(signed -> signed.roster().version() == it.version)
        .map(signed -> new TallyBasis(signed.roster().at(it.seatsAsOfMillis), rules, signed, true));
  }

  private void save(long nowMillis) {
    savedMillis = nowMillis;
    var out = new ByteWriter();
    for (Seen it : seen) {
      out.number(it.slot);
      out.number(it.version);
      out.number(it.seatsAsOfMillis);
      out.number(it.fromMillis);
      out.number(it.untilMillis);
    }
    besideKey.save(NAME, out.toBytes());
    besideKey.syncWithin(Timing.SPREAD_MILLIS, () -> {});
  }

  private static boolean isFirst(Roster roster) {
    return roster.version() == 1 && seatsAsOf(roster) == 0;
  }

  private static long seatsAsOf(Roster roster) {
    return roster.seats().stream().mapToLong(Reporter::countsFromMillis).max().orElse(0);
  }
}
