package repmesh.core.recount;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.Quorums;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.recount.PastVerdicts.Span;
import repmesh.core.roster.Reporter;
import repmesh.core.sync.CountedUntil;
import repmesh.core.sync.Freshness;
import repmesh.core.wire.Message.Stretch;

/**
 * Counts a span again when seats return that were absent from its recount. Liars may have been the
 * only holders of some pages that were in reach, and have picked what was read.
 *
 * <p>Each seat can cause that once with a link, and once with a page. A liar can too, so the node
 * stays fresh meanwhile, unless it has withheld a lift. Then it also counts again ever less often,
 * since holders may have been busy.
 */
final class SecondLook {
  private static final String NAME = "awaited";
  private static final long ABSENT_MILLIS = 10_000;

  private final Self self;
  private final Rules rules;
  private final Freshness freshness;
  private final CountedUntil countedUntil;
  private final Gossip gossip;
  private final DecisionEngine decisions;
  private final IntSet awaited = new IntRBTreeSet();

  /**
   * Those of the awaited that have had a link since. They may hold pages, though they write none.
   */
  private final IntSet linked = new IntOpenHashSet();

  private final NavigableMap<Prefix, Quorums> withheld = new TreeMap<>();

  /** Withheld clears that have no block to lift here. One may still come by the lane. */
  private final NavigableMap<Prefix, Quorums> idle = new TreeMap<>();

  /** That of the last recounts, while what they may have missed still holds. */
  private @Nullable Span counted;

  private @Nullable Recount recount;
  private boolean isWanted;

  /** Whether it withheld a lift before its restart, and has yet to find out which. */
  private boolean hadWithheld;

  /** The time of the newest clears that it has from the tally. */
  private long takenOverMillis;

  private long pauseMillis = ABSENT_MILLIS;

  /** The uptime at which the last count ended. */
  private long endedMillis;

  private boolean isUnsaved;

  SecondLook(Self self, Rules rules, Gossip gossip, DecisionEngine decisions, Freshness freshness) {
    this.self = self;
    this.rules = rules;
    this.freshness = freshness;
    this.countedUntil = freshness.counted();
    this.gossip = gossip;
    this.decisions = decisions;
    decisions.onBlocked(this::blocked);
    byte[] saved = self.disk().load(NAME);
    if (saved != null && saved.length > 0) {
      restore(new ByteReader(saved));
    }
  }

  /** A recount of the span begins. A few absent seats are not all the honest holders of a page. */
  void awaitTheAbsent(Span span) {
    if (counted != null && span.firstMillis() <= anew(counted).firstMillis() && !withholdsALift()) {
      forget();
    }
    int[] absent =
        self.roster().seats().stream()
            .mapToInt(Reporter::number)
            .filter(seat -> gossip.logs().stampMillis(seat) < span.endMillis() - ABSENT_MILLIS)
            .toArray();
    if (!decisions.scales().mayAllBeLiars(IntStream.of(absent))) {
      IntStream.of(absent).forEach(awaited::add);
      IntStream.of(absent).filter(seat -> !self.isLinked(seat)).forEach(linked::remove);
      IntStream.of(absent).filter(self::isLinked).forEach(linked::add);
      takeIn(span);
    }
  }

  /** A recount is over. What it has withheld is still to be settled. */
  void takeOverFrom(Recount ended) {
    endedMillis = self.uptimeMillis();
    if (!ended.withheld().isEmpty()) {
      ended.withheld().forEach(clears -> withheld.put(clears.prefix(), clears));
      takeIn(ended.span());
    }
  }

  /** The tally holds a lift for absent seats, and will soon forget its clears. */
  void takeOver(Quorums clears) {
    long now = self.nowMillis();
    if (!decisions.wouldLift(clears, now) || clears.equals(withheld.put(clears.prefix(), clears))) {
      return;
    }
    takenOverMillis = Math.max(takenOverMillis, clears.clearMillis());
    takeIn(
        new Span(
            Math.max(0, clears.clearMillis() - rules.lifeMillis()),
            now,
            now,
            countedUntil.mostSeats(),
            countedUntil.shrankMillis()));
  }

