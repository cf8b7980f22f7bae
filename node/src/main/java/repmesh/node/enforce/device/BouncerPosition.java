package repmesh.node.enforce.device;

import static repmesh.node.crypto.NodeSalt.SALT;
import static repmesh.node.enforce.device.BouncerConnections.UNKNOWN;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedSet;

/**
 * How far one bouncer is taken to have heard. The protocol leaves that to the server and
 * acknowledges nothing, so a change is repeated in three ways: always for a short while, for longer
 * as far as the answers stay small, and once more at doubling ages.
 *
 * <p>Replicas share a position, and behind a proxy they can look like one bouncer. So every answer
 * has all that the slowest replica may lack, unless the config says that there are none. Only a
 * slow bouncer that is known to have been sent a change gets its repeats a few at a time.
 */
final class BouncerPosition {
  /** Covers two lost answers at the usual poll of 10 s. */
  private static final long REPEAT_MILLIS = 25_000;

  /** Unless the bouncer is known to be alone, the slowest replica must have had its turn too. */
  static final long SHARED_REPEAT_MILLIS = Bouncers.SILENCE_MILLIS + 5_000;

  /** A slow bouncer takes a second or two for so many. */
  private static final int LEAST_BACKLOG_PER_ANSWER = 500;

  private static final int LIFTS_AT_A_START = 2 * LEAST_BACKLOG_PER_ANSWER;
  private static final long MILLIS_PER_BACKLOG = 10;
  private static final int MOST_BACKLOG = 1_000_000;

  /** A longer gap counts for no more: the requests that end a pause may all have been given up. */
  private static final long USUAL_POLL_MILLIS = 10_000;

  private static final long MINUTE_MILLIS = 60_000;
  private static final long NEWS_MILLIS = 5 * MINUTE_MILLIS;

  /** Some bouncers run a program for each decision, so the optional repeats have a rate. */
  private static final long MILLIS_PER_REPEAT = 50;

  /** A renewal is not repeated so: the lease outlasts the next one. */
  private static final List<Integer> REMINDER_MINUTES = List.of(1, 2, 4, 8, 16, 32);

  private static final long MARK_MILLIS = 1_000;

  /** More replicas do not poll at even gaps by chance, so further starts were restarts. */
  private static final int MOST_IN_STEP = 8;

  /** What the config says of a key. */
  enum Replicas {
    NONE,
    /** Its polls then decide only how often a renewal's deletion is told. */
    POSSIBLE,
    /** Its polls are then taken to show nothing. */
    CERTAIN
  }

  /** Every answer has had the changes up to this one since that much polling. */
  private record Sent(long change, long pollingMillis) {}

  private record Span(long afterChange, long lastChange) {
    boolean has(long change) {
      return change > afterChange && change <= lastChange;
    }
  }

  private final ArrayDeque<Sent> marks = new ArrayDeque<>();

  /** The last change at each full minute of polling, newest first. */
  private final List<Long> minutes = new ArrayList<>(List.of(0L));

  private final BouncerConnections connections = new BouncerConnections();

  /** Repeats that are owed to a slow bouncer, oldest first. */
  private final SaltedSet<Prefix> backlog = new SaltedSet<>(SALT);

  /** The last change in each, oldest first. */
  private final ArrayDeque<Long> lastAnswers = new ArrayDeque<>();

  private final Bouncers.Client client;

  private final Replicas replicas;

  private final BouncerStarts starts;
  private final PollRhythm rhythm = new PollRhythm();
  private long shortestGapMillis = Long.MAX_VALUE;
  private long countedMinutes;
  private long heardChange;
  private long polledMillis;
  private long pollingMillis;

  /** It needs no lift up to this change that is older than a lease. No start takes it back. */
  private long settledChange;

  private long answeredChange;
  private boolean hasMissedLifts;

  BouncerPosition(
      Bouncers.Client client, Replicas replicas, BouncerStarts starts, long firstChange) {
    this.settledChange = firstChange;
    this.answeredChange = firstChange;
    this.replicas = replicas;
    this.starts = starts;
    this.client = client;
  }

