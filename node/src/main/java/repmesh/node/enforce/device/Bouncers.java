package repmesh.node.enforce.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static repmesh.node.crypto.NodeSalt.SALT;

import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.core.table.SaltedMap;

/**
 * The bans that CrowdSec's bouncers fetch. The protocol leaves each bouncer's position to the
 * server and acknowledges nothing, so a change is repeated in several answers, well apart. The
 * enforcer's thread writes, and the API's reads.
 */
public final class Bouncers implements Device {
  /** Covers two lost answers at the usual poll of 10 s. */
  private static final long REPEAT_MILLIS = 25_000;

  /** A longer gap counts for no more: the requests that end a pause may all have been given up. */
  private static final long USUAL_POLL_MILLIS = 10_000;

  /**
   * A ban or a lift comes once more at each of these ages, so answers that are lost for longer cost
   * about as long again. A renewal does not: the lease outlasts the next one.
   */
  private static final List<Integer> REMINDER_MINUTES = List.of(1, 2, 4, 8, 16, 32);

  private static final long MINUTE_MILLIS = 60_000;
  private static final long MARK_MILLIS = 1_000;
  private static final long SILENCE_MILLIS = 120_000;
  private static final int MOST_LIFTS = 1_000_000;

  /** A burst takes the lock many times, so that the API's thread never waits long for it. */
  private static final int CHANGES_PER_LOCK = 4_096;

  private final List<byte[]> keys;
  private final long leaseMillis;
  private final List<Position> positions;

  /** Both are oldest first, and share no prefix. */
  private final SaltedMap<Prefix, Ban> bans = new SaltedMap<>(SALT);

  private final SaltedMap<Prefix, Ban> lifts = new SaltedMap<>(SALT);
  private final CompletableFuture<Bouncers> loaded = new CompletableFuture<>();
  private long lastId;
  private long lastChange;
  private long heardMillis;

  /**
   * {@code changedMillis} is when it was made, renewed or lifted; {@code change} counts those.
   * {@code firstChange} is the last that was no renewal.
   */
  public record Ban(long id, Prefix prefix, long changedMillis, long change, long firstChange) {
    /** CrowdSec's word for what {@link #value} is. */
    public String scope() {
      return Addresses.isSingle(prefix) ? "Ip" : "Range";
    }

    public String value() {
      return Addresses.isSingle(prefix) ? Addresses.text(prefix) : prefix.toString();
    }
  }

  /** It has every change after {@code afterChange}. */
  public record Poll(List<Ban> added, List<Ban> deleted, long afterChange) {}

  /** Every answer has had the changes up to this one since that much polling. */
  private record Mark(long change, long pollingMillis) {}

  private record Span(long afterChange, long lastChange) {
    boolean has(long change) {
      return change > afterChange && change <= lastChange;
    }
  }

  /** How far one bouncer is taken to have heard. */
  private static final class Position {
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();

    /** The last change at each full minute of polling, newest first. */
    private final List<Long> minutes = new ArrayList<>(List.of(0L));

    private long countedMinutes;
    private long heardChange;
    private long polledMillis;
    private long pollingMillis;

    void answered(long change, long nowMillis) {
      pollingMillis += Math.clamp(nowMillis - polledMillis, 0, USUAL_POLL_MILLIS);
      polledMillis = nowMillis;
      if (marks.isEmpty() || pollingMillis - marks.getLast().pollingMillis >= MARK_MILLIS) {
        marks.add(new Mark(change, pollingMillis));
      }
      while (pollingMillis - marks.getFirst().pollingMillis >= REPEAT_MILLIS) {
        heardChange = marks.remove().change;
      }
    }

    /** What is due to be told once more, oldest last. */
    List<Span> takeReminders(long change) {
      if (pollingMillis / MINUTE_MILLIS == countedMinutes) {
        return List.of();
      }
      countedMinutes++;
      minutes.addFirst(change);
      if (minutes.size() > REMINDER_MINUTES.getLast() + 2) {
        minutes.removeLast();
      }
      return REMINDER_MINUTES.stream()
          .filter(age -> age + 1 < minutes.size())
          .map(age -> new Span(minutes.get(age + 1), minutes.get(age)))
          .filter(span -> span.afterChange < span.lastChange)
          .toList();
    }

    void goBackTo(long change) {
      heardChange = Math.min(heardChange, change);
      marks.clear();
    }
  }

  public Bouncers(List<String> keys, long leaseMillis) {
    this.keys = keys.stream().map(key -> key.getBytes(UTF_8)).toList();
    this.leaseMillis = leaseMillis;
    this.positions = keys.stream().map(_ -> new Position()).toList();
  }

