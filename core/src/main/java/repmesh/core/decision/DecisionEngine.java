package repmesh.core.decision;

import static repmesh.core.decision.TimerQueue.NOT_DUE;
import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import repmesh.core.bytes.MalformedException;
import repmesh.core.evidence.CountedVoters;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.PrefixEvidence;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Disk;
import repmesh.core.host.Every;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.ContestAnswer.Scope;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.quorum.Seats;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;
import repmesh.core.trust.Evidence;
import repmesh.core.trust.Weights;

/**
 * Weighs verdicts and decides. Times are mesh time.
 *
 * <p>A block, or a lift, is a rise of one of a prefix's two times in the {@link DecisionTable}.
 * There are three ways for that, and each is one call of {@code table.merge} in this file:
 *
 * <ol>
 *   <li>This node's own tally reaches the threshold ({@link OwnTally}).
 *   <li>Enough seats back a quorum at the edge of the threshold ({@link EdgeAgreement}).
 *   <li>More of its private sample attest it than can be liars ({@link DecisionLane}).
 * </ol>
 *
 * <p>At a start, the rows that it had saved are merged back. A time falls only when its hold ends,
 * or when no other node can follow it ({@link LoneDecisions}).
 */
public final class DecisionEngine implements Evidence, Demand {
  /** How long before a change of roster a quorum may have been found, and not yet have spread. */
  private static final long SPREADING_MILLIS = 30_000;

  /** A node that knew of a change beforehand makes it within this. */
  private static final long ON_TIME_MILLIS = 1_000;

  /** Time for a block to reach the disk of every node. */
  private static final long SAVING_MILLIS = 5_000;

  private static final long OVERDUE_MILLIS = 3_000;

  private static final int EXPIRIES_PER_TICK = 2_000;

  /** Hears of every change of state, at once. It must not call the engine. */
  public interface Listener {
    void changed(Prefix prefix, State from, State to);
  }

  private final HoldTimes times;
  private final int ownSeat;
  private final Salt salt;
  private final Scales scales;
  private final EvidenceStore evidence;
  private final DecisionTable table;
  private final AnswerTable answers;
  private final OwnTally ownTally;
  private final EarlyBlocks earlyBlocks;
  private final QuorumsBeforeAFall beforeAFall;
  private final EdgeAgreement agreement;
  private final DecisionLane lane;
  private final PendingRenewals renewals;
  private final ReviewQueue reviews;
  private final AwaitedAccusers awaited;
  private final StateView states;
  private final LocalDecisions local;
  private final SetBackTimes setBacks = new SetBackTimes();
  private final Every forgetNotices = new Every(10_000);

  private Consumer<Prefix> onWanted = _ -> {};
  private Consumer<Prefix> onContested = _ -> {};
  private Consumer<Prefix> onTipped = _ -> {};
  private Consumer<Prefix> onBlocked = _ -> {};
  private Consumer<Prefix> onNear = _ -> {};
  private boolean isFresh;
  private boolean isRestored;

  /** The quorums after this have been dropped for set-backs, since the node was last fresh. */
  private long droppedAfterMillis = NOT_DUE;

  /** The present as of the last call, for the calls that do not give it. */
  private long lastMillis;

  /** When the node last ran, until it is fresh again. */
  private long lastRanMillis;

  /** When the node started, by the time that it last had. */
  private long startedMillis = Long.MAX_VALUE;

  /** When its last catch-up ended. */
  private long awayUntilMillis = NOT_DUE;

  /** When the last seats that it went by for too long ceased to be in force, if that is known. */
  private long oldSeatsEndedMillis = NOT_DUE;

  public DecisionEngine(
      Rules rules, Roster roster, int ownSeat, RandomGenerator random, Listener listener) {
    this.ownSeat = ownSeat;
    times = new HoldTimes(rules);
    salt = Salt.draw(random);
    scales = new Scales(rules, roster);
    evidence = new EvidenceStore(rules, scales, salt, this::watchFlipped);
    table = new DecisionTable(times, salt, this::decided);
    answers = new AnswerTable(rules.tellableMillis() / 2, salt);
    ownTally = new OwnTally(rules, ownSeat, scales, answers);
    earlyBlocks = new EarlyBlocks(rules, scales);
    beforeAFall = new QuorumsBeforeAFall(scales, evidence, salt);
    agreement = new EdgeAgreement(times, ownSeat, scales, ownTally, beforeAFall, salt);
    lane = new DecisionLane(times, table, scales, new LaneOwner(), salt, random);
    renewals = new PendingRenewals(scales, evidence, table, ownTally, salt);
    reviews =
        new ReviewQueue(
            times,
            scales,
            evidence,
            table,
            renewals,
            salt,
            agreement::scaleOthersMayUse,
            this::review);
    awaited = new AwaitedAccusers(salt);
    states = new StateView(times, salt, evidence, table, listener);
    local = new LocalDecisions(rules.lifeMillis(), states);
  }

