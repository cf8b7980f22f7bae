package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Self;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.AskLastPage;
import repmesh.core.wire.Message.LastPage;

/**
 * Counts the seats that are up and following, but cannot write. A heartbeat shows that a log is
 * whole up to its stamp. So does its author's word that nothing comes after the page that is here.
 * Nobody is asked while most seats have a heartbeat.
 *
 * <p>Each seat speaks only for its own log, so a liar gains nothing that a heartbeat would not give
 * it. But a log that stands still is whole at any node, however slow. So the logs that do grow must
 * be here too, all but as many as liars could withhold.
 */
final class SilentSeats {
  /** Longer than the gap between heartbeats. */
  private static final long SILENT_MILLIS = 3_000;

  private static final long ASK_AGAIN_MILLIS = 1_000;

  /** Keeps the questions of a large mesh well under its heartbeats. */
  private static final int SEATS_PER_MILLI = 3;

  /** Under half, so that a sample's bad luck does not stop a node that reaches a bare majority. */
  private static final double PROMISING_SHARE = 0.4;

  /** A seat may have died with the page that it spoke of. */
  private static final long ANSWER_LIFE_MILLIS = 30_000;

  /** A page that is about to age out cannot be pulled any more. */
  private static final long TIME_TO_PULL_MILLIS = 10_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /**
   * A seat's latest answer.
   *
   * @param wholeMillis the uptime at which its log was last known to be whole here
   */
  private record Answer(long askedMillis, long stampMillis, long wholeMillis) {}

  private final Self self;
  private final Gossip gossip;
  private final Probes probes;
  private final TellingRounds rounds;
  private final Int2ObjectMap<Answer> answers = new Int2ObjectOpenHashMap<>();
  private long askedSampleMillis = NEVER;
  private long askedAllMillis = NEVER;

  /** The uptime at which the pages alone were last enough to be fresh, or else of the start. */
  private long sufficedMillis;

  SilentSeats(Self self, Gossip gossip, Probes probes, TellingRounds rounds) {
    this.self = self;
    this.gossip = gossip;
    this.probes = probes;
    this.rounds = rounds;
    this.sufficedMillis = self.uptimeMillis();
  }

  void answer(int peer, AskLastPage ask) {
    if (gossip.isFollowing()) {
      long stampMillis = gossip.logs().stampMillis(self.number());
      self.send(
          peer,
          new LastPage(
              ask.askedMillis(),
              stampMillis,
              rounds.left(),
              rounds.unwrittenAnswers(LastPage.MOST_ANSWERS),
              rounds.isPrompt()));
    }
  }

  /** An answer counts as of when it was asked for, so one that waited out a pause shows nothing. */
  void take(int peer, LastPage last) {
    long asked = last.askedMillis();
    if (Reporter.isGuest(peer) || asked > Math.max(askedSampleMillis, askedAllMillis)) {
      return;
    }
    Answer before = answers.get(peer);
    long whole = before == null ? NEVER : before.wholeMillis();
    if (!lacks(peer, last.stampMillis())) {
      whole = Math.max(whole, asked);
      long meshMillis = self.nowMillis() - (self.uptimeMillis() - asked);
      rounds.heard(peer, last.roundsLeft(), meshMillis);
      rounds.heardAnswers(peer, last.answered(), meshMillis);
      rounds.heardPromptness(peer, last.isPrompt(), meshMillis);
    }
    answers.put(peer, new Answer(asked, last.stampMillis(), whole));
  }

  /** The question that dialled the peer may have been dropped. */
  void linkUp(int peer) {
    long asked = Math.max(askedSampleMillis, askedAllMillis);
    if (self.uptimeMillis() - asked < SILENT_MILLIS && !Reporter.isGuest(peer) && isSilent(peer)) {
      self.send(peer, new AskLastPage(asked));
    }
  }

  /**
   * The time up to which most seats' logs are whole here, given the time up to which their pages
   * show that. Asks the silent seats if the pages are old, or if too few show that all is told.
   */
  long extend(long byPagesMillis) {
    long ageMillis = self.nowMillis() - Math.min(byPagesMillis, rounds.toldMillis());
    if (ageMillis <= Lag.FRESH_LAG_MILLIS || probes.isMeshStarting()) {
      sufficedMillis = self.uptimeMillis();
    }
    if (ageMillis <= SILENT_MILLIS || !gossip.isFollowing() || !self.knowsTheTime()) {
      return byPagesMillis;
    }
    ask();
    long byMost = self.roster().reachedByMost(seat -> wholeMillis(seat.number()));
    long byGrowing =
        self.roster().seats().stream()
            .mapToInt(Reporter::number)
            .filter(this::isAhead)
            .mapToLong(this::wholeMillis)
            .sorted()
            .skip(self.roster().liarsAtMost())
            .findFirst()
            .orElse(Long.MAX_VALUE);
    return Math.max(byPagesMillis, Math.min(byMost, byGrowing));
  }

  /**
   * Only a count of all seats tells a majority from an island with a lucky sample. But a node that
   * is cut off or overloaded would dial them all in vain, so it tries its sample first, and gives
   * seats that are only slow or starting the time to write.
   */
  private void ask() {
    long now = self.uptimeMillis();
    var question = new AskLastPage(now);
    int seats = self.roster().seatCount();
    // In a slow mesh every seat seems silent, and a question to each costs more than all the pages.
    long restMillis =
        self.queueing().stretch(ASK_AGAIN_MILLIS) + self.queueing().backoffMillis() / 2;
    if (now - askedAllMillis < restMillis + seats / SEATS_PER_MILLI) {
      return;
    }
    if (now - sufficedMillis >= self.diallingMillis() && isSamplePromising()) {
      askedAllMillis = now;
      self.roster().seats().stream()
          .mapToInt(Reporter::number)
          .filter(this::isSilent)
          .forEach(seat -> self.send(seat, question));
    } else if (now - askedSampleMillis >= restMillis) {
      askedSampleMillis = now;
      probes
          .sampledSeats()
          .intStream()
          .filter(this::isSilent)
          .forEach(seat -> self.send(seat, question));
    }
  }

  private boolean isSamplePromising() {
    long recent = self.nowMillis() - SILENT_MILLIS;
    var sample = probes.sampledSeats();
    return sample.intStream().filter(seat -> wholeMillis(seat) >= recent).count()
        > PROMISING_SHARE * sample.size();
  }

  private boolean isSilent(int seat) {
    return seat != self.number()
        && self.nowMillis() - gossip.logs().stampMillis(seat)
            > self.queueing().stretchForAnswer(SILENT_MILLIS) + self.queueing().backoffMillis() / 2;
  }

  /** Whether the seat has lately spoken of a page that is still not here. */
  private boolean isAhead(int seat) {
    Answer answer = answers.get(seat);
    return answer != null
        && self.uptimeMillis() - answer.askedMillis() < ANSWER_LIFE_MILLIS
        && lacks(seat, answer.stampMillis());
  }

  private boolean lacks(int seat, long stampMillis) {
    return stampMillis > gossip.logs().stampMillis(seat)
        && stampMillis > gossip.logs().horizonMillis() + TIME_TO_PULL_MILLIS;
  }

  /** In mesh time. A log that has forked is never whole again. */
  long wholeMillis(int seat) {
    if (seat == self.number()) {
      return self.nowMillis();
    }
    Answer answer = answers.get(seat);
    long byAnswer =
        answer == null || !gossip.logs().counts(seat)
            ? NEVER
            : self.nowMillis() - (self.uptimeMillis() - answer.wholeMillis());
    return Math.max(gossip.logs().stampMillis(seat), byAnswer);
  }
}