  /** The number of the bouncer that has this key. */
  public OptionalInt admit(String key) {
    OptionalInt found = OptionalInt.empty();
    for (int i = 0; i < keys.size(); i++) {
      found = MessageDigest.isEqual(key.getBytes(UTF_8), keys.get(i)) ? OptionalInt.of(i) : found;
    }
    return found;
  }

  /** What a bouncer has yet to hear. If it has just started, that is everything. */
  public Poll poll(int bouncer, boolean startup) {
    return poll(bouncer, startup, Uptime.millis());
  }

  /** The answer was refused or cut short, so the bouncer has yet to hear all of it. */
  public synchronized void undelivered(int bouncer, Poll poll) {
    positions.get(bouncer).goBackTo(poll.afterChange);
  }

  /** Until then, a ban of the last run may be missing. */
  public CompletableFuture<Bouncers> whenLoaded() {
    return loaded;
  }

  @Override
  public void loaded() {
    loaded.complete(this);
  }

  /** The bans that hold all of {@code inner}, for a bouncer that asks as each client comes. */
  public synchronized List<Ban> covering(Prefix inner) {
    heardMillis = Uptime.millis();
    var found = new ArrayList<Ban>();
    for (int length = inner.length(); length >= 0; length--) {
      Ban ban = bans.get(inner.widenedTo(length));
      if (ban != null) {
        found.add(ban);
      }
    }
    return found;
  }

  /** Never 0, which to ipset means for ever. */
  public long secondsLeft(Ban ban) {
    return Math.max(1, (ban.changedMillis + leaseMillis - Uptime.millis()) / 1000);
  }

  public synchronized Poll poll(int bouncer, boolean startup, long nowMillis) {
    Position position = positions.get(bouncer);
    if (startup) {
      position.goBackTo(0);
    }
    long heardChange = position.heardChange;
    position.answered(lastChange, nowMillis);
    heardMillis = nowMillis;
    List<Span> reminders = position.takeReminders(lastChange);
    return new Poll(
        toTell(bans, heardChange, reminders), toTell(lifts, heardChange, reminders), heardChange);
  }

  @Override
  public synchronized void open(long nowMillis) {
    heardMillis = nowMillis;
  }

  @Override
  public void change(List<Prefix> added, List<Prefix> removed, long nowMillis) {
    for (int from = 0; from < added.size(); from += CHANGES_PER_LOCK) {
      move(added, from, lifts, bans, nowMillis);
    }
    for (int from = 0; from < removed.size(); from += CHANGES_PER_LOCK) {
      move(removed, from, bans, lifts, nowMillis);
    }
  }

  /** There is no telling what else a bouncer holds. That ends with its lease. */
  @Override
  public void sweep(Collection<Prefix> wanted) {}

  @Override
  public boolean canSweep() {
    return false;
  }

  /** A bouncer that has not heard of a lift within a lease has let the ban lapse. */
  @Override
  public synchronized long tend(long nowMillis) {
    while (!lifts.isEmpty()
        && (lifts.size() > MOST_LIFTS
            || lifts.firstEntry().getValue().changedMillis + leaseMillis + REPEAT_MILLIS
                < nowMillis)) {
      lifts.pollFirstEntry();
    }
    return Long.MAX_VALUE;
  }

  @Override
  public synchronized @Nullable String complaint(long nowMillis) {
    return nowMillis - heardMillis > SILENCE_MILLIS
        ? "no bouncer has asked for 2 minutes; is one running, with this node's API and a key?"
        : null;
  }

  @Override
  public void close() {}

  private synchronized void move(
      List<Prefix> prefixes,
      int first,
      SaltedMap<Prefix, Ban> from,
      SaltedMap<Prefix, Ban> to,
      long nowMillis) {
    for (Prefix prefix :
        prefixes.subList(first, Math.min(prefixes.size(), first + CHANGES_PER_LOCK))) {
      Ban old = bans.get(prefix);
      from.remove(prefix);
      lastChange++;
      long firstChange = old != null && to.containsKey(prefix) ? old.firstChange : lastChange;
      to.putAndMoveToLast(
          prefix,
          new Ban(old == null ? ++lastId : old.id, prefix, nowMillis, lastChange, firstChange));
    }
  }

  private static List<Ban> toTell(
      SaltedMap<Prefix, Ban> changes, long heardChange, List<Span> reminders) {
    if (reminders.isEmpty()) {
      return changes.lastValuesWhile(ban -> ban.change > heardChange);
    }
    long afterChange = Math.min(heardChange, reminders.getLast().afterChange);
    return changes.lastValuesWhile(ban -> ban.change > afterChange).stream()
        .filter(ban -> ban.change > heardChange || isDue(ban, reminders))
        .toList();
  }

  private static boolean isDue(Ban ban, List<Span> reminders) {
    for (Span span : reminders) {
      if (span.has(ban.firstChange)) {
        return true;
      }
    }
    return false;
  }
}
