package repmesh.core.custody;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import repmesh.core.host.Every;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.wire.Message.AskFirstLog;
import repmesh.core.wire.Message.AskGuests;
import repmesh.core.wire.Message.FirstLog;
import repmesh.core.wire.Message.Guests;

/**
 * Which log of a key came first, once a thief has begun one under another of its numbers. Pages
 * cannot show that, since the thief dates them. So each node keeps {@link GuestNotes}, and every
 * seat is asked.
 *
 * <p>A liar can do the same with a seat's stolen key, before nodes that lack the newest roster. So
 * a guest's log is preferred only on the word of so many that the honest ones among them are most
 * seats.
 */
public final class FirstLogs {
  private static final long REST_MILLIS = 2_000;

  /** Stands for any log that this node does not know as the key's, or is only suspected. */
  private static final int UNKNOWN = -1;

  private final Self self;
  private final PollQueue queue;
  private final BooleanSupplier hasTheNews;
  private final GuestNotes notes;
  private final Every note = new Every(200);

  /** By the log that is asked about. */
  private final Map<Integer, Poll> polls = new TreeMap<>();

  private final List<Poll> underWay = new ArrayList<>();

  private static final class Poll {
    final BitSet answered = new BitSet();

    /** By each other log, the seats that say that it came first. */
    final Map<Integer, BitSet> others = new TreeMap<>();

    final List<Runnable> waiting = new ArrayList<>();
    long deadlineMillis = Long.MAX_VALUE;
    long restUntilMillis;
    boolean hasEnded;
  }

  public FirstLogs(Self self, PollQueue queue, IntPredicate hasBegun, BooleanSupplier hasTheNews) {
    this.self = self;
    this.queue = queue;
    this.notes = new GuestNotes(self, hasBegun);
    this.hasTheNews = hasTheNews;
  }

  /** Hears of each page of any log. */
  public void heard(int log) {
    notes.heard(log);
  }

  public void tick() {
    if (note.isDue(self.uptimeMillis()) && hasTheNews.getAsBoolean()) {
      notes.advance();
    }
    for (Poll poll : List.copyOf(underWay)) {
      if (self.uptimeMillis() >= poll.deadlineMillis || silentIn(poll).isEmpty()) {
        end(poll);
      }
    }
  }

  public void serve(int peer, AskFirstLog ask) {
    if (self.directory().find(ask.reporter()) != null && self.mayServe(peer)) {
      // Liars can give a key thousands of numbers.
      self.rations().charge(peer, (long) Rations.ITEM_BYTES * logsOfItsKey(ask.reporter()).size());
      int first = firstKnownHere(ask.reporter());
      if (notes.isInformed() || notes.isNoted(first)) {
        self.send(peer, new FirstLog(ask.reporter(), first, notes.isSuspected(first)));
      }
    }
  }

  public void serve(int peer, AskGuests ask) {
    notes.serve(peer, ask);
  }

  public void take(int peer, Guests answer) {
    notes.take(peer, answer);
  }

  public void take(int peer, FirstLog answer) {
    Poll poll = polls.get(answer.reporter());
    if (poll == null || Reporter.isGuest(peer) || poll.answered.get(peer)) {
      return;
    }
    poll.answered.set(peer);
    if (answer.first() != answer.reporter()) {
      boolean isKnown =
          !answer.isOnlySuspected() && logsOfItsKey(answer.reporter()).contains(answer.first());
      poll.others.computeIfAbsent(isKnown ? answer.first() : UNKNOWN, _ -> new BitSet()).set(peer);
    }
  }

  /**
   * Gives this log unless another of its key came first, or nothing if that is in doubt.
   *
   * @param local whether to go by what this node knows, if too few seats answer
   */
  public void find(int log, boolean local, Consumer<OptionalInt> done) {
    Poll poll = polls.computeIfAbsent(log, _ -> new Poll());
    boolean isInDoubt = firstBy(poll, log, local).isEmpty();
    if (isInDoubt && !underWay.contains(poll)) {
      // The last question may have come before the roster with the key's seat did.
      poll.restUntilMillis = 0;
    }
    ask(log);
    Runnable answer = () -> done.accept(firstBy(poll, log, local));
    if (underWay.contains(poll) && (isInDoubt || !poll.hasEnded)) {
      poll.waiting.add(answer);
    } else {
      answer.run();
    }
  }