  /** Counts one page, this node's own too. Logs come interleaved in any order. */
  public void count(int seat, long stampMillis, News news, long nowMillis) {
    lastMillis = nowMillis;
    long horizonMillis = nowMillis - times.rules().memoryMillis();
    evidence.prefetch(news.items());
    for (News.Item item : news.items()) {
      long loggedMillis = stampMillis - item.ageMillis();
      if (item.kind() != Kind.CONFIRM_ATTACK
          && item.confidence() > 0
          && loggedMillis >= horizonMillis) {
        countVerdict(seat, loggedMillis, item, nowMillis);
      }
    }
    reviews.reviewWhatMayBlock(nowMillis);
    // A seat that waits to count is heard too, since it may count before its answer has ended.
    for (ContestAnswer answer :
        Reporter.isGuest(seat) ? List.<ContestAnswer>of() : news.answers()) {
      answers.add(seat, answer, stampMillis, reviews.find(answer.prefix()) != null);
    }
    // Others' logs need not reach every node, so only the seats that count are heard.
    for (Notice notice : scales.seats().has(seat) ? news.notices() : List.<Notice>of()) {
      long quorumMillis = notice.quorumMillis();
      if (quorumMillis >= times.noticeHorizonMillis(nowMillis)
          && quorumMillis <= stampMillis + HoldTimes.AHEAD_MILLIS) {
        long under = notice.seats() == Notice.ANY_SEATS ? scales.seats().digest() : notice.seats();
        var topic = new Topic(notice.prefix(), Stance.of(notice.attack()), under);
        int seats = agreement.heard().add(seat, topic, quorumMillis);
        reviews.noticed(seat, notice.prefix(), seats > scales.seats().liarsAtMost(), nowMillis);
      }
    }
  }

  /** A seat that cannot write has answered for the logs that it holds. No quota pays for that. */
  public void answeredDirectly(int seat, ContestAnswer answer, long askedMillis) {
    Prefix prefix = answer.prefix();
    if (scales.seats().has(seat) && reviews.find(prefix) != null && mayBeContested(prefix)) {
      answers.add(seat, answer, askedMillis, true);
    }
  }

  /**
   * Takes quorums that a recount has found, and tells whether they would make a difference here. If
   * so it backs the one that leads. Other nodes may not be able to read the same pages, so it is
   * held only once it is carried, or if many have inherited it: they cannot back it, but nor were
   * they misled.
   */
  public boolean backIfLacking(Quorums found, long nowMillis) {
    if (!found.hasTheLeaderOf(table.get(found.prefix())) && lane.isWidelyInherited(found)) {
      adopt(found.inherited(true), nowMillis);
    }
    if (!times.isAhead(found, table.get(found.prefix()), nowMillis)) {
      return false;
    }
    Topic topic = agreement.heard().topic(found.prefix(), found.leader());
    if (agreement.heard().count(topic).own() < found.leadingMillis()) {
      agreement.own().want(topic, found.leadingMillis(), nowMillis);
    }
    return true;
  }

  /**
   * Takes a block that a recount has found only with every seat in full credit. It backs no such
   * thing. But those who have inherited it went by the weights of its time.
   */
  public void inheritIfMostHold(Quorums found, long nowMillis) {
    if (!table.get(found.prefix()).blocks() && lane.isInheritedByAlmostEnough(found)) {
      adopt(found.inherited(true), nowMillis);
    }
  }

  /** Whether these quorums would end a block that this node holds. */
  public boolean wouldLift(Quorums found, long nowMillis) {
    Quorums held = table.get(found.prefix());
    return held.blocks() && !found.blocks() && times.isAhead(found, held, nowMillis);
  }

  /** Whether they would make a difference to the row that this node holds, if any. */
  public boolean isNewerThanItsRow(Quorums found, long nowMillis) {
    return times.isAhead(found, table.get(found.prefix()), nowMillis);
  }

  /** Comes before each tick and each roster, so that a step of the time is noticed. */
  public void noteTheTime(long uptimeMillis, long nowMillis) {
    long startMillis = nowMillis - uptimeMillis;
    if (startMillis - ON_TIME_MILLIS > startedMillis) {
      table.timeStepped(startMillis - startedMillis);
    }
    startedMillis = startMillis;
  }

  /** Takes the roster in force, which may be the same as before. */
  public void admit(Roster roster, long nowMillis) {
    Seats seatsBefore = scales.seats();
    Roster before = seatsBefore.roster();
    boolean changes = !roster.hasTheSeatsOf(before);
    if (changes) {
      renewals.count(nowMillis);
    }
    scales.admit(roster);
    if (changes) {
      // By a smaller roster, liars alone may have been enough to make this node back a quorum.
      agreeAnew(nowMillis);
      reviews.barFell();
      inherit(seatsBefore.numbers(), nowMillis - lane.sinceOldSeatsStoodMillis(), nowMillis);
      // A node that learns late of seats that have joined has been wrong ever since they did.
      long changedMillis = Math.min(nowMillis, roster.firstJoinedAfter(before));
      table
          .ledSince(changedMillis - SPREADING_MILLIS)
          .forEach(it -> lane.doubt(it, false, false, nowMillis));
    }
  }

  /** A new table. The first comes before any news. */
  public void reweigh(Weights weights, long nowMillis) {
    scales.tick(nowMillis);
    renewals.beforeReweighing(weights, nowMillis);
    if (scales.fallTo(weights) > scales.seats().onePoint()) {
      beforeAFall.fell(nowMillis);
    }
    scales.reweigh(weights, nowMillis);
  }

