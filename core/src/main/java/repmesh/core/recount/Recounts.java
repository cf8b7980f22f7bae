package repmesh.core.recount;

import java.util.ArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.SetBack;
import repmesh.core.quorum.Rules;
import repmesh.core.recount.PastVerdicts.Span;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;
import repmesh.core.sync.CountedUntil;
import repmesh.core.sync.Freshness;
import repmesh.core.sync.Lag;
import repmesh.core.trust.Trust;
import repmesh.core.wire.Message.AskStretch;
import repmesh.core.wire.Message.Stretch;

/**
 * Runs a {@link Recount} while this seat has a gap that its peers cannot close, and serves theirs.
 *
 * <p>It runs only while the node tallies, which takes a majority, the newest roster and the weights
 * of the present. So it weighs old verdicts just as the tally does.
 */
public final class Recounts {
  static final long MOST_BYTES = 512 << 20;

  /** What it is worth to find the page with a given stamp. */
  private static final int SEARCH_BYTES = 8_192;

  private final Self self;
  private final Rules rules;
  private final Vault vault;
  private final Gossip gossip;
  private final DecisionEngine decisions;
  private final Trust trust;
  private final Freshness freshness;
  private final CountedUntil counted;
  private @Nullable Recount recount;
  private @Nullable Rescoring rescoring;
  private final SecondLook secondLook;
  private boolean isWide;

  /** The mesh time at which the node last tallied. */
  private long talliedMillis;

  /** The uptime at which a majority was last in reach. */
  private long inTouchMillis;

  public Recounts(
      Self self,
      Rules rules,
      Vault vault,
      Gossip gossip,
      DecisionEngine decisions,
      Trust trust,
      Freshness freshness) {
    this.self = self;
    this.rules = rules;
    this.vault = vault;
    this.gossip = gossip;
    this.decisions = decisions;
    this.trust = trust;
    this.freshness = freshness;
    this.counted = freshness.counted();
    this.secondLook = new SecondLook(self, rules, gossip, decisions, freshness);
  }

  /** A page has been followed. */
  public void heard(Header page) {
    counted.heard(page);
    secondLook.heard(page);
  }

  public void linkUp(int peer) {
    secondLook.linkUp(peer);
  }

  public void serve(int peer, AskStretch ask) {
    if (!self.mayServe(peer)) {
      return;
    }
    long number = ask.fromPage();
    if (number == 0) {
      number = vault.lastStampedBy(ask.reporter(), ask.sinceMillis() - 1) + 1;
    }
    SetBack setBack = vault.setBackOf(ask.reporter());
    number = setBack.ceiling(number);
    var pages = new ArrayList<Page>();
    long bytes = 0;
    for (Page page;
        pages.size() < ask.limit()
            && !Vault.isFull(pages.size(), bytes)
            && (pages.isEmpty() || pages.getLast().header().stampMillis() <= ask.untilMillis())
            && !setBack.passesOver(number)
            && (page = vault.get(ask.reporter(), number++)) != null; ) {
      pages.add(page);
      bytes += page.weight();
    }
    if (peer != self.number()) {
      self.rations().charge(peer, bytes + (ask.fromPage() == 0 ? SEARCH_BYTES : 0));
    }
    self.send(peer, new Stretch(ask.request(), pages));
  }

  public void take(int peer, Stretch answer) {
    if (rescoring != null) {
      rescoring.take(peer, answer);
    } else if (recount != null && tallies()) {
      recount.take(peer, answer);
    } else if (tallies()) {
      secondLook.take(peer, answer);
    }
  }

  public void tick() {
    rescore();
    // A recount speaks only for the seats that it has had in reach all along.
    if (recount != null
        && (!counted.wantsARecount()
            || isWide != counted.isWide()
            || recount.isUnderOtherSeats()
            || counted.hasAGapAfter(talliedMillis))) {
      recount = null;
    }
    // A mesh that cannot keep up with the present gets no work on the past.
    if (tallies() && counted.wantsARecount() && (recount != null || isPrompt())) {
      talliedMillis = self.nowMillis();
      advance(recount == null ? begin() : recount);
    } else if (recount != null) {
      recount.pause();
    }
    if (tallies()) {
      // From that age on, the span of a recount may begin after them.
      decisions.liftsHeldFrom(self.nowMillis() - rules.lifeMillis()).forEach(secondLook::takeOver);
    }
    secondLook.tick(tallies() && !counted.wantsARecount() && isPrompt());
    counted.setHasSentNotices(recount != null && recount.hasCounted());
  }

  /** A mesh that holds verdicts back would be reading for many minutes, with no tally. */
  private void rescore() {
    boolean canRead = !rules.profile().holdsBack(self.roster().seatCount());
    trust.unscored().measure(canRead, counted.hasAGapWithinReach(), self.nowMillis());
    if (self.uptimeMillis() - inTouchMillis >= Lag.AWAY_MILLIS) {
      trust.unscored().wasLongOutOfTouch();
      rescoring = null;
    }
    if (rescoring != null && (rescoring.isOutdated() || !trust.unscored().isOwed())) {
      rescoring = null;
    }
    if (freshness.isInTouch()) {
      inTouchMillis = self.uptimeMillis();
      if (rescoring == null && trust.unscored().isOwed()) {
        self.count("rescorings");
        rescoring = new Rescoring(self, gossip, freshness, decisions, trust);
      }
      if (rescoring != null) {
        rescoring.tick();
      }
    } else if (rescoring != null) {
      rescoring.pause();
    }
  }

  /** A mesh that holds verdicts back asks the holders of each log instead. */
  private boolean areManyAbsent() {
    if (rules.profile().holdsBack(self.roster().seatCount())) {
      return false;
    }
    int[] absent =
        self.roster().seats().stream()
            .mapToInt(Reporter::number)
            .filter(seat -> seat != self.number() && !freshness.isPresent(seat))
            .toArray();
    return absent.length >= StretchReader.fewestHonestHolders(self)
        && !decisions.scales().mayAllBeLiars(IntStream.of(absent));
  }

  /** A lift that waits for absent seats is no lack of time. */
  private boolean isPrompt() {
    return freshness.isPrompt() || (areManyAbsent() && freshness.onlyWaits());
  }

  private boolean tallies() {
    return decisions.scales().isCurrent() && self.isSureOfTheTime() && self.reporter().isSeated();
  }

  private Recount begin() {
    self.count("recounts");
    isWide = counted.isWide();
    var span =
        new Span(
            counted.firstMissedMillis(),
            counted.lastMissedMillis(),
            self.nowMillis(),
            counted.mostSeats(),
            counted.shrankMillis());
    // Not only at its end, since one peer that ends sooner may close the gap, with the liars.
    secondLook.awaitTheAbsent(span);
    return new Recount(self, rules, gossip, decisions, freshness, span, MOST_BYTES);
  }

  private void advance(Recount running) {
    running.tick();
    if (running.isOver()) {
      secondLook.takeOverFrom(running);
      counted.recounted(isWide);
    }
    recount = running.isOver() ? null : running;
  }
}
