package repmesh.core.decision;

import static repmesh.core.decision.TimerQueue.NOT_DUE;
import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * All that this node has decided. Each change that a reader should hear of gets the next serial, so
 * that peers, and the disk, can ask for what has changed since the last that they saw.
 */
final class DecisionTable {
  /** So many rows are looked at for one answer, however few of them have changed. */
  private static final int MOST_SCANNED = 16_384;

  /** Hears of every change, at once. It may read the table. */
  interface Listener {
    void changed(Quorums before, Quorums after, long nowMillis);
  }

  /** Some rows, and the prefix after which more may follow. */
  record Batch(List<Quorums> rows, @Nullable Prefix resumeAfter) {}

  private static final class Row extends TimerQueue.Timer {
    Quorums quorums;
    long serial;

    /** The leading time as of {@link #serial}. */
    long publishedMillis;

    /** When the stance that leads took the lead here. */
    long ledSinceMillis;

    /** When one of its times last rose here, less the {@link #steppedMillis} of then. */
    long raisedMillis;

    /** The same, but for rises by {@link #renew}. */
    long foundMillis;

    /** The attack time under a lift that was inherited. Members bear out only the lift. */
    long inheritedAttackMillis = NEVER;

    SeenSupport support = SeenSupport.NONE;

    /** When that was last noted, as {@link #raisedMillis}. */
    long supportedMillis;

    /** A row that is withdrawn stays until then, so that its readers hear of that. */
    long endMillis;

    Row(Quorums quorums) {
      this.quorums = quorums;
    }
  }

  private final HoldTimes times;
  private final Listener listener;

  /** In the order of their serials. */
  private final SaltedMap<Prefix, Row> byChange;

  /** Those that have risen a little since their serial. */
  private final SaltedMap<Prefix, Row> unpublished;

  private final TreeMap<Prefix, Row> byPrefix = new TreeMap<>();
  private final TimerQueue<Row> timers = new TimerQueue<>();
  private long serial;

  /** No quorum in the table is later. */
  private long latestMillis;

  /** How far the time has stepped forward in all. What was dated before a step was dated early. */
  private long steppedMillis;

  DecisionTable(HoldTimes times, Salt salt, Listener listener) {
    this.times = times;
    this.byChange = new SaltedMap<>(salt);
    this.unpublished = new SaltedMap<>(salt);
    this.listener = listener;
  }

  Quorums get(Prefix prefix) {
    Row row = byChange.get(prefix);
    return row == null ? Quorums.none(prefix) : row.quorums;
  }

  /** Raises the prefix's times to these. There is no other way for a block to begin. */
  void merge(Quorums found, long nowMillis) {
    Quorums held = get(found.prefix());
    long attackMillis = Math.max(held.attackMillis(), unlessExpired(found, ATTACK, nowMillis));
    long clearMillis = Math.max(held.clearMillis(), unlessExpired(found, CLEAR, nowMillis));
    if (attackMillis != held.attackMillis() || clearMillis != held.clearMillis()) {
      long sinceMillis = found.sinceMillis() == NEVER ? nowMillis : found.sinceMillis();
      var after = new Quorums(held.prefix(), attackMillis, clearMillis, NEVER);
      boolean leadsAsBefore =
          after.hasTheLeaderOf(held) && after.leadingMillis() == held.leadingMillis();
      boolean isInherited = (leadsAsBefore ? held : found).isInherited();
      // Or a withdrawal of this lift would uncover the inherited block, with no mark on it.
      boolean liftsAnInherited = held.isInherited() && !isInherited && !after.blocks();
      replace(
          held,
          liftsAnInherited ? unlessExpired(found, ATTACK, nowMillis) : attackMillis,
          clearMillis,
          Math.min(sinceMillis, nowMillis),
          isInherited,
          nowMillis);
    }
  }

  /** Raises a block's time to a quorum that this node could have found at {@code dueMillis}. */
  void renew(Quorums found, long dueMillis, long nowMillis) {
    Row row = Objects.requireNonNull(byChange.get(found.prefix()));
    long raisedMillis = Math.max(row.raisedMillis, dueMillis - steppedMillis);
    long foundMillis = row.foundMillis;
    merge(found, nowMillis);
    row.foundMillis = foundMillis;
    row.raisedMillis = Math.min(row.raisedMillis, raisedMillis);
  }

  void publishSmallRenewal(Prefix prefix) {
    Row row = unpublished.get(prefix);
    if (row != null) {
      publish(row);
    }
  }

  void publishSmallRenewals() {
    while (!unpublished.isEmpty()) {
      publish(unpublished.removeFirst());
    }
  }

  /** Marks the rows that have risen here at that time or later as inherited, and returns them. */
  List<Prefix> inheritSince(long millis, long nowMillis) {
    List<Prefix> prefixes =
        prefixesOf(row -> row.raisedMillis + steppedMillis >= millis || row.quorums.isInherited());
    prefixes.forEach(prefix -> setInherited(prefix, true, nowMillis));
    return prefixes;
  }

