package repmesh.core.recount;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.Quorums;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.log.Page;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.recount.PastVerdicts.Slice;
import repmesh.core.recount.PastVerdicts.Span;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.sync.Freshness;
import repmesh.core.table.Salt;
import repmesh.core.wire.Message.Stretch;

/**
 * One recount, of the logs of all seats that count.
 *
 * <pre>
 * step      what it does
 * missed    reads the stretch in which a missed quorum can begin
 * copying   takes those prefixes' later verdicts from the evidence, if it is sure to have them
 * later     reads on to the present, in the logs for which it is not
 * weighing  finds the quorums that the node lacks
 * agreeing  backs them with notices, until they are carried or the others have had their say
 * </pre>
 *
 * <p>If the verdicts outgrow their memory, the first four are done for a slice of the prefixes at a
 * time. They are all done again, with twice the patience, if it has given up on more logs than can
 * be liars'.
 *
 * <p>It withholds a lift that accusations may outdo, in pages that it could not have, unless that
 * was an {@link OwedLift}.
 */
final class Recount {
  private static final int LOGS_AT_ONCE = 16;
  private static final int SHARDS_PER_TICK = 8;

  /** Time for an agreement, and how many fit into it. */
  private static final long AGREEMENT_MILLIS = 10_000;

  private static final int AGREEMENTS_AT_ONCE = 2_048;

  private enum Step {
    MISSED,
    COPYING,
    LATER,
    WEIGHING,
    AGREEING
  }

  private final Self self;
  private final Rules rules;
  private final Gossip gossip;
  private final DecisionEngine decisions;
  private final Freshness freshness;
  private final Span span;
  private final long mostBytes;
  private final Roster roster;
  private final Salt salt;
  private final IntArrayList unread = new IntArrayList();
  private final List<StretchReader> readers = new ArrayList<>();
  private final IntSet givenUpLogs = new IntOpenHashSet();
  private final List<Quorums> lacking = new ArrayList<>();
  private final List<Quorums> withheld = new ArrayList<>();
  private final Every back = new Every(500);
  private Slice slice = Slice.ALL;
  private Step step = Step.MISSED;
  private @Nullable PastVerdicts verdicts;
  private int patience = 1;

  private ShortLogs shortLogs;

  /** The uptime at which it, or too many of its peers, had last not sent all their notices. */
  private long unsaidMillis;

  Recount(
      Self self,
      Rules rules,
      Gossip gossip,
      DecisionEngine decisions,
      Freshness freshness,
      Span span,
      long mostBytes) {
    this.self = self;
    this.rules = rules;
    this.gossip = gossip;
    this.decisions = decisions;
    this.freshness = freshness;
    this.span = span;
    this.mostBytes = mostBytes;
    this.roster = self.roster();
    this.salt = Salt.draw(self.random());
    this.shortLogs = new ShortLogs(roster);
    begin(Slice.ALL);
  }

  boolean isUnderOtherSeats() {
    return !self.roster().hasTheSeatsOf(roster);
  }

  /** Whether it has found all that it is going to. */
  boolean hasCounted() {
    return step == Step.AGREEING;
  }

  Span span() {
    return span;
  }

  /** The clears that it would have backed, had it been sure to have read all accusations. */
  List<Quorums> withheld() {
    return withheld;
  }

  /** What the others have not backed by then, they have not found. */
  boolean isOver() {
    if (self.nowMillis() - span.lastMillis() >= rules.lifeMillis() + rules.holdMillis()) {
      // All that it could find has ended.
      return true;
    }
    long patienceMillis = AGREEMENT_MILLIS * Math.ceilDiv(lacking.size(), AGREEMENTS_AT_ONCE);
    return hasCounted()
        && (lacking.isEmpty()
            || self.uptimeMillis() - unsaidMillis >= self.queueing().stretch(patienceMillis));
  }

  void take(int peer, Stretch answer) {
    readers.forEach(reader -> reader.take(peer, answer));
    if (self.spareTime().hasAny(self.uptimeMillis())) {
      read(LOGS_AT_ONCE);
    }
  }

  /** The node is not tallying, so the silence of holders and of peers shows nothing. */
  void pause() {
    readers.forEach(StretchReader::askAgain);
    unsaidMillis = self.uptimeMillis();
  }