  /** A node that was away has its peers' weights. Until now, sunk liars may have had their old. */
  public void caughtUpOnWeights(long nowMillis) {
    scales.forgetThePast(nowMillis);
    awayUntilMillis = isFresh ? awayUntilMillis : NOT_DUE;
    lane.setAwayUntil(awayUntilMillis);
    agreeAnew(nowMillis);
  }

  /** A fork was proved, just before the seat's weight drops. No more of its news will come. */
  public void forked(int seat, long nowMillis) {
    scales.tick(nowMillis);
    renewals.count(nowMillis);
    beforeAFall.fell(nowMillis);
    scales.forked(seat);
    reviewAgreements(nowMillis);
  }

  /**
   * The evidence is whole and the weights are of the present, so the node finds quorums by itself.
   *
   * @param wasAway whether its weights until now were never those of the mesh
   */
  public void startTally(boolean wasAway, long nowMillis) {
    scales.start(wasAway, nowMillis);
    if (wasAway) {
      beforeAFall.forgetAll();
      ownTally.cameBack(nowMillis);
    }
    reviews.reviewAll();
  }

  /** Called on every tick, for as long as only these logs keep the node from tallying. */
  public void blockDespite(BitSet missingLogs, boolean wasAway, long nowMillis) {
    if (earlyBlocks.allow(missingLogs, wasAway, nowMillis)) {
      reviews.reviewThose(
          warm ->
              !warm.held.blocks()
                  && evidence.bound(warm.prefix, ATTACK) >= earlyBlocks.leastBound(),
          nowMillis);
    }
  }

  /** New verdicts on old weights could make a block that no other node would follow. */
  public void stopTally() {
    renewals.count(lastMillis);
    scales.stop();
    // The lifts that waited for their accusers would wait in vain.
    lane.allAttested().forEach(attested -> adopt(attested, lastMillis));
  }

  /** No lift is made on clears that came later than this, less the time for an answer. */
  public void setToldUntil(long millis) {
    ownTally.setToldUntil(millis);
  }

  /** The same for each seat, by itself or through the holders of its log. */
  public void setAnsweredUntil(long[] ascendingMillis) {
    ownTally.setAnsweredUntil(ascendingMillis);
    awaited.review(ascendingMillis, this::headroom, lastMillis);
  }

  public void setHiddenPages(HiddenPages hidden) {
    ownTally.setHiddenPages(hidden);
  }

  /** From when silent seats may have left a block untold whose prefix looks cold, or no limit. */
  public void setUncheckedFrom(long millis) {
    awaited.setUncheckedFrom(millis);
  }

  /** The seat's log has been counted up to a page of that stamp, which left nothing owing. */
  public void spoke(int seat, long stampMillis) {
    ownTally.spoke(seat, stampMillis);
  }

  public void setUnreadEntries(UnreadEntries unread) {
    ownTally.setUnreadEntries(unread);
  }

  /** Names the witnesses of each log. */
  public void setWitnesses(IntFunction<IntList> witnessesOf) {
    ownTally.setWitnesses(witnessesOf);
  }

  /** Whatever comes to light from now on was not owed before that time. */
  public void setOwedFrom(long millis) {
    reviews.setOwedFrom(millis);
  }

  /** But what was complete during a silence that has just ended may be owed from that time. */
  public void setUnheardFrom(long millis) {
    reviews.setUnheardFrom(millis);
  }

  /** From when the oldest block or lift that the tally waits for may have been owed, if any. */
  public long owedSinceMillis() {
    return scales.isCurrent() ? Math.min(reviews.liftOwedMillis(), awaited.owedMillis()) : NOT_DUE;
  }

  /** How far the tally is behind the evidence. */
  public long reviewLagMillis(long nowMillis) {
    return reviews.lagMillis(nowMillis);
  }

  /** Whether a lift is waiting for its accusers, though its quorum is from before that time. */
  public boolean owesALiftFrom(long millis) {
    return scales.isCurrent() && reviews.owesALiftFrom(millis);
  }

  /** The quorums of clears from before that time that wait for absent seats. */
  public List<Quorums> liftsHeldFrom(long millis) {
    return reviews.liftsHeldFrom(millis);
  }

  /** Until the node is fresh for the first time, or is opened, only local decisions show. */
  public void setFresh(boolean fresh, long nowMillis) {
    isFresh = fresh;
    ownTally.setWaitsToLift(fresh);
    if (fresh) {
      heedSetBacks(nowMillis);
      lastRanMillis = 0;
      awayUntilMillis = Math.min(awayUntilMillis, nowMillis);
      lane.setAwayUntil(awayUntilMillis);
      open(nowMillis);
    }
    states.useLog();
  }

  public void open(long nowMillis) {
    if (!states.isOpen()) {
      table.tick(Integer.MAX_VALUE, nowMillis);
      states.open();
    }
  }

  /** Called every 50 ms or so. */
  public void tick(long nowMillis) {
    beginTick(nowMillis);
    for (boolean hasMore = true; hasMore; ) {
      hasMore = step(nowMillis);
    }
  }

