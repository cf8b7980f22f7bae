package repmesh.core.replication.read;

import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import repmesh.core.host.Clock;
import repmesh.core.host.Every;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.membership.Membership;
import repmesh.core.replication.Replication;
import repmesh.core.replication.finality.Finality;
import repmesh.core.wire.MessageType;

/** Runs this node's polls of marks, and answers those of others. */
final class MarkPolls {
  /** A poll that has settled nothing by now will not. */
  static final long TIMEOUT_MILLIS = 3 * Timing.SPREAD_MILLIS;

  /** What a walk down a line on the disk is worth. */
  private static final int WALK_BYTES = 16 << 10;

  private static final int WEIGHINGS = 128;

  /**
   * For upkeep. What makes one node poll mostly makes all, and each then answers as many questions
   * as it asks. The later a node is, the more logs it doubts, and the less time it has.
   */
  static final int QUESTIONS_PER_SECOND = 200;

  /** A client waits for a read. Upkeep has a budget. */
  enum Purpose {
    READ,
    UPKEEP,

    /** Upkeep that few nodes do at one time. It may take a whole poll a second. */
    RELEARNING
  }

  private record Running(Purpose purpose, MarkPoll poll, Runnable changed) {}

  private final Peers peers;
  private final Clock clock;
  private final Sources sources;
  private final Finality finality;
  private final Membership membership;
  private final Replication replication;
  private final ForkSearch forks;
  private final RandomGenerator random;
  private final Map<Long, Running> polls = new TreeMap<>();

  private final Every comparisons = new Every(Timing.SPREAD_MILLIS);

  private long spentUntilMillis;

  /** The same at a tenth of the rate, and with no burst. */
  private long spentIfBehindUntilMillis;

  MarkPolls(
      Machine machine,
      Peers peers,
      Sources sources,
      Finality finality,
      Membership membership,
      Replication replication,
      ForkSearch forks) {
    this.forks = forks;
    this.peers = peers;
    this.clock = machine.clock();
    this.sources = sources;
    this.finality = finality;
    this.membership = membership;
    this.replication = replication;
    this.random = machine.random();
    peers.on(MessageType.ASK_MARK, AskMark::read, this::onAsk);
    peers.on(MessageType.MARK, MarkReport::read, this::onReport);
  }

  /** Whether upkeep may ask anything now. A flood can keep a node behind for good. */
  boolean hasBudget() {
    return sources.isBehind()
        ? spentIfBehindUntilMillis <= clock.uptimeMillis() && !sources.isFarBehind()
        : spentUntilMillis <= clock.uptimeMillis();
  }

  /** The poll goes on until it is closed. {@code changed} is told as answers come. */
  MarkPoll open(Purpose purpose, int log, Head sought, Runnable changed) {
    var poll =
        new MarkPoll(
            random.nextLong(),
            log,
            sought,
            membership,
            replication.router().new Poll(),
            clock,
            sources,
            finality);

    var running = new Running(purpose, poll, changed);
    polls.put(poll.id(), running);

    ask(running);
    return poll;
  }

  void close(MarkPoll poll) {
    polls.remove(poll.id());
  }

  void tick() {
    for (Running running : polls.values()) {
      running.poll.reweigh();
      if (running.purpose == Purpose.READ || hasBudget()) {
        ask(running);
      }
    }
  }

  private void ask(Running running) {

    int asked = running.poll.askIfDue();
    if (running.purpose != Purpose.READ) {
      long nowMillis = clock.uptimeMillis();
      int wholePoll = running.purpose == Purpose.RELEARNING ? membership.inForce().seatCount() : 0;
      long costMillis = asked * 1_000L / Math.max(QUESTIONS_PER_SECOND, wholePoll);
      spentUntilMillis = Math.max(spentUntilMillis, nowMillis - 1_000) + costMillis;
      spentIfBehindUntilMillis = Math.max(spentIfBehindUntilMillis, nowMillis + 10 * costMillis);
    }
  }

  private void onAsk(int peer, AskMark ask) {
    int log = ask.log();

    if (membership.directory().find(log) != null) {
      peers.charge(peer, ask.sought().number() == 0 ? 0 : WALK_BYTES);
      Head mark = finality.pledgeMark(log);
      if (finality.savedThrough(log) < mark.number()) {
        finality.saveSoon();
      }
      // A closing may name a page that this seat has marked, and can no longer pledge.
      boolean hasSought =
          (ask.sought().number() <= mark.number() || !finality.mayPledge(log))
              && ask.sought().equals(finality.onLine(log, ask.sought().number()));
      replication
          .router()
          .answer(
              peer,
              new MarkReport(
                  ask.id(),
                  mark,
                  finality.finalHead(log),
                  finality.savedThrough(log),
                  replication.remembers(log),
                  hasSought,
                  membership.countingTerm(),
                  finality.mayPledge(log)));
    }
  }

  private void onReport(int peer, MarkReport report) {
    Running running = polls.get(report.id());
    if (running != null) {
      peers.chargeSignatures(peer, 1);
      running.poll.answered(peer, report);
      Head own = finality.inMemory(running.poll.log(), report.mark().number());
      if (own != null && !own.equals(report.mark()) && comparisons.isDue(clock.uptimeMillis())) {
        forks.compare(running.poll.log(), own, report.mark());
      }
      // Weighing a poll sorts all seats, so in a large mesh it is not done for every answer.
      if (running.poll.answers() % Math.ceilDiv(membership.inForce().seatCount(), WEIGHINGS) == 0) {
        running.changed.run();
      }
    }
  }
}