  void tick() {
    // Never none, or a mesh that stays short of CPU would stay stale.
    read(self.spareTime().hasAny(self.uptimeMillis()) ? LOGS_AT_ONCE : 1);
    if (step == Step.COPYING && verdicts != null) {
      copy(verdicts);
    }
    if (step == Step.WEIGHING && verdicts != null) {
      weigh(verdicts);
    }
    if (!hasCounted() || decisions.lane().areManyRecounting()) {
      unsaidMillis = self.uptimeMillis();
    }
    if (back.isDue(self.uptimeMillis())) {
      lacking.removeIf(found -> !decisions.backIfLacking(found, self.nowMillis()));
    }
  }

  private void begin(Slice next) {
    slice = next;
    verdicts = new PastVerdicts(rules, decisions.scales(), salt, span, slice);
    beginReading(Step.MISSED);
  }

  /** Each node begins with another log, or all would ask the same holders at once. */
  private void beginReading(Step next) {
    step = next;
    readers.clear();
    unread.clear();
    List<Reporter> seats = roster.seats();
    for (int i = 0; i < seats.size(); i++) {
      unread.add(seats.get((i + self.number()) % seats.size()).number());
    }
  }

  private void read(int logsAtOnce) {
    PastVerdicts counted = verdicts;
    if (counted == null || step == Step.COPYING || step == Step.WEIGHING) {
      return;
    }
    if (counted.bytes() > mostBytes && slice.width() > 1) {
      self.count("recount_slices");
      begin(slice.firstHalf());
      return;
    }
    for (StretchReader reader : readers) {
      if (reader.hasGivenUp()) {
        givenUpLogs.add(reader.log());
      }
      if (reader.isOver() && reader.mayLackPages()) {
        shortLogs.add(reader);
      }
    }
    readers.removeIf(StretchReader::isOver);
    while (readers.size() < logsAtOnce && !unread.isEmpty()) {
      readers.add(readerOf(unread.popInt(), counted));
    }
    readers.stream().limit(logsAtOnce).forEach(StretchReader::advance);
    if (readers.isEmpty() && step == Step.MISSED && !counted.isEmpty()) {
      beginReading(Step.COPYING);
      unread.removeIf((int log) -> StretchReader.isAlive(gossip.logs().head(log), self));
    } else if (readers.isEmpty()) {
      step = Step.WEIGHING;
    }
  }

  private void copy(PastVerdicts counted) {
    if (!counted.areTheLaterInTheEvidence(self.nowMillis())) {
      beginReading(Step.LATER);
    }
    for (int i = 0; i < SHARDS_PER_TICK && step == Step.COPYING; i++) {
      step = counted.copySome(decisions, unread.size()) ? step : Step.LATER;
    }
  }

  private StretchReader readerOf(int log, PastVerdicts counted) {
    boolean isMissed = step == Step.MISSED;
    return new StretchReader(
        self,
        gossip,
        freshness,
        log,
        isMissed ? span.firstMillis() : span.lastMillis() + 1,
        isMissed ? span.lastMillis() : span.endMillis(),
        patience,
        (Page page) -> {
          self.count("pages_recounted");
          if (counted.counts(log, page.header().stampMillis())
              && !decisions.isOfATimeGivenUp(page)) {
            counted.count(page);
          }
        });
  }

  private void weigh(PastVerdicts counted) {
    Scales scales = decisions.scales();
    BitSet mayAccuse =
        shortLogs.mayHoldAccusations(scales) ? shortLogs.unreadBy(Long.MAX_VALUE) : new BitSet();
    var owed =
        new OwedLift(
            scales, shortLogs, span, rules.lifeMillis(), StretchReader.fewestHonestHolders(self));
    for (int i = 0; i < SHARDS_PER_TICK && counted.hasMoreToWeigh(); i++) {
      counted
          .weighSome(
              mayAccuse,
              owed,
              this::withhold,
              found -> decisions.inheritIfMostHold(found, self.nowMillis()))
          .stream()
          .filter(found -> decisions.backIfLacking(found, self.nowMillis()))
          .forEach(lacking::add);
    }
    if (counted.hasMoreToWeigh()) {
      return;
    }
    if (!slice.isLast()) {
      begin(slice.next());
    } else if (decisions.scales().mayAllBeLiars(givenUpLogs.intStream())) {
      verdicts = null;
      step = Step.AGREEING;
    } else {
      patience *= 2;
      givenUpLogs.clear();
      shortLogs = new ShortLogs(roster);
      withheld.clear();
      begin(new Slice(0, slice.width()));
    }
  }

  private void withhold(Quorums clears) {
    withheld.add(clears);
    if (!decisions.wouldLift(clears, self.nowMillis())) {
      decisions.lane().foundUnbacked(clears);
    }
  }
}
