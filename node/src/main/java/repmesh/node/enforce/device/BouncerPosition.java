package repmesh.node.enforce.device;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * How far one bouncer is taken to have heard. The protocol leaves that to the server and
 * acknowledges nothing, so a change is repeated in three ways: always for a short while, for longer
 * as far as the answers stay small, and once more at doubling ages.
 */
final class BouncerPosition {
  /** Covers two lost answers at the usual poll of 10 s. */
  static final long REPEAT_MILLIS = 25_000;

  /** A longer gap counts for no more: the requests that end a pause may all have been given up. */
  private static final long USUAL_POLL_MILLIS = 10_000;

  private static final long MINUTE_MILLIS = 60_000;
  private static final long NEWS_MILLIS = 5 * MINUTE_MILLIS;

  /** Some bouncers run a program for each decision, so the optional repeats have a rate. */
  private static final long MILLIS_PER_REPEAT = 50;

  /** A renewal is not repeated so: the lease outlasts the next one. */
  private static final List<Integer> REMINDER_MINUTES = List.of(1, 2, 4, 8, 16, 32);

  private static final long MARK_MILLIS = 1_000;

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

  private long countedMinutes;
  private long heardChange;
  private long polledMillis;
  private long pollingMillis;

  Bouncers.Poll answer(BanLog log, long nowMillis) {
    long heard = heardChange;
    long gapMillis = Math.max(0, nowMillis - polledMillis);
    polledMillis = nowMillis;
    advance(log.lastChange(), gapMillis);
    List<Span> reminders = takeReminders(log.lastChange());
    long after = reminders.isEmpty() ? heard : Math.min(heard, reminders.getLast().afterChange);
    Predicate<Ban> isOwed =
        ban ->
            ban.change() > heard
                || reminders.stream().anyMatch(span -> span.has(ban.firstChange()));
    var added = new ArrayList<>(log.bansAfter(after));
    var deleted = new ArrayList<>(log.liftsAfter(after));
    added.removeIf(isOwed.negate());
    deleted.removeIf(isOwed.negate());
    log.newsSince(nowMillis - NEWS_MILLIS)
        .filter(isOwed.negate())
        .limit(gapMillis / MILLIS_PER_REPEAT)
        .forEach(ban -> (log.isBanned(ban.prefix()) ? added : deleted).add(ban));
    return new Bouncers.Poll(added, deleted, heard);
  }

  void goBackTo(long change) {
    heardChange = Math.min(heardChange, change);
    marks.clear();
  }

  private void advance(long change, long gapMillis) {
    pollingMillis += Math.min(gapMillis, USUAL_POLL_MILLIS);
    if (marks.isEmpty() || pollingMillis - marks.getLast().pollingMillis >= MARK_MILLIS) {
      marks.add(new Sent(change, pollingMillis));
    }
    while (pollingMillis - marks.getFirst().pollingMillis >= REPEAT_MILLIS) {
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
