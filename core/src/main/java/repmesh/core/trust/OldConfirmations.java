package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * Scores confirmations that are too old for a replay, or whose verdicts are. A second {@link Trust}
 * lives through their time again, from a clean slate. So liars can no more slander here than there.
 *
 * <p>It takes all the confirmations, then the verdicts, and is then stepped to its end.
 */
public final class OldConfirmations {
  /** As many as a replay hears. Each seat has its own room, and keeps its latest. */
  private static final int MOST_CONFIRMATIONS = 1 << 17;

  /** Beyond this whole prefixes go, since a part could make a shared mistake look like a few's. */
  private static final int MOST_VERDICTS = 1 << 21;

  private static final long STEP_MILLIS = 1_000;

  /** Time for a confirmation to be heard, and for the weights to show it. */
  private static final long HEARING_MILLIS = 3_000;

  /** A log is read in runs of pages, so a verdict's repeats are among the last of its prefix. */
  private static final int MOST_COMPARED = 32;

  private static final int WORK_PER_CALL = 4_096;
  private static final int VERDICTS_PER_WORK = 256;

  private record Confirmation(int seat, News.Item item, long stampMillis) {}

  private record Verdict(int key, boolean attack, int confidence, long stampMillis) {
    boolean repeats(Verdict other) {
      return key == other.key
          && attack == other.attack
          && Minutes.of(stampMillis) == Minutes.of(other.stampMillis);
    }
  }

  private final Trust trust;
  private final int roomPerSeat;
  private final int workPerStep;
  private final long endMillis;
  private final Int2ObjectMap<ArrayDeque<Confirmation>> bySeat = new Int2ObjectAVLTreeMap<>();
  private final ArrayDeque<Confirmation> unheard = new ArrayDeque<>();
  private final SaltedMap<Prefix, List<Verdict>> verdicts;
  private int verdictCount;
  private int work;
  private long millis;
  private long busyUntilMillis;

  OldConfirmations(Function<Evidence, Trust> newTrust, int rows, Salt salt, long endMillis) {
    this.verdicts = new SaltedMap<>(salt);
    this.roomPerSeat = Math.ceilDiv(MOST_CONFIRMATIONS, rows);
    this.workPerStep = rows;
    this.endMillis = endMillis;
    this.trust = newTrust.apply(this::forEachVerdict);
  }

  /** Each seat's pages come in order. */
  public void takeConfirmations(int seat, long stampMillis, News news) {
    for (News.Item item : news.items()) {
      if (!item.kind().isVerdict()) {
        var queue = bySeat.computeIfAbsent(seat, _ -> new ArrayDeque<>());
        queue.add(new Confirmation(seat, item, stampMillis));
        if (queue.size() > roomPerSeat) {
          queue.remove();
        }
      }
    }
  }

  /** Tells whether there are any. */
  public boolean endConfirmations() {
    bySeat.values().stream()
        .flatMap(ArrayDeque::stream)
        .sorted(Comparator.comparingLong(Confirmation::stampMillis))
        .forEach(unheard::add);
    bySeat.clear();
    unheard.forEach(it -> verdicts.putIfAbsent(it.item.prefix(), new ArrayList<>(0)));
    millis = unheard.isEmpty() ? endMillis : unheard.element().stampMillis;
    return !unheard.isEmpty();
  }

  /**
   * No confirmation judges a verdict from before this. All since must be taken, or a mistake that
   * many shared could look like the last seat's alone.
   */
  public long firstVerdictMillis() {
    return Math.max(0, millis - Trust.REPLAY_MILLIS);
  }

  public void takeVerdicts(int key, long stampMillis, News news) {
    for (News.Item item : news.items()) {
      List<Verdict> known = verdicts.get(item.prefix());
      if (known != null && item.kind() != Kind.CONFIRM_ATTACK && item.confidence() > 0) {
        long loggedMillis = stampMillis - item.ageMillis();
        var verdict = new Verdict(key, item.kind() == Kind.ATTACK, item.confidence(), loggedMillis);
        if (known.reversed().stream().limit(MOST_COMPARED).noneMatch(verdict::repeats)) {
          known.add(verdict);
          verdictCount++;
        }
      }
    }
    while (verdictCount > MOST_VERDICTS) {
      verdictCount -= verdicts.removeFirst().size();
    }
  }

  /** Goes through some more of the time, and tells whether any is left. */
  public boolean step() {
    for (work = 0; work < WORK_PER_CALL && hasTimeLeft(); work += workPerStep) {
      for (; !unheard.isEmpty() && unheard.element().stampMillis <= millis; work++) {
        Confirmation next = unheard.remove();
        var news = new News(List.of(next.item), List.of());
        trust.count(next.seat, next.stampMillis, news, millis);
        busyUntilMillis = millis + HEARING_MILLIS;
      }
      trust.tick(millis);
      millis = nextMillis();
    }
    return hasTimeLeft();
  }

  Trust result() {
    return trust;
  }

  private boolean hasTimeLeft() {
    return millis <= Math.max(endMillis, busyUntilMillis) || !unheard.isEmpty();
  }

  /** With nothing to hear, weights change only as a minute begins. */
  private long nextMillis() {
    if (millis < busyUntilMillis || (trust.hasUnheard(millis) && millis < endMillis)) {
      return millis + STEP_MILLIS;
    }
    long minuteMillis = (Minutes.of(millis) + 1) * Minutes.MILLIS;
    return unheard.isEmpty() ? minuteMillis : Math.min(minuteMillis, unheard.element().stampMillis);
  }

  private void forEachVerdict(Prefix prefix, Evidence.Visitor visitor) {
    List<Verdict> known = verdicts.getOrDefault(prefix, List.of());
    work += known.size() / VERDICTS_PER_WORK;
    for (Verdict it : known) {
      if (it.stampMillis <= millis && it.stampMillis >= millis - Trust.REPLAY_MILLIS) {
        visitor.verdict(it.key, it.attack, it.confidence, it.stampMillis);
      }
    }
  }
}