  long settledChange() {
    return settledChange;
  }

  /** Whether lifts were forgotten while it was away, and it has not started since. */
  boolean hasMissedLifts() {
    return hasMissedLifts;
  }

  /** What was lifted before {@code lapsedMillis} has run out at a bouncer that heeds durations. */
  Bouncers.Poll answer(
      BanLog log, long connection, boolean startup, long lapsedMillis, long nowMillis) {
    hasMissedLifts = !startup && (hasMissedLifts || log.forgottenChange() > answeredChange);
    answeredChange = log.lastChange();
    boolean isShared = replicas == Replicas.CERTAIN;
    boolean wasAlone = isAlone();
    if (startup) {
      starts.add(client, connections.isUsed(connection));
      connections.started(connection);
    }
    BouncerStarts.Seen seen = starts.of(client);
    long sent =
        connections.polled(
            isShared || seen.isPooled() ? Bouncers.NO_CONNECTION : connection,
            log.lastChange(),
            LEAST_BACKLOG_PER_ANSWER,
            nowMillis);
    if (startup || (wasAlone && !isAlone())) {
      heardChange = 0;
      marks.clear();
    }
    long heard = heardChange;
    long answered = lastAnswers.isEmpty() ? Long.MAX_VALUE : lastAnswers.getLast();
    boolean takeTurns = !isShared && (rhythm.staysEven(startup, nowMillis) || seen.starts() <= 1);
    long roundAgo = noteAnswer(log.lastChange(), Math.min(seen.starts(), MOST_IN_STEP));
    // Packets pass at each deletion, so there is only one for each bouncer that may be polling.
    long renewed =
        sent != UNKNOWN
            ? sent
            : takeTurns && (connection == Bouncers.FORWARDED || seen.starts() > 0)
                ? Math.max(heard, roundAgo)
                : heard;
    long gapMillis = Math.max(0, nowMillis - polledMillis);
    shortestGapMillis = Math.min(shortestGapMillis, gapMillis);
    polledMillis = nowMillis;
    advance(log.lastChange(), gapMillis);
    List<Span> reminders = takeReminders(log.lastChange());
    // A replica that has kept its connection may have slept through all repeats.
    long owedAfter = sent != UNKNOWN ? Math.min(sent, heard) : heard;
    long after =
        reminders.isEmpty() ? owedAfter : Math.min(owedAfter, reminders.getLast().afterChange);
    Predicate<Ban> isNews =
        ban ->
            ban.firstChange() > owedAfter
                || reminders.stream().anyMatch(span -> span.has(ban.firstChange()));
    Predicate<Ban> isOwed = isNews.or(ban -> ban.change() > owedAfter);
    var told = new ArrayList<>(log.liftsAfter(after));
    told.removeIf(lift -> lift.changedMillis() < lapsedMillis && lift.change() <= settledChange);
    settledChange = Math.max(settledChange, heard);
    if (startup && client.ignoresRenewals()) {
      // Its set outlives it. The newest lifts may have been on their way as it died.
      told.subList(0, Math.max(0, told.size() - LIFTS_AT_A_START))
          .removeIf(lift -> lift.change() <= answered);
    } else if (startup && client.startsEmpty()) {
      told.clear();
    }
    told.addAll(log.bansAfter(after));
    told.removeIf(isOwed.negate());
    long sentToAll = replicas == Replicas.NONE ? sent : Math.min(sent, heard);
    Set<Prefix> late = client.isSlow() ? spreadRepeats(told, sentToAll, isNews, log) : Set.of();
    int owedLifts = (int) told.stream().filter(ban -> !log.isBanned(ban.prefix())).count();
    log.newsSince(nowMillis - NEWS_MILLIS)
        .filter(ban -> !isOwed.test(ban) && !late.contains(ban.prefix()))
        .limit(repeatsAfter(gapMillis))
        .forEach(told::add);
    var poll = new Bouncers.Poll(new ArrayList<>(), new ArrayList<>(), owedLifts, owedAfter);
    // Packets pass from a deletion until its addition, so that does not wait behind the repeats.
    Predicate<Ban> isDeletedFirst =
        ban -> client.ignoresRenewals() && !startup && ban.isRenewal() && ban.change() > renewed;
    told.stream().filter(isDeletedFirst).forEach(poll.added()::add);
    for (Ban ban : told) {
      boolean isAdded = log.isBanned(ban.prefix()) && !isDeletedFirst.test(ban);
      (isAdded ? poll.added() : poll.deleted()).add(ban);
    }
    if (client.ignoresRenewals() && replicas == Replicas.POSSIBLE) {
      addLapsed(poll, log, SHARED_REPEAT_MILLIS, nowMillis);
    } else if (!client.isSlow()) {
      addLapsed(poll, log, gapMillis + repeatMillis(), nowMillis);
    }
    return poll;
  }