  SeenSupport supportOf(Prefix prefix) {
    Row row = byChange.get(prefix);
    return row == null ? SeenSupport.NONE : row.support;
  }

  void setSupport(Prefix prefix, SeenSupport support, long seenMillis) {
    Row row = byChange.get(prefix);
    if (row != null && !row.quorums.isEmpty()) {
      row.support = support;
      row.supportedMillis = seenMillis - steppedMillis;
    }
  }

  /**
   * So many seats have joined, at any time.
   *
   * @param ceasedMillis from when keys that this node counted may have ceased to
   */
  void discountSupport(int joined, long ceasedMillis) {
    for (Row row : byPrefix.values()) {
      boolean stands = row.supportedMillis + steppedMillis < ceasedMillis;
      row.support = stands && !row.support.isEmpty() ? row.support.among(joined) : SeenSupport.NONE;
    }
  }

  boolean hasRisenSince(Prefix prefix, long millis) {
    Row row = byChange.get(prefix);
    return row != null && row.raisedMillis + steppedMillis >= millis;
  }

  /** Whether the row has risen since then, but only by {@link #renew}. */
  boolean wasOnlyRenewedSince(Prefix prefix, long millis) {
    Row row = byChange.get(prefix);
    return row != null && row.foundMillis + steppedMillis < millis && hasRisenSince(prefix, millis);
  }

  void timeStepped(long millis) {
    steppedMillis += millis;
  }

  /** Whether the stance that leads took the lead here at that time or later. */
  boolean hasLedOnlySince(Prefix prefix, long millis) {
    Row row = byChange.get(prefix);
    return row != null && row.ledSinceMillis >= millis;
  }

  /** A row from the disk may have risen at any time until it was saved. */
  void wasSavedAt(Quorums saved, long millis) {
    Row row = byChange.get(saved.prefix());
    if (row != null) {
      row.ledSinceMillis = saved.beganMillis();
      row.raisedMillis = Math.max(row.raisedMillis, millis - steppedMillis);
      row.foundMillis = row.raisedMillis;
    }
  }

  void setInherited(Prefix prefix, boolean is, long nowMillis) {
    Row row = byChange.get(prefix);
    if (row != null && row.quorums.isInherited() != is) {
      Quorums before = row.quorums;
      row.quorums = before.inherited(is);
      row.inheritedAttackMillis = before.blocks() ? NEVER : before.attackMillis();
      publish(row);
      listener.changed(before, row.quorums, nowMillis);
    }
  }

  /**
   * Takes back the leading quorum. Only for one that no other node can follow. If it is inherited,
   * or was until members bore it out, so may be the one that it has overtaken, which goes with it.
   */
  void withdraw(Prefix prefix, long nowMillis) {
    Quorums held = get(prefix);
    if (held.isInherited() || coversAnInheritedBlock(held)) {
      replace(held, NEVER, NEVER, NEVER, false, nowMillis);
    } else if (held.blocks()) {
      replace(held, NEVER, held.clearMillis(), NEVER, false, nowMillis);
    } else if (!held.isEmpty()) {
      replace(held, unlessExpired(held, ATTACK, nowMillis), NEVER, nowMillis, false, nowMillis);
    }
  }

  private boolean coversAnInheritedBlock(Quorums held) {
    Row row = byChange.get(held.prefix());
    return row != null && held.leads(CLEAR) && held.attackMillis() == row.inheritedAttackMillis;
  }

  /** Takes back the quorums after that time, which the mesh has not reached. */
  void dropAfter(long millis, long nowMillis) {
    if (latestMillis <= millis) {
      return;
    }
    for (Prefix prefix : prefixesOf(row -> row.quorums.leadingMillis() > millis)) {
      Quorums held = get(prefix);
      replace(
          held,
          held.attackMillis() > millis ? NEVER : unlessExpired(held, ATTACK, nowMillis),
          held.clearMillis() > millis ? NEVER : unlessExpired(held, CLEAR, nowMillis),
          nowMillis,
          held.isInherited(),
          nowMillis);
      Row row = Objects.requireNonNull(byChange.get(prefix));
      row.endMillis = Math.min(row.endMillis, times.untilMillis(millis));
      timers.schedule(row, nowMillis);
    }
    latestMillis = millis;
  }

  /** Puts a member's time in place of the one that leads in an inherited row, which stays so. */
  void dateBack(Prefix prefix, long quorumMillis, long nowMillis) {
    Quorums held = get(prefix);
    long rivalMillis = held.millisOf(held.leader().rival());
    rivalMillis = held.leader().wins(quorumMillis, rivalMillis) ? rivalMillis : NEVER;
    if (held.blocks()) {
      replace(held, quorumMillis, rivalMillis, NEVER, true, nowMillis);
    } else {
      replace(held, rivalMillis, quorumMillis, NEVER, true, nowMillis);
    }
  }

