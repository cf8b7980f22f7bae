package repmesh.core.untold;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import repmesh.core.custody.Fetcher;
import repmesh.core.custody.Telling;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.log.Allowance;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.Excerpt;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.shelf.Vault;
import repmesh.core.sync.TellingRounds;
import repmesh.core.telling.Pace;
import repmesh.core.telling.Teller;

/** Counts the excerpts that others carry, and chooses those that this node's pages do. */
public final class UntoldVerdicts {
  /** How much later than its heartbeat a healthy reporter's page may come. */
  public static final long LATE_MILLIS = 1_500;

  /**
   * Excerpts leave alone what the quota reserves for this node's own untold accusations, but for so
   * much of a page. That is less than the quota gains meanwhile.
   */
  private static final int LEAST_SHARE = 400;

  /** What it is worth to look for an excerpt's verdicts in the evidence, for each of its items. */
  private static final int LOOKUP_BYTES = 8;

  private final Self self;
  private final Needs needs;
  private final TellingRounds rounds;
  private final DecisionEngine decisions;
  private final ExcerptCounter counter;
  private final RecentExcerpts recent;
  private final ProxyTeller proxy;
  private final ExcerptFlood flood;
  private final EarlyExcerpts early = new EarlyExcerpts();
  private final Contests contests;
  private final UntoldReader reader;
  private final Every reviewContests = new Every(100);
  private final Every measure = new Every(200);
  private Header ownHead;
  private boolean floods;

  /** As of the last measure, since any peer may ask. */
  private boolean wasPrompt;

  private long pageAtMillis;
  private long carriedAtMillis = Long.MIN_VALUE / 2;

  /** {@code counts} is false for a log that has forked. */
  public UntoldVerdicts(
      Self self,
      Vault vault,
      Fetcher fetcher,
      long memoryMillis,
      IntPredicate counts,
      Needs needs,
      TellingRounds rounds,
      DecisionEngine decisions,
      Teller teller) {
    this.self = self;
    this.needs = needs;
    this.rounds = rounds;
    this.decisions = decisions;
    this.ownHead = Header.origin(self.number());
    this.counter = new ExcerptCounter(self, counts, needs);
    this.recent = new RecentExcerpts(self.random());
    this.proxy = new ProxyTeller(self, vault, needs, counts, memoryMillis);
    this.flood = new ExcerptFlood(self, counter, needs);
    this.contests = new Contests(self, decisions, teller, proxy, proxy.salt());
    this.reader = new UntoldReader(self, fetcher, needs, proxy, memoryMillis);
    decisions.setUnreadEntries(reader);
    decisions.setWitnesses(proxy::witnessesOf);
    decisions.onNear(proxy::near);
    decisions.onContested(contests::contested);
    rounds.relayPromptness(() -> wasPrompt, proxy::heardPromptness);
    rounds.relayAnswers(contests::unwritten, contests::heardUnwritten);
  }

  /** A page of any log has been followed. */
  public void heard(Header page, News news) {
    ownHead = page.reporter() == self.number() ? page : ownHead;
    proxy.heard(page, news);
    reader.heard(page, news);
    rounds.heard(page.reporter(), news.roundsLeft(), page.stampMillis());
    for (Excerpt excerpt : news.excerpts()) {
      if (counter.count(excerpt, page.stampMillis())) {
        recent.counted(page.reporter(), excerpt, self.uptimeMillis());
      }
    }
  }

  /** Reporters must now tell their accusations of the prefix. Calls nothing back. */
  public void wanted(Prefix prefix) {
    proxy.wanted(prefix);
  }

  public void forked(int reporter) {
    recent.forked(reporter, self.roster().seatCount(), self.uptimeMillis());
  }