  /**
   * Whether this node has seen another log of a row's key come first, and no poll has overruled it.
   * Never of a guest's: liars can add thousands, and would keep a poll going for each.
   */
  public boolean isSecond(int log) {
    return !Reporter.isGuest(log)
        && firstOfItsKey(log, notes::isNoted).orElse(log) != log
        && !firstBy(ask(log), log, false).equals(OptionalInt.of(log));
  }

  private OptionalInt firstBy(Poll poll, int log, boolean local) {
    long against = 0;
    for (var other : poll.others.entrySet()) {
      long seats = seatsAmong(other.getValue());
      if (other.getKey() != UNKNOWN && seats >= answersNeeded()) {
        return OptionalInt.of(other.getKey());
      }
      against += seats;
    }
    boolean isKnown =
        (poll.hasEnded && haveEnoughAnswered(poll)) || (local && firstKnownHere(log) == log);
    return isKnown && against <= self.roster().liarsAtMost()
        ? OptionalInt.of(log)
        : OptionalInt.empty();
  }

  /** Answers are kept, so only the silent are asked again. */
  private Poll ask(int log) {
    Poll poll = polls.computeIfAbsent(log, _ -> new Poll());
    List<Integer> silent = silentIn(poll);
    if (silent.isEmpty() || self.uptimeMillis() < poll.restUntilMillis) {
      return poll;
    }
    Runnable send =
        () -> {
          poll.deadlineMillis =
              self.uptimeMillis() + self.queueing().stretch(Fetcher.TIMEOUT_MILLIS);
          silent.forEach(seat -> self.send(seat, new AskFirstLog(log)));
        };
    if (queue.offer(silent.size(), self.uptimeMillis() + PollQueue.LONGEST_WAIT_MILLIS, send)) {
      poll.restUntilMillis = Long.MAX_VALUE;
      underWay.add(poll);
    }
    return poll;
  }

  private void end(Poll poll) {
    underWay.remove(poll);
    poll.hasEnded = true;
    poll.deadlineMillis = Long.MAX_VALUE;
    poll.restUntilMillis = self.uptimeMillis() + REST_MILLIS;
    List<Runnable> due = List.copyOf(poll.waiting);
    poll.waiting.clear();
    due.forEach(Runnable::run);
  }

  private int firstKnownHere(int log) {
    return firstOfItsKey(log, notes::isNoted)
        .or(() -> firstOfItsKey(log, it -> it != log && notes.isSuspected(it)))
        .orElse(log);
  }

  private Optional<Integer> firstOfItsKey(int log, IntPredicate among) {
    return notes.isEmpty()
        ? Optional.empty()
        : logsOfItsKey(log).stream().filter(among::test).findFirst();
  }

  private List<Integer> logsOfItsKey(int log) {
    return self.directory().withKey(self.directory().get(log).key()).stream()
        .map(Reporter::number)
        .toList();
  }

  private List<Integer> silentIn(Poll poll) {
    return self.roster().seats().stream()
        .map(Reporter::number)
        .filter(seat -> !poll.answered.get(seat))
        .toList();
  }

  private boolean haveEnoughAnswered(Poll poll) {
    return seatsAmong(poll.answered) >= answersNeeded();
  }

  private long seatsAmong(BitSet rows) {
    return self.roster().seats().stream().filter(seat -> rows.get(seat.number())).count();
  }

  private int answersNeeded() {
    return answersNeeded(self.roster());
  }

  static int answersNeeded(Roster roster) {
    return roster.seatCount() / 2 + 1 + roster.liarsAtMost();
  }
}