  /** Ends the rows whose hold is over, and publishes the times that have become final. */
  void tick(int mostRows, long nowMillis) {
    Row row;
    for (int left = mostRows; left > 0 && (row = timers.due(nowMillis)) != null; left--) {
      if (nowMillis >= row.endMillis) {
        remove(row, nowMillis);
      } else {
        publish(row);
        timers.schedule(row, row.endMillis);
      }
    }
  }

  /** Ends one prefix's hold, if that is overdue. */
  void expire(Prefix prefix, long nowMillis) {
    Row row = byChange.get(prefix);
    if (row != null && nowMillis >= row.endMillis) {
      remove(row, nowMillis);
    }
  }

  int size() {
    return byPrefix.size();
  }

  /** The serial of the latest change. */
  long serial() {
    return serial;
  }

  /**
   * The rows that have changed after a serial. If they are more than the limit they come in the
   * order of their prefixes, which is the same at every node.
   */
  Batch changedAfter(long afterSerial, @Nullable Prefix resumeAfter, int limit) {
    if (resumeAfter == null && serial - afterSerial <= limit) {
      List<Row> newest = byChange.lastValuesWhile(row -> row.serial > afterSerial);
      return new Batch(newest.stream().map(row -> row.quorums).toList(), null);
    }
    return scan(afterSerial, resumeAfter, limit);
  }

  /** The next rows in the order of their prefixes. */
  Batch after(@Nullable Prefix resumeAfter, int limit) {
    return scan(0, resumeAfter, limit);
  }

  /** In the order of their prefixes. */
  Stream<Quorums> all() {
    return byPrefix.values().stream().map(row -> row.quorums);
  }

  /** The prefixes whose leading stance took the lead here at that time or later. */
  List<Prefix> ledSince(long millis) {
    return prefixesOf(row -> row.ledSinceMillis >= millis);
  }

  private List<Prefix> prefixesOf(Predicate<Row> test) {
    return byPrefix.values().stream()
        .filter(row -> test.test(row) && !row.quorums.isEmpty())
        .map(row -> row.quorums.prefix())
        .toList();
  }

  private Batch scan(long afterSerial, @Nullable Prefix resumeAfter, int limit) {
    var rows = new ArrayList<Quorums>();
    int scanned = 0;
    for (Row row :
        (resumeAfter == null ? byPrefix : byPrefix.tailMap(resumeAfter, false)).values()) {
      if (row.serial > afterSerial) {
        rows.add(row.quorums);
      }
      if (rows.size() >= limit || ++scanned >= Math.max(limit, MOST_SCANNED)) {
        return new Batch(rows, row.quorums.prefix());
      }
    }
    return new Batch(rows, null);
  }

  private long unlessExpired(Quorums quorums, Stance stance, long nowMillis) {
    long millis = quorums.millisOf(stance);
    return times.hasExpired(millis, nowMillis) ? NEVER : millis;
  }

  private void replace(
      Quorums before,
      long attackMillis,
      long clearMillis,
      long sinceMillis,
      boolean isInherited,
      long nowMillis) {
    Row row = byChange.get(before.prefix());
    if (row == null) {
      row = new Row(before);
      byPrefix.put(before.prefix(), row);
    }
    long blockedMillis = before.blocks() ? before.sinceMillis() : sinceMillis;
    var after =
        new Quorums(
            before.prefix(),
            attackMillis,
            clearMillis,
            ATTACK.wins(attackMillis, clearMillis) ? blockedMillis : NEVER,
            isInherited);
    row.quorums = after;
    latestMillis = Math.max(latestMillis, after.leadingMillis());
    row.raisedMillis = nowMillis - steppedMillis;
    row.foundMillis = row.raisedMillis;
    if (!after.hasTheLeaderOf(before)) {
      row.ledSinceMillis = nowMillis;
      row.support = SeenSupport.NONE;
    }
    if (!after.isEmpty()) {
      row.endMillis = times.untilMillis(after.leadingMillis());
    }
    long finalMillis = times.finalMillis(after.leadingMillis());
    // Liars can have any block counted again at any time, so not every small rise goes out.
    boolean isSmallRenewal =
        after.blocks()
            && before.blocks()
            && isInherited == before.isInherited()
            && clearMillis == before.clearMillis()
            && nowMillis < finalMillis
            && attackMillis - row.publishedMillis < times.renewalMillis() / 2;
    if (isSmallRenewal) {
      unpublished.put(after.prefix(), row);
    } else {
      publish(row);
    }
    timers.schedule(row, nowMillis < finalMillis ? finalMillis : row.endMillis);
    listener.changed(before, after, nowMillis);
  }

  private void publish(Row row) {
    unpublished.remove(row.quorums.prefix());
    row.serial = ++serial;
    row.publishedMillis = row.quorums.leadingMillis();
    byChange.putAndMoveToLast(row.quorums.prefix(), row);
  }

  private void remove(Row row, long nowMillis) {
    Prefix prefix = row.quorums.prefix();
    byChange.remove(prefix);
    byPrefix.remove(prefix);
    unpublished.remove(prefix);
    timers.schedule(row, NOT_DUE);
    listener.changed(row.quorums, Quorums.none(prefix), nowMillis);
  }
}