  public void tick() {
    recent.forget(self.uptimeMillis());
    proxy.tick(rounds.left() > 0 || contests.waitsForExcerpts());
    floods = self.knowsTheTime() && self.reporter().isSeated() && proxy.hasWritingStopped(ownHead);
    if (floods && flood.hasRoom()) {
      for (Excerpt excerpt : proxy.take(ExcerptFlood.BATCH_ITEMS * 2)) {
        recent.flooded(excerpt, self.uptimeMillis());
        flood.take(self.number(), excerpt);
      }
    }
    early.forget(self.uptimeMillis());
    if (floods) {
      early.takeSome(this::flooded);
    }
    flood.tick();
    reader.tick();
    if (reviewContests.isDue(self.uptimeMillis())) {
      contests.tick();
    }
    if (measure.isDue(self.uptimeMillis())) {
      long toldMillis = rounds.toldMillis();
      wasPrompt = proxy.promptAgeMillis() == 0;
      needs.setAnsweredUntil(
          toldMillis == Long.MAX_VALUE ? new long[0] : proxy.answeredMillis(toldMillis));
      decisions.setUncheckedFrom(
          toldMillis == Long.MAX_VALUE ? Long.MAX_VALUE : proxy.uncheckedFromMillis(toldMillis));
    }
    if (needs.hasWeighedTheNews()) {
      rounds.advance(dueMillis -> !canPassOn() || proxy.hasToldAll(dueMillis));
    }
  }

  /** While most seats write and this one cannot, what it holds is left to them. */
  private boolean canPassOn() {
    return self.reporter().isSeated() && (floods || !proxy.isOverdue(ownHead));
  }

  /** While pages can be written they alone carry excerpts, so that every node counts the same. */
  public void flooded(int peer, List<Excerpt> excerpts) {
    if (!self.directory().get(peer).isSeated()) {
      return;
    }
    if (!floods) {
      early.add(peer, excerpts, self.uptimeMillis());
      return;
    }
    for (Excerpt excerpt : excerpts) {
      if (self.rations().hasAny(peer)) {
        self.rations().charge(peer, (long) excerpt.size() * LOOKUP_BYTES);
        flood.take(peer, excerpt);
      }
    }
  }

  /** The policy for an author that tells its own news by {@code own}. */
  public Telling besides(Telling own) {
    return new CarryingTeller(own, this);
  }

  /** The uptime at which a page is due for excerpts or answers. They hurry within the budget. */
  long dueMillis() {
    if (!proxy.hasExcerpts() && !contests.hasAnswers() && !recent.hasDue(self.uptimeMillis())) {
      return Long.MAX_VALUE;
    }
    Pace pace = proxy.pace();
    return Math.max(pageAtMillis + pace.leastMillis(), carriedAtMillis + pace.hurryMillis());
  }

  /** Adds excerpts to the news of this node's next page, which may be of that size at most. */
  News addTo(News own, int room) {
    News news = fill(own, room);
    return news.promptAsOf(proxy.promptAgeMillis());
  }

  private News fill(News own, int room) {
    News news = own.withRoundsLeft(rounds.left());
    pageAtMillis = self.uptimeMillis();
    if (dueMillis() == Long.MAX_VALUE) {
      return news;
    }
    carriedAtMillis = pageAtMillis;
    Allowance allowance = Allowance.toWrite(self.roster(), self.number());
    int clientRoom = allowance.clientRoom(ownHead, self.nowMillis());
    int share = Math.min((room - news.size()) * 3 / 4, Math.max(LEAST_SHARE, clientRoom));
    var excerpts = new ArrayList<>(recent.take(share, pageAtMillis));
    excerpts.addAll(proxy.take(share - News.NONE.carrying(excerpts).size()));
    self.count("excerpts_carried", excerpts.size());
    List<ContestAnswer> answers =
        contests.take(
            share - News.NONE.carrying(excerpts).size(),
            allowance.quota().answerRoom(ownHead, self.nowMillis()));
    self.count("contests_answered", answers.size());
    return news.carrying(excerpts).answering(answers);
  }
}