  /** A {@link #tick} that leaves its reviews to {@link #step}, so that news need not wait. */
  public void beginTick(long nowMillis) {
    lastMillis = nowMillis;
    scales.tick(nowMillis);
    states.tick(nowMillis);
    // Until then the clock may be wrong, and must not end the blocks from the disk.
    if (states.isOpen()) {
      table.tick(EXPIRIES_PER_TICK, nowMillis);
    }
    agreement.own().tick(nowMillis);
    if (forgetNotices.isDue(nowMillis)) {
      agreement.heard().forgetBefore(times.noticeHorizonMillis(nowMillis));
      answers.forgetWhatHasEnded(nowMillis);
      beforeAFall.forgetWhatHasEnded(nowMillis);
    }
    evidence.tick(nowMillis);
    renewals.tick(nowMillis);
    reviews.tick(nowMillis);
  }

  /** Does a little of the tick, and tells whether there is more. */
  public boolean step(long nowMillis) {
    return reviews.step(nowMillis);
  }

  /** Only by a time that is sure. No quorum of the present could overtake such a one. */
  public void dropWhatIsAhead(long nowMillis) {
    table.dropAfter(nowMillis + Rules.MOST_AHEAD_MILLIS, nowMillis);
  }

  /** A seat set its log back in a page of that stamp. */
  public void setBack(int seat, long stampMillis, long nowMillis) {
    setBacks.add(seat, stampMillis);
    if (!isFresh) {
      for (SetBackTimes.GivenUp pages : setBacks.takeCountedInError(scales.seats())) {
        forget(pages.log(), pages.afterMillis(), pages.untilMillis(), nowMillis);
        droppedAfterMillis = NOT_DUE;
      }
    }
    heedSetBacks(nowMillis);
  }

  /** Whether a page that has been followed is to be counted. See {@link SetBackTimes}. */
  public boolean admits(Header page, News news) {
    return setBacks.admits(page, news.setBacks(), scales.seats());
  }

  /** Whether such a page counts nowhere, since its author knew of too few set-backs. */
  public boolean isOfATimeGivenUp(Page page) {
    long stampMillis = page.header().stampMillis();
    try {
      return stampMillis > setBacks.givenUpMillis(0, scales.seats())
          && stampMillis
              > setBacks.givenUpMillis(News.decode(page.news()).setBacks(), scales.seats());
    } catch (MalformedException _) {
      return false;
    }
  }

  /**
   * The pages that were counted of a log after that stamp are passed over. A fresh node keeps them,
   * since it counted them along with its peers, and a liar is to be scored for them.
   */
  public void passOver(int log, long keptMillis, long nowMillis) {
    if (!isFresh) {
      forget(log, keptMillis, Long.MAX_VALUE, nowMillis);
    }
  }

  private void forget(int log, long afterMillis, long untilMillis, long nowMillis) {
    evidence.forgetBetween(log, afterMillis, untilMillis, nowMillis);
    agreement.heard().forgetAfter(log, afterMillis);
    agreement.own().dropUnsent();
    beforeAFall.forgetAll();
    reviews.forgetVoters();
    reviews.reviewAll();
  }

  public void lastRanAt(long millis) {
    lastRanMillis = millis;
  }

  /** Merges back what was saved on this disk, and returns what keeps it there from now on. */
  public DecisionCheckpoint restore(Disk disk, long nowMillis) {
    var checkpoint = new DecisionCheckpoint(disk, table, scales, setBacks.heeded(), salt);
    DecisionCheckpoint.Contents contents = checkpoint.load();
    for (Quorums saved : contents.rows()) {
      table.merge(saved, Math.min(nowMillis, saved.leadingMillis() + times.rules().lifeMillis()));
      table.wasSavedAt(saved, contents.savedMillis());
      table.setSupport(
          saved.prefix(),
          contents.support().getOrDefault(saved.prefix(), SeenSupport.NONE),
          contents.savedMillis());
      lane.setMayHaveSpread(saved.prefix(), true);
      if (saved.leadingMillis() < nowMillis - times.rules().memoryMillis()
          && !saved.isInherited()) {
        lane.trust(saved.prefix());
      }
    }
    if (!contents.seats().isEmpty() && !contents.seats().equals(scales.seats().numbers())) {
      inherit(contents.seats(), NEVER, nowMillis);
    }
    scales.recallKeys(contents.seats());
    isRestored = true;
    setBacks.heeded().or(contents.setBacks());
    heedSetBacks(nowMillis);
    return checkpoint;
  }

  /** Before the node stops. The scale may have fallen by the time that it tallies again. */
  public void countPendingRenewals(long nowMillis) {
    renewals.count(nowMillis);
  }

  /** Only to be shown. A {@link #restore} brings back the rows that a wrong clock has ended. */
  public void copySaved(Disk disk, long nowMillis) {
    new DecisionCheckpoint(disk, table, scales, setBacks.heeded(), salt)
        .load()
        .rows()
        .forEach(saved -> table.merge(saved, nowMillis));
  }

  public DecisionLane lane() {
    return lane;
  }

  /** The states of prefixes, as the listener last heard them. */
  public StateView states() {
    return states;
  }

  public LocalDecisions local() {
    return local;
  }

  public AnswerTable answers() {
    return answers;
  }

  /** The weights in use. */
  public Scales scales() {
    return scales;
  }