  /**
   * Some take a ban again only once their own has run out: a replica that has missed a renewal's
   * deletion, and any bouncer that skips what it holds, which no request shows.
   */
  private static void addLapsed(Bouncers.Poll poll, BanLog log, long sinceMillis, long nowMillis) {
    List<Ban> due = log.renewedAndDue(nowMillis - sinceMillis, nowMillis).toList();
    if (!due.isEmpty()) {
      var told = new SaltedSet<>(poll.added().stream().map(Ban::prefix).toList(), SALT);
      due.stream().filter(ban -> told.add(ban.prefix())).forEach(poll.added()::add);
    }
  }

  private long repeatMillis() {
    return isAlone() ? REPEAT_MILLIS : SHARED_REPEAT_MILLIS;
  }

  private boolean isAlone() {
    return replicas == Replicas.NONE && connections.isAlone();
  }

  void goBackTo(long change) {
    heardChange = Math.min(heardChange, change);
    marks.clear();
    lastAnswers.clear();
    connections.goBackTo(change);
  }

  /** Returns the last change that has been in as many answers as bouncers have started. */
  private long noteAnswer(long change, int started) {
    lastAnswers.add(change);
    return lastAnswers.size() > Math.max(1, started) ? lastAnswers.remove() : 0;
  }

  /** A slow bouncer's gap may be long just because it is busy. */
  private long repeatsAfter(long gapMillis) {
    return (client.isSlow() ? Math.min(gapMillis, USUAL_POLL_MILLIS) : gapMillis)
        / MILLIS_PER_REPEAT;
  }

  /** Moves what was {@code sent} before to the backlog, and adds and returns the oldest of that. */
  private Set<Prefix> spreadRepeats(List<Ban> told, long sent, Predicate<Ban> isNews, BanLog log) {
    for (Ban ban : told) {
      if (ban.change() > sent) {
        backlog.remove(ban.prefix());
      } else if (isNews.test(ban) && backlog.size() < MOST_BACKLOG) {
        backlog.add(ban.prefix());
      }
    }
    told.removeIf(ban -> ban.change() <= sent);
    var late = new SaltedSet<Prefix>(SALT);
    long most = Math.max(LEAST_BACKLOG_PER_ANSWER, shortestGapMillis / MILLIS_PER_BACKLOG);
    while (late.size() < most && !backlog.isEmpty()) {
      Ban present = log.lastOf(backlog.removeFirst());
      if (present != null) {
        late.add(present.prefix());
        told.add(present);
      }
    }
    return late;
  }

  private void advance(long change, long gapMillis) {
    pollingMillis += Math.min(gapMillis, USUAL_POLL_MILLIS);
    if (marks.isEmpty() || pollingMillis - marks.getLast().pollingMillis >= MARK_MILLIS) {
      marks.add(new Sent(change, pollingMillis));
    }
    while (pollingMillis - marks.getFirst().pollingMillis >= repeatMillis()) {
      heardChange = marks.remove().change;
    }
  }

  /** What is due to be told once more, oldest last. */
  private List<Span> takeReminders(long change) {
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
}
