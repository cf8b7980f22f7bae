package repmesh.core.recount;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.quorum.Rules;
import repmesh.core.recount.PastVerdicts.Span;
import repmesh.core.roster.Reporter;
import repmesh.core.sync.CountedUntil;
import repmesh.core.wire.Message.Stretch;

/**
 * Counts a span again when seats return that were absent from its recount. Liars may have been the
 * only holders of some pages that were in reach, and have picked what was read.
 *
 * <p>Each seat can cause that once. A liar can too, so the node stays fresh meanwhile.
 */
final class SecondLook {
  private static final long ABSENT_MILLIS = 10_000;

  private final Self self;
  private final Rules rules;
  private final CountedUntil countedUntil;
  private final Gossip gossip;
  private final DecisionEngine decisions;
  private final IntSet awaited = new IntOpenHashSet();

  /** That of the last recount, while what it may have missed still holds. */
  private @Nullable Span counted;

  private @Nullable Recount recount;
  private boolean isWanted;

  SecondLook(
      Self self, Rules rules, Gossip gossip, DecisionEngine decisions, CountedUntil countedUntil) {
    this.self = self;
    this.rules = rules;
    this.countedUntil = countedUntil;
    this.gossip = gossip;
    this.decisions = decisions;
  }

  /** A recount of the span begins. A few absent seats are not all the honest holders of a page. */
  void awaitTheAbsent(Span span) {
    forget();
    counted = span;
    self.roster().seats().stream()
        .mapToInt(Reporter::number)
        .filter(seat -> gossip.logs().stampMillis(seat) < span.endMillis() - ABSENT_MILLIS)
        .forEach(awaited::add);
    if (decisions.scales().mayAllBeLiars(awaited.intStream())) {
      forget();
    }
  }

  /** Liars can show an old page at any time. A new one shows that its author is back. */
  void heard(Header page) {
    isWanted |=
        counted != null
            && page.stampMillis() > counted.endMillis()
            && awaited.remove(page.reporter());
  }

  void take(int peer, Stretch answer) {
    if (recount != null) {
      recount.take(peer, answer);
    }
  }

  void tick(boolean mayRun) {
    if (counted != null
        && self.nowMillis() - counted.endMillis() >= rules.lifeMillis() + rules.holdMillis()) {
      forget();
    }
    if (recount != null && (!mayRun || recount.isUnderOtherSeats())) {
      recount = null;
      isWanted = true;
    }
    if (recount == null && isWanted && mayRun && counted != null) {
      self.count("recounts");
      isWanted = false;
      recount = new Recount(self, rules, gossip, decisions, anew(counted), Recounts.MOST_BYTES);
    }
    if (recount != null) {
      recount.tick();
      recount = recount.isOver() ? null : recount;
    }
  }

  /** What was left to the tally then may have left the evidence since. */
  private Span anew(Span span) {
    long now = self.nowMillis();
    return new Span(
        Math.max(span.firstMillis(), now - rules.lifeMillis() - rules.holdMillis()),
        Math.min(span.endMillis(), now - rules.tellableMillis()),
        now,
        Math.max(span.seats(), countedUntil.mostSeats()),
        countedUntil.shrankMillis());
  }

  private void forget() {
    counted = null;
    recount = null;
    isWanted = false;
    awaited.clear();
  }
}