  /** Brings the prefix up to date first, so the listener may hear of it. */
  public Decision decide(Prefix prefix, long nowMillis) {
    states.expireAccusation(prefix, nowMillis);
    if (!states.isOpen()) {
      return new Decision(prefix, states.of(prefix), 0, 0, 0);
    }
    WarmPrefix warm = reviews.find(prefix);
    if (warm != null) {
      reviews.review(warm, nowMillis);
    }
    table.expire(prefix, nowMillis);
    evidence.checkWatch(prefix, nowMillis);
    PrefixEvidence verdicts = evidence.read(prefix, nowMillis);
    return new Decision(
        prefix,
        states.of(prefix),
        scales.seats().share(verdicts.live(ATTACK)),
        scales.seats().share(verdicts.live(CLEAR)),
        verdicts.liveSites());
  }

  /** For ranking. Where evidence is missing, a quorum that is alive shows the least that it is. */
  public double support(Prefix prefix, long nowMillis) {
    Quorums held = table.get(prefix);
    boolean isAlive = held.blocks() && nowMillis < held.attackMillis() + times.rules().lifeMillis();
    long least = isAlive && !scales.isCurrent() ? scales.seats().threshold() : 0;
    return scales.seats().share(Math.max(least, evidence.read(prefix, nowMillis).live(ATTACK)));
  }

  @Override
  public boolean isCurrent() {
    return scales.isCurrent()
        && reviews.lagMillis(lastMillis) < OVERDUE_MILLIS + scales.lateLogMillis();
  }

  @Override
  public boolean isBehindItsPeers() {
    return isFresh && !scales.isCurrent();
  }

  @Override
  public long quietUntilMillis(Prefix prefix) {
    WarmPrefix warm = reviews.find(prefix);
    return warm == null
            || !warm.held.blocks()
            || lane.isLone(prefix)
            || answers.holds(ownSeat, new ContestAnswer(prefix, Scope.OWN_LOG), lastMillis)
            // Their word counts for this log too, though this node may have missed the contest.
            || answers.mostHolders(prefix, lastMillis) > scales.seats().liarsAtMost()
        ? NONE_QUIET
        : warm.renewal.quietUntilMillis();
  }

  /** Names who hears when a prefix turns warm, or less quiet. It must not call the engine. */
  public void onWanted(Consumer<Prefix> listener) {
    onWanted = listener;
  }

  /**
   * Names who hears, again and again, of clears that want an answer. It must not call the engine.
   */
  public void onContested(Consumer<Prefix> listener) {
    onContested = listener;
  }

  /**
   * Names who hears of each block and lift while the node is fresh. It must not call the engine.
   */
  public void onTipped(Consumer<Prefix> listener) {
    onTipped = listener;
  }

  /** Names who hears of each block that begins here. It must not call the engine. */
  public void onBlocked(Consumer<Prefix> listener) {
    onBlocked = listener;
  }

  /** Names who hears when a prefix comes to be {@link #isNear}. It must not call the engine. */
  public void onNear(Consumer<Prefix> listener) {
    onNear = listener;
  }

  /** Whether the prefix is not blocked, and more have accused it than can be liars. */
  public boolean isNear(Prefix prefix) {
    return evidence.bound(prefix, ATTACK) > scales.seats().liarsAtMost() * Entry.CERTAIN
        && !table.get(prefix).blocks();
  }

  /** Whether the prefix is blocked, and clears may be a quorum at some node. */
  public boolean isContestedBlock(Prefix prefix) {
    WarmPrefix warm = reviews.find(prefix);
    return warm != null && warm.held.blocks() && isContested(warm);
  }

  /** Whether the prefix is blocked by a quorum that is newer than any that its clears may be. */
  public boolean outdoesItsClears(Prefix prefix) {
    WarmPrefix warm = reviews.find(prefix);
    return warm != null
        && warm.held.blocks()
        && warm.challengedMillis == NOT_DUE
        && warm.liftAttestedMillis == NOT_DUE;
  }

  @Override
  public int headroom(Prefix prefix) {
    WarmPrefix warm = reviews.find(prefix);
    Quorums held = table.get(prefix);
    if (held.blocks() && (warm == null || warm.challengedMillis == NOT_DUE)) {
      return BLOCKED;
    }
    long byBound = scales.seats().threshold() / Weights.FULL - evidence.bound(prefix, ATTACK);
    long byTally = warm == null ? 0 : (warm.dueRise - scales.rise()) / Weights.FULL;
    int headroom = (int) Math.max(0, Math.max(byBound, byTally));
    // What was left quiet while it was blocked is under no cell's bound, so it is never cold.
    return held.attackMillis() == NEVER
        ? headroom
        : Math.min(headroom, times.rules().profile().warmHeadroom(scales.seats().count()));
  }

  @Override
  public void recalledUntold(Entry entry, long stampMillis) {
    local.logged(News.Item.of(entry), stampMillis, lastMillis);
  }

  @Override
  public boolean hasNotices() {
    return states.isOpen() && hasTheRoster() && agreement.own().hasReady();
  }

  @Override
  public List<Notice> takeNotices(int max) {
    return hasNotices() ? agreement.own().take(max) : List.of();
  }

  /** See {@link EvidenceStore#bound}. */
  public int bound(Prefix prefix, Stance stance) {
    return evidence.bound(prefix, stance);
  }

  /** Benign confirmations come as clear verdicts. */
  @Override
  public void forEachVerdict(Prefix prefix, Visitor visitor) {
    evidence.read(prefix, lastMillis).forEachVerdict(visitor);
  }

