package repmesh.core.recount;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.MalformedException;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.sync.Freshness;
import repmesh.core.table.Salt;
import repmesh.core.trust.OldConfirmations;
import repmesh.core.trust.Trust;
import repmesh.core.wire.Message.Stretch;

/**
 * Reads the pages of a time that this node has not scored, and no peers can speak for: once for the
 * confirmations and, if there are any, again for the verdicts that they judge. It comes before the
 * tally, and so before any {@link Recount}.
 */
final class Rescoring {
  private static final int LOGS_AT_ONCE = 32;

  /** Holders get their usual time for so much of a log. There is no second try: the tally waits. */
  private static final long MILLIS_PER_PATIENCE = 1_800_000;

  private enum Step {
    CONFIRMATIONS,
    VERDICTS,
    SCORING
  }

  private final Self self;
  private final Gossip gossip;
  private final Freshness freshness;
  private final DecisionEngine decisions;
  private final Trust trust;
  private final Roster roster;
  private final long endMillis;
  private final IntArrayList unread = new IntArrayList();
  private final List<StretchReader> readers = new ArrayList<>();
  private final OldConfirmations old;
  private long firstMillis;
  private Step step = Step.CONFIRMATIONS;

  Rescoring(Self self, Gossip gossip, Freshness freshness, DecisionEngine decisions, Trust trust) {
    this.self = self;
    this.gossip = gossip;
    this.freshness = freshness;
    this.decisions = decisions;
    this.trust = trust;
    this.roster = self.roster();
    this.endMillis = self.nowMillis();
    this.firstMillis = trust.unscored().firstMillis(endMillis);
    this.old = trust.beginRescoring(Salt.draw(self.random()), endMillis);
    queueTheLogs();
  }

  /** Whether the roster has changed, or the time has gone back. */
  boolean isOutdated() {
    return !self.roster().hasTheSeatsOf(roster)
        || self.nowMillis() < endMillis - Rules.MOST_AHEAD_MILLIS;
  }

  void take(int peer, Stretch answer) {
    readers.forEach(reader -> reader.take(peer, answer));
    if (step != Step.SCORING && self.spareTime().hasAny(self.uptimeMillis())) {
      read();
    }
  }

  /** The node is out of touch, so the silence of holders shows nothing. */
  void pause() {
    readers.forEach(StretchReader::askAgain);
  }

  void tick() {
    if (step != Step.SCORING) {
      read();
    }
    if (step == Step.SCORING && !old.step()) {
      trust.takeRescored(old, self.nowMillis());
    }
  }

  /** Each node begins with another log, or all would ask the same holders at once. */
  private void queueTheLogs() {
    List<Reporter> seats = roster.seats();
    for (int i = 0; i < seats.size(); i++) {
      unread.add(seats.get((i + self.number()) % seats.size()).number());
    }
  }

  private void read() {
    int patience = 1 + (int) ((endMillis - firstMillis) / MILLIS_PER_PATIENCE);
    readers.removeIf(StretchReader::isOver);
    while (readers.size() < LOGS_AT_ONCE && !unread.isEmpty()) {
      readers.add(
          new StretchReader(
              self,
              gossip,
              freshness,
              unread.popInt(),
              firstMillis,
              endMillis,
              patience,
              this::take));
    }
    readers.forEach(StretchReader::advance);
    if (!readers.isEmpty()) {
      return;
    }
    if (step == Step.CONFIRMATIONS && old.endConfirmations()) {
      step = Step.VERDICTS;
      firstMillis = old.firstVerdictMillis();
      queueTheLogs();
    } else {
      step = Step.SCORING;
    }
  }

  private void take(Page page) {
    self.count("pages_rescored");
    Header header = page.header();
    if (decisions.isOfATimeGivenUp(page)) {
      return;
    }
    try {
      News news = News.decode(page.news());
      if (step == Step.CONFIRMATIONS) {
        int seat = self.directory().get(header.reporter()).seat();
        old.takeConfirmations(seat, header.stampMillis(), news);
      } else {
        old.takeVerdicts(header.reporter(), header.stampMillis(), news);
      }
    } catch (MalformedException _) {
      // A liar has sealed nonsense.
    }
  }
}