  /** Liars can show an old page at any time. A new one shows that its author is back. */
  void heard(Header page) {
    if (counted != null
        && page.stampMillis() > counted.endMillis()
        && awaited.remove(page.reporter())) {
      isWanted = true;
    }
  }

  void linkUp(int peer) {
    isWanted |= awaited.contains(peer) && linked.add(peer);
  }

  void take(int peer, Stretch answer) {
    if (recount != null) {
      recount.take(peer, answer);
    }
  }

  void tick(boolean mayRun) {
    if (counted != null
        && self.isSureOfTheTime()
        && Math.abs(self.nowMillis() - counted.endMillis())
            >= rules.lifeMillis() + rules.holdMillis()) {
      forget();
    }
    if (recount != null && (!mayRun || recount.isUnderOtherSeats())) {
      recount = null;
      isWanted = true;
    }
    setAsideThoseThatLiftNothing();
    if (recount == null
        && !isWanted
        && withholdsALift()
        && self.uptimeMillis() - endedMillis >= pauseMillis) {
      pauseMillis *= 2;
      isWanted = true;
    }
    if (recount == null && isWanted && mayRun && counted != null) {
      self.count("recounts");
      isWanted = false;
      recount =
          new Recount(
              self, rules, gossip, decisions, freshness, anew(counted), Recounts.MOST_BYTES);
    }
    if (recount != null) {
      advance(recount);
    }
    countedUntil.setWithholdsALift(withholdsALift());
    if (isUnsaved && self.disk().failure() == null) {
      isUnsaved = false;
      self.disk().save(NAME, ByteWriter.encode(this::write));
      self.disk().syncSoon(() -> {});
    }
  }

  private void blocked(Prefix prefix) {
    Quorums clears = idle.remove(prefix);
    if (clears != null) {
      withheld.putIfAbsent(prefix, clears);
    }
  }

  /** Only as far as it takes to tell whether any lifts something. */
  private void setAsideThoseThatLiftNothing() {
    while (!withheld.isEmpty()
        && !decisions.wouldLift(withheld.firstEntry().getValue(), self.nowMillis())) {
      Quorums clears = withheld.pollFirstEntry().getValue();
      if (decisions.isNewerThanItsRow(clears, self.nowMillis())) {
        idle.put(clears.prefix(), clears);
      }
      isUnsaved |= withheld.isEmpty();
    }
  }

  private void advance(Recount running) {
    running.tick();
    if (running.isOver()) {
      recount = null;
      endedMillis = self.uptimeMillis();
      hadWithheld = false;
      if (running.span().lastMillis() >= takenOverMillis) {
        withheld.clear();
        idle.clear();
      }
      running.withheld().forEach(clears -> withheld.put(clears.prefix(), clears));
      setAsideThoseThatLiftNothing();
      isUnsaved = true;
    }
  }

  private boolean withholdsALift() {
    return hadWithheld || !withheld.isEmpty();
  }

  private void takeIn(Span span) {
    Span before = counted == null ? span : counted;
    counted =
        new Span(
            Math.min(before.firstMillis(), span.firstMillis()),
            span.lastMillis(),
            span.endMillis(),
            Math.max(before.seats(), span.seats()),
            span.shrankMillis());
    isUnsaved = true;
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
    hadWithheld = false;
    takenOverMillis = 0;
    pauseMillis = ABSENT_MILLIS;
    awaited.clear();
    linked.clear();
    withheld.clear();
    idle.clear();
    isUnsaved = true;
  }

  private void write(ByteWriter out) {
    if (counted != null) {
      out.number(counted.firstMillis());
      out.number(counted.endMillis());
      out.number(counted.seats());
      out.flag(isWanted || recount != null || !idle.isEmpty());
      out.flag(withholdsALift());
      out.list(awaited, (seat, to) -> to.number(seat));
    }
  }

  private void restore(ByteReader in) {
    long firstMillis = in.number();
    long endMillis = in.number();
    counted = new Span(firstMillis, endMillis, endMillis, in.integer(), 0);
    isWanted = in.flag();
    hadWithheld = in.flag();
    isWanted |= hadWithheld;
    awaited.addAll(in.list(Reporter.LIMIT, Reporter::readNumber));
    countedUntil.setWithholdsALift(hadWithheld);
  }
}