  private void countVerdict(int seat, long stampMillis, News.Item item, long nowMillis) {
    if (seat == ownSeat) {
      local.logged(item, stampMillis, nowMillis);
    }
    Stance stance = Stance.of(item.kind() == Kind.ATTACK);
    int confidence = item.confidence();
    if (beforeAFall.wantsANote(item.prefix(), stance, nowMillis)
        && scales.isCurrent()
        && scales.seats().has(seat)
        && !table.get(item.prefix()).leads(stance)) {
      beforeAFall.note(item.prefix(), stance, reviews.find(item.prefix()), nowMillis);
    }
    int bound = evidence.add(item.prefix(), stance, seat, confidence, stampMillis, nowMillis);
    int before = bound - confidence;
    boolean isFirst = before == 0 && !Reporter.isGuest(seat);
    CountedVoters voters = reviews.votersOf(item.prefix(), stance, isFirst, nowMillis);
    boolean isRepeat = voters != null && voters.add(seat, confidence, stampMillis);
    if (voters != null && bound > voters.mostBound()) {
      bound = voters.mostBound();
      evidence.limitBound(item.prefix(), stance, bound);
    }
    Seats seats = scales.seats();
    long warmBound =
        seats.threshold() / Weights.FULL - times.rules().profile().warmHeadroom(seats.count());
    if (stance == ATTACK && bound >= warmBound && before < warmBound) {
      onWanted.accept(item.prefix());
      if (scales.isCurrent() && ownTally.accusersMayBeQuiet()) {
        awaited.warmed(item.prefix(), reviews.owedFromMillis(), nowMillis);
      }
    }
    int liarsBound = seats.liarsAtMost() * Entry.CERTAIN;
    if (stance == ATTACK && bound > liarsBound && before <= liarsBound) {
      onNear.accept(item.prefix());
    }
    WarmPrefix warm =
        voters != null && isRepeat && scales.isCurrent() && scales.rise() < voters.floorRise()
            ? reviews.repeated(item.prefix(), stance, bound, voters.floorRise())
            : reviews.counted(item.prefix(), stance, seat, confidence, before, bound, nowMillis);
    if (warm != null && seats.has(seat)) {
      warm.heard(stance, nowMillis);
      if (stance == ATTACK && warm.held.blocks() && scales.isCurrent()) {
        renewals.add(warm, nowMillis);
      }
    }
    if (warm != null
        && stance == ATTACK
        && warm.held.blocks()
        && warm.renewal.told(confidence, seats.threshold() / Weights.FULL)) {
      reviews.reviewSoon(warm, nowMillis);
    }
  }

  /**
   * Any other node may have missed a roster. Liars alone may carry a quorum by the one that it has,
   * and its word is all that they lack by the new one.
   */
  private boolean hasTheRoster() {
    return isFresh || scales.isCurrent();
  }

  /** Returns when the prefix is to be reviewed again. */
  private long review(WarmPrefix warm, PrefixEvidence verdicts, long nowMillis) {
    warm.lacksClears =
        mayBeContested(warm.prefix)
            && verdicts.since(CLEAR, scales.heads(), 0) < scales.leastBoundWithForkers();
    if (scales.isCurrent()) {
      table.merge(ownTally.count(warm, verdicts, nowMillis), nowMillis);
    } else {
      earlyBlocks.find(warm.held, verdicts, nowMillis).ifPresent(it -> table.merge(it, nowMillis));
    }
    if (hasTheRoster()) {
      table.merge(agreement.carried(warm.prefix), nowMillis);
    }
    Quorums attested = warm.liftAttestedMillis == NOT_DUE ? null : lane.attested(warm.prefix);
    long adoptMillis = attested == null ? NOT_DUE : adopt(attested, nowMillis);
    warm.liftAttestedMillis = adoptMillis == NOT_DUE ? NOT_DUE : warm.liftAttestedMillis;
    long dueMillis = Math.min(adoptMillis, agreement.review(warm, verdicts, nowMillis));
    if (!scales.isCurrent()) {
      return dueMillis;
    }
    noteSupport(warm, verdicts, nowMillis);
    Scale othersMayUse = agreement.scaleOthersMayUse(nowMillis);
    warm.dueRise = scales.rise() + ownTally.shortfall(warm, verdicts, othersMayUse);
    warm.quorumRise =
        scales.rise() + (warm.held.blocks() ? 0 : ownTally.quorumShortfall(warm.held, verdicts));
    warm.renewalRise =
        warm.held.blocks()
            ? scales.rise() + ownTally.renewalShortfall(warm.held, verdicts)
            : Long.MAX_VALUE;
    dueMillis = Math.min(dueMillis, ownTally.reviewUnanswered(warm, verdicts, nowMillis));
    return Math.min(
        Math.min(dueMillis, reviewContest(warm, nowMillis)),
        Math.min(ownTally.liftMillis(warm, verdicts, nowMillis), reviewRenewal(warm, nowMillis)));
  }

  private void noteSupport(WarmPrefix warm, PrefixEvidence verdicts, long nowMillis) {
    Stance leader = warm.held.leader();
    if (!warm.held.isEmpty() && warm.heardMillis(leader) >= warm.supportNotedMillis) {
      warm.supportNotedMillis = nowMillis;
      long afterMillis =
          Math.max(warm.held.millisOf(leader.rival()), times.noticeHorizonMillis(nowMillis));
      SeenSupport support =
          table.supportOf(warm.prefix).with(leader, verdicts, scales, afterMillis);
      table.setSupport(warm.prefix, support, nowMillis);
    }
  }

  /**
   * Takes what the sample attests, or returns when it will. A lift may come from the far side of a
   * cut, where the quiet accusers of this side were not heard, so it too waits for their answer.
   */
  private long adopt(Quorums attested, long nowMillis) {
    // It would be dropped at the next tick, and the quorum that it has replaced with it.
    if (attested.leadingMillis() > nowMillis + Rules.MOST_AHEAD_MILLIS) {
      return NOT_DUE;
    }
    WarmPrefix warm = reviews.find(attested.prefix());
    if (warm != null
        && ownTally.accusersMayBeQuiet()
        && scales.isCurrent()
        && warm.held.blocks()
        && !attested.blocks()) {
      if (warm.liftAttestedMillis == NOT_DUE) {
        warm.liftAttestedMillis = Math.min(warm.challengedMillis, nowMillis);
        reviews.reviewSoon(warm, nowMillis);
      }
      long askedMillis = warm.liftAttestedMillis;
      long clearMillis = attested.clearMillis();
      PrefixEvidence verdicts = evidence.read(warm.prefix, nowMillis);
      // Others answer only for a block that they have held, and clears that they still have.
      long dueMillis =
          lane.isLone(warm.prefix) || !mayBeContested(warm.prefix)
              ? ownTally.pagesHeardMillis(askedMillis, clearMillis, verdicts, nowMillis)
              : ownTally.answeredMillis(warm.prefix, askedMillis, clearMillis, verdicts, nowMillis);
      if (nowMillis < dueMillis) {
        return dueMillis;
      }
    }
    // Or liars could pass a block off as one that others were away for.
    table.merge(
        isFresh ? attested.sinceAtLeast(nowMillis - HoldTimes.ROUND_MILLIS) : attested, nowMillis);
    return NOT_DUE;
  }

  /** Other nodes may have counted forkers' clears, so a lift can be carried with fewer here. */
  public boolean mayBeContested(Prefix prefix) {
    return evidence.bound(prefix, CLEAR) >= scales.leastBoundWithForkers();
  }

  private boolean isContested(WarmPrefix warm) {
    return evidence.bound(warm.prefix, CLEAR) >= scales.leastBound()
        || (mayBeContested(warm.prefix) && !warm.lacksClears)
        || warm.liftAttestedMillis != NOT_DUE;
  }

  /** A node that has lifted answers too, since others may still be waiting for it. */
  private long reviewContest(WarmPrefix warm, long nowMillis) {
    boolean mayBeBlockedSomewhere =
        warm.held.attackMillis() != NEVER
            || evidence.bound(warm.prefix, ATTACK) >= scales.leastBound();
    if (!ownTally.accusersMayBeQuiet() || !mayBeBlockedSomewhere || !isContested(warm)) {
      return NOT_DUE;
    }
    onContested.accept(warm.prefix);
    return warm.held.blocks() ? answers.nextTermMillis(warm.prefix, nowMillis) : NOT_DUE;
  }

  private long reviewRenewal(WarmPrefix warm, long nowMillis) {
    long beforeMillis = warm.renewal.quietUntilMillis();
    long dueMillis = NOT_DUE;
    if (warm.held.blocks() && !isContested(warm)) {
      dueMillis = warm.renewal.review(warm.held, nowMillis);
    } else {
      warm.renewal.wantAll();
    }
    if (warm.renewal.quietUntilMillis() < beforeMillis) {
      onWanted.accept(warm.prefix);
    }
    return dueMillis;
  }

  /**
   * What was decided under those seats, once they were no longer in force, may be the work of liars
   * alone. The roster says when a seat joined. It does not say when a key ceased to count.
   *
   * @param stoodMillis until when those seats are known to have been in force
   */
  private void inherit(BitSet before, long stoodMillis, long nowMillis) {
    Seats seats = scales.seats();
    long changedMillis = before.stream().allMatch(seats::has) ? NOT_DUE : stoodMillis;
    var known = new BitSet();
    List<Reporter> rows = seats.roster().rows();
    before.stream()
        .filter(key -> key < rows.size())
        .forEach(key -> known.set(rows.get(key).seat()));
    int joined = mayHaveJoined(before, known);
    long ceasedMillis = changedMillis;
    for (Reporter key : seats.roster().seats()) {
      if (!known.get(key.seat())) {
        changedMillis = Math.min(changedMillis, key.countsFromMillis());
      }
    }
    if (changedMillis != NOT_DUE) {
      boolean isLate = changedMillis < nowMillis - ON_TIME_MILLIS;
      // A node that is late may also have been behind the others' time.
      long sinceMillis = changedMillis - (isLate ? HoldTimes.AHEAD_MILLIS : 0);
      // While the mesh was as late as this node, it made the same rows.
      long aloneMillis = nowMillis - lane.sinceTheMeshHadOldSeatsMillis() + ON_TIME_MILLIS;
      boolean wereMostAsLate = lane.wereMostAsLate(before.cardinality());
      for (Prefix prefix : table.inheritSince(sinceMillis, nowMillis)) {
        // A renewal that was pending has changed no state here.
        boolean mayBeWrong =
            table.hasRisenSince(prefix, aloneMillis)
                && !table.wasOnlyRenewedSince(prefix, sinceMillis);
        lane.doubt(prefix, isLate && mayBeWrong, wereMostAsLate, nowMillis);
        if (joined > 0 && table.supportOf(prefix).among(joined).isEmpty()) {
          lane.setMayHaveSpread(prefix, false);
        }
      }
    }
    table.discountSupport(joined, ceasedMillis);
    oldSeatsEndedMillis = changedMillis > 0 ? changedMillis : NOT_DUE;
  }

  /** Keys that are newer than any that counted here may have come and gone unseen. */
  private int mayHaveJoined(BitSet keys, BitSet seats) {
    return (int)
        scales.seats().roster().rows().stream()
            .filter(key -> key.isSeated() || (key.retired() && key.number() >= keys.length()))
            .mapToInt(Reporter::seat)
            .filter(seat -> !seats.get(seat))
            .distinct()
            .count();
  }

  /** What is dropped and was true comes back by the tally, or by the lane. */
  private void heedSetBacks(long nowMillis) {
    if (!isRestored) {
      return;
    }
    if (isFresh) {
      setBacks.heedAll();
      droppedAfterMillis = NOT_DUE;
      return;
    }
    long millis = setBacks.unheededMillis(scales.seats());
    if (millis < droppedAfterMillis) {
      droppedAfterMillis = millis;
      table.dropAfter(millis, nowMillis);
      lane.restart(lane.members());
      reviews.reviewAll();
    }
  }

  /** Forgets what this node was about to back, and weighs the notices again. */
  private void agreeAnew(long nowMillis) {
    beforeAFall.forgetAll();
    agreement.own().dropUnsent();
    reviewAgreements(nowMillis);
    agreement
        .heard()
        .widelyBacked()
        .forEach(prefix -> reviews.noticed(ownSeat, prefix, true, nowMillis));
  }

  /** What notices, claims and clears come to depends on who has a seat, and on who has forked. */
  private void reviewAgreements(long nowMillis) {
    reviews.reviewThose(
        warm ->
            warm.isOverclaimed(ATTACK)
                || warm.isOverclaimed(CLEAR)
                || agreement.heard().hasAny(warm.prefix)
                || (warm.held.blocks() && mayBeContested(warm.prefix)),
        nowMillis);
  }

  private void decided(Quorums before, Quorums after, long nowMillis) {
    lane.decided(before, after, nowMillis);
    reviews.decided(before, after, nowMillis);
    states.decided(before, after);
    if (after.blocks() && !before.blocks()) {
      onBlocked.accept(after.prefix());
    }
    if (isFresh && !after.isEmpty() && after.blocks() != before.blocks()) {
      onTipped.accept(after.prefix());
    }
  }

  private void watchFlipped(Prefix prefix, boolean watched) {
    states.watchFlipped(prefix, watched);
  }

  private final class LaneOwner implements DecisionLane.Owner {
    @Override
    public int seat() {
      return ownSeat;
    }

    @Override
    public boolean beganUnderOldSeats(Quorums held) {
      return held.isInherited() && table.hasLedOnlySince(held.prefix(), oldSeatsEndedMillis);
    }

    @Override
    public boolean mayBeFromBeforeTheChange(Quorums held) {
      return beganUnderOldSeats(held)
          && held.leadingMillis() < oldSeatsEndedMillis - HoldTimes.ROUND_MILLIS;
    }

    @Override
    public void attested(Quorums quorums, long nowMillis) {
      adopt(quorums, nowMillis);
    }

    @Override
    public long setBacksDigest() {
      return setBacks.digest(scales.seats());
    }

    @Override
    public void claimed(int seat, Quorums quorums, long nowMillis) {
      reviews.claimed(seat, quorums, nowMillis);
    }

    @Override
    public boolean couldCarry(Quorums held, long nowMillis) {
      return agreement.couldCarry(held, evidence.read(held.prefix(), nowMillis), nowMillis);
    }

    @Override
    public boolean restsOnALogLeftOut(Quorums held, long nowMillis) {
      return scales.leavesOutAny()
          && agreement.reachesTheFloor(
              held, evidence.read(held.prefix(), nowMillis), agreement.scaleToWaitOn(nowMillis))
          && !couldCarry(held, nowMillis);
    }

    @Override
    public boolean tallies() {
      return scales.isCurrent();
    }

    @Override
    public boolean mayBeHalfSaved(Quorums held) {
      return held.blocks() && Math.abs(held.sinceMillis() - lastRanMillis) < SAVING_MILLIS;
    }

    @Override
    public void withdraw(Prefix prefix, long nowMillis) {
      // Most members lack the notices that carried it here, or they would have held it too.
      Quorums held = table.get(prefix);
      if (agreement.carried(prefix).millisOf(held.leader()) >= held.leadingMillis()) {
        agreement.heard().forget(agreement.heard().topic(prefix, held.leader()));
      }
      table.withdraw(prefix, nowMillis);
    }

    @Override
    public void dateBack(Prefix prefix, long quorumMillis, long nowMillis) {
      table.dateBack(prefix, quorumMillis, nowMillis);
      WarmPrefix warm = reviews.find(prefix);
      if (warm != null) {
        reviews.reviewSoon(warm, nowMillis);
      }
    }
  }
}
