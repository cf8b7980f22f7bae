package repmesh.core.decision;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Every;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Draws;
import repmesh.core.quorum.InformedQuorum;
import repmesh.core.quorum.Sample;
import repmesh.core.quorum.Scales;
import repmesh.core.quorum.WeighedTimes;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Cursor;

/**
 * The one loop by which nodes compare decisions. A node asks the first members of its private
 * sample, again and again, what has changed since its cursor. From cursor 0 that is a catch-up.
 *
 * <p>Liars can always answer that nothing is new. So the lane shows that this node is current only
 * when more members than can be liars are current and have nothing that it lacks. While too few
 * are, it takes in more of the sample, up to every seat. It never replaces the silent ones, which
 * would enrich the liars.
 */
public final class DecisionLane {
  /** The most rows of all members that may wait to be borne out. */
  private static final int MOST_ATTESTED = 1 << 17;

  /**
   * In a flood, honest members are thousands of rows apart, and one that is made to wait falls
   * further behind. So each row that the lane has lately brought makes room for more of each
   * member, up to so many. Liars alone cannot bring any.
   */
  private static final int MOST_EXTRA_ROWS = 60_000;

  /** The first rows of a flood must make room for what a slow member has by then. */
  private static final int ROOM_PER_ROW = 32;

  private static final int MOST_ROWS_PER_ANSWER = 8_192;

  /** The gaps between two questions, for each member: with the own tally current, and without. */
  private static final long USUAL_MILLIS = 32;

  private static final long HURRIED_MILLIS = 6;

  /** A lane of fewer members asks each no more often than a lane of so many. */
  private static final int PACED_MEMBERS = 32;

  private static final long TIMEOUT_MILLIS = 2_000;
  private static final long CHECK_MILLIS = 250;
  private static final long SWEEP_MILLIS = 2_000;

  /** Sends to a peer. */
  public interface Sender {
    void send(int peer, Message message);
  }

  /** What the lane needs of the node's other parts. */
  interface Owner extends LoneDecisions.Owner {
    /** An honest node holds these quorums. */
    void attested(Quorums quorums, long nowMillis);

    /** See {@link SetBackTimes#digest}. */
    long setBacksDigest();

    /** A seat says that it holds these quorums. */
    void claimed(int seat, Quorums quorums, long nowMillis);
  }

  private final long epoch;
  private final HoldTimes times;
  private final DecisionTable table;
  private final Scales scales;
  private final Owner owner;
  private final Attestations attestations;
  private final LoneDecisions lone;
  private final RandomGenerator random;
  private final Salt salt;
  private final Int2ObjectMap<PeerFeed> feeds = new Int2ObjectLinkedOpenHashMap<>();
  private final Every check = new Every(CHECK_MILLIS);
  private final Every sweep = new Every(SWEEP_MILLIS);
  private Sample members = Sample.NOBODY;
  private IntPredicate isLinked = _ -> false;
  private byte[] shown = {};
  private long uptimeMillis;
  private long queueingMillis;
  private long sparingMillis;
  private long backoffMillis;
  private int adoptedLately;
  private long adoptedMillis = PeerFeed.Progress.NONE.readMillis();

  DecisionLane(
      HoldTimes times,
      DecisionTable table,
      Scales scales,
      Owner owner,
      Salt salt,
      RandomGenerator random) {
    this.epoch = random.nextLong() | 1;
    this.times = times;
    this.table = table;
    this.scales = scales;
    this.owner = owner;
    this.salt = salt;
    this.random = random;
    this.attestations =
        new Attestations(times, table, owner.seat(), seat -> isLinked.test(seat), salt);
    this.lone =
        new LoneDecisions(times, table, owner, this::take, seat -> isLinked.test(seat), salt);
  }

  /** Starts from cursor 0 with a new sample, as after a change of the roster. */
  public void restart(Sample sample) {
    feeds.clear();
    attestations.clear();
    lone.forgetHolders();
    resize(sample);
  }

  /** Takes more or fewer members of the same sample. */
  public void resize(Sample sample) {
    members = sample;
    var seats = new IntOpenHashSet(sample.seats());
    feeds.values().stream()
        .filter(feed -> !seats.contains(feed.seat))
        .forEach(attestations::forgetAllOf);
    feeds.keySet().retainAll(seats);
    sample
        .seats()
        .forEach((int seat) -> feeds.computeIfAbsent(seat, _ -> new PeerFeed(seat, salt)));
  }

  public Sample members() {
    return members;
  }

  /** Asks the members that are due. {@code hurries} while nothing else keeps this node current. */
  public void ask(Sender sender, boolean hurries, long uptimeMillis, long nowMillis) {
    this.uptimeMillis = uptimeMillis;
    if (sweep.isDue(uptimeMillis)) {
      attestations.sweep(nowMillis);
      // Those who attest a state may have come to weigh enough.
      allAttested().forEach(attested -> owner.attested(attested, nowMillis));
      adoptedLately -= Math.ceilDiv(adoptedLately, 8);
    }
    if (check.isDue(uptimeMillis)) {
      rewindThoseThatWait();
      List<Quorums> rows = lone.check(feeds.values(), bars(), uptimeMillis, nowMillis);
      shown = rows.isEmpty() ? new byte[0] : Quorums.encode(rows, nowMillis);
    }
    long periodMillis = periodMillis(hurries);
    for (PeerFeed feed : feeds.values()) {
      int room = Math.min(quota() - feed.attested, MOST_ROWS_PER_ANSWER);
      if (!waits(feed)
          && feed.isDue(
              periodMillis, TIMEOUT_MILLIS + 2 * queueingMillis + backoffMillis, uptimeMillis)) {
        feed.hasRoom();
        sender.send(feed.seat, feed.ask(random.nextLong(), room, shown, terms(), uptimeMillis));
      }
    }
  }

  /** How often each member is asked. */
  public long periodMillis(boolean hurries) {
    int paced = Math.max(PACED_MEMBERS, feeds.size());
    long millis = hurries ? paced * HURRIED_MILLIS : Math.max(paced * USUAL_MILLIS, queueingMillis);
    long leastMillis = hurries ? millis + backoffMillis / 4 : backoffMillis * 3 / 4;
    return Math.max(Math.max(millis, leastMillis), sparingMillis);
  }

  /** See {@link repmesh.core.host.Queueing#backoffMillis}. */
  public void setBackoff(long millis) {
    backoffMillis = millis;
  }

  /**
   * Members that are short of CPU themselves are asked no more often than this, whatever the hurry.
   */
  public void setSparing(long millis) {
    sparingMillis = millis;
  }

  /** Unless it hurries, the lane asks no faster than a busy mesh answers. */
  public void setQueueing(long millis) {
    queueingMillis = millis;
  }

  /** Names the seats that are in reach, whose answers are worth waiting for. */
  public void setLinked(IntPredicate isLinked) {
    this.isLinked = isLinked;
  }

  public void linkUp(int peer) {
    PeerFeed feed = feeds.get(peer);
    if (feed != null) {
      feed.linkUp();
    }
  }

  /** Throws {@link MalformedException} if an answer that was asked for is garbled. */
  public void take(int peer, Changes answer, long uptimeMillis, long nowMillis) {
    this.uptimeMillis = uptimeMillis;
    PeerFeed feed = feeds.get(peer);
    int limit = feed == null ? 0 : feed.limitOf(answer);
    if (feed == null || limit == 0) {
      return;
    }
    List<Quorums> rows = Quorums.decode(answer.rows(), limit + LoneDecisions.MOST_SHOWN);
    if (feed.isNewEpoch(answer)) {
      attestations.forgetAllOf(feed);
    }
    rows.forEach(row -> take(feed, row, nowMillis));
    feed.advance(answer, 4 * rows.size() > MOST_ROWS_PER_ANSWER);
  }

  /**
   * Answers a peer's question, which may be anything.
   *
   * @param lagMillis how long ago this node last held all that there was to decide
   * @param informedSinceMillis from when it would have learned of any quorum
   */
  public Changes answer(AskChanges ask, long lagMillis, long informedSinceMillis, long nowMillis) {
    Cursor from = ask.cursor().epoch() == epoch ? ask.cursor() : Cursor.START;
    DecisionTable.Batch batch = table.changedAfter(from.serial(), from.resumeAfter(), limitOf(ask));
    return new Changes(
        ask.request(),
        new Cursor(epoch, table.serial(), batch.resumeAfter()),
        Quorums.encode(
            Stream.concat(batch.rows().stream(), overruling(ask, nowMillis)).toList(), nowMillis),
        Math.clamp(lagMillis, 0, Integer.MAX_VALUE),
        Math.clamp(informedSinceMillis, 0, ByteReader.MAX_NUMBER));
  }

  /**
   * What this node has decided under its seats says nothing to one that goes by others. Nor does it
   * if either has missed a set-back, and so may hold quorums from a time that was given up.
   */
  public boolean isUnderOtherSeats(AskChanges ask) {
    return ask.seats() != 0 && ask.seats() != terms();
  }

  /** The most rows in the answer. If more have changed, the table is scanned for them. */
  public static int limitOf(AskChanges ask) {
    return Math.clamp(ask.limit(), 1, MOST_ROWS_PER_ANSWER);
  }

  /** Looks at the lone decisions that a seat has shown. */
  public void hearLone(int seat, AskChanges ask, long nowMillis) {
    loneIn(ask).forEach(row -> owner.claimed(seat, row, nowMillis));
  }

  /** The uptime up to which this node holds all that there was to decide, by its members' word. */
  public long currentMillis() {
    return byMoreThanTheLiars(feed -> feed.settled().currentMillis());
  }

  /** The same, by the word of the members that are assured of having missed nothing. */
  public long assuredMillis() {
    return byMoreThanTheLiars(feed ->
        (feed.settled().isAssured() ? feed.settled() : PeerFeed.Progress.NONE).currentMillis());
  }

  /** The mesh time up to which an honest member, all of whose rows are here, has missed nothing. */
  public long countedMillis() {
    return byMoreThanTheLiars(feed -> feed.settled().countedMillis());
  }

  /** Whether more members than liars are likely to be have yet to say what their recounts find. */
  public boolean areManyRecounting() {
    long sinceMillis = uptimeMillis - HoldTimes.ROUND_MILLIS - periodMillis(false);
    return feeds.values().stream().filter(feed -> feed.isRecounting(sinceMillis)).count()
        > Math.min(members.liarsAtMost(), members.size() / 3);
  }

  /** The uptime up to which it holds all that each of so many members held. */
  public long settledWithMillis(int count) {
    var settled = new LongArrayList(feeds.size());
    feeds.values().forEach(feed -> settled.add(feed.settled().readMillis()));
    return Draws.highestBut(count - 1, settled, PeerFeed.Progress.NONE.readMillis());
  }

  /**
   * Whether a seat from before a recent growth has held a state since that uptime that this node
   * lacks, and too few such seats are level with it to show that one to be a liar. Those that have
   * joined since may all lack what was decided before.
   */
  public boolean mayLackWhatOlderSeatsHold(Reporter own, long sinceMillis, long nowMillis) {
    Roster roster = scales.seats().roster();
    IntPredicate isOlder =
        seat -> {
          Reporter row = roster.rows().get(seat);
          return row.isFounder() || times.hasExpired(row.countsFromMillis(), nowMillis);
        };
    long levelMillis = Math.max(sinceMillis, givenUpMillis() + 1);
    IntPredicate isLevel = seat -> feeds.get(seat).settled().readMillis() >= levelMillis;
    return members
            .seats()
            .intStream()
            .filter(isOlder)
            .anyMatch(seat -> hasRead(seat, sinceMillis) && !isLevel.test(seat))
        && !InformedQuorum.isReached(
            roster, members, own, isLevel, isLevel.and(isOlder).and(this::isInformed));
  }

  /** The uptime up to which it holds all that an honest member held, current or not. */
  public long settledMillis() {
    return byMoreThanTheLiars(feed -> feed.settled().readMillis());
  }

  /** The uptime at which it last took a quorum from its members. */
  public long adoptedMillis() {
    return adoptedMillis;
  }

  /** How many members have answered since that uptime, and still hold a state that it lacks. */
  public long differingSince(long sinceMillis) {
    return feeds.values().stream()
        .filter(feed -> feed.progress().readMillis() >= sinceMillis)
        .filter(feed -> feed.settled().readMillis() < sinceMillis)
        .count();
  }

  /** Whether a quarter of the members are in the middle of a long reading. */
  public boolean isReadingMany() {
    return 4 * feeds.values().stream().filter(PeerFeed::isReading).count() > feeds.size();
  }

  /** How many answers it takes to read a table as large as this node's. */
  public int answersForAllRows() {
    return Math.ceilDiv(table.size(), Math.min(quota(), MOST_ROWS_PER_ANSWER));
  }

  /** Whether all that the member held at that uptime, or later, has been read. */
  public boolean hasRead(int seat, long sinceMillis) {
    return feeds.containsKey(seat) && feeds.get(seat).progress().readMillis() >= sinceMillis;
  }

  /** Whether the member has said that it was current at that uptime, or later. */
  public boolean saysItIsCurrent(int seat, long sinceMillis) {
    return feeds.containsKey(seat) && feeds.get(seat).progress().currentMillis() >= sinceMillis;
  }

  /** How far behind the member last said that it was. */
  public long lagMillisOf(int seat) {
    PeerFeed.Progress progress = feeds.get(seat).progress();
    return progress.readMillis() - progress.currentMillis();
  }

  /** Whether the member has ever caught up. */
  public boolean isInformed(int seat) {
    return feeds.containsKey(seat) && feeds.get(seat).informedSinceMillis() < ByteReader.MAX_NUMBER;
  }

  /** Whether a decision of this node is about to be withdrawn, unless it spreads. */
  public boolean holdsADeniedDecision(long nowMillis) {
    lone.check(feeds.values(), bars(), uptimeMillis, nowMillis);
    return lone.anyIsDenied();
  }

  /** See {@link LoneDecisions#anyIsUnchecked}. */
  public boolean holdsAnUncheckedDecision() {
    return lone.anyIsUnchecked();
  }

  /** See {@link LoneDecisions#lacksMembers}. */
  public boolean lacksMembersToDeny() {
    return lone.lacksMembers();
  }

  /** No comparison with the members holds that is from that uptime, or from before. */
  public long givenUpMillis() {
    return lone.givenUpMillis();
  }

  /** Whether most members deny a decision of this node, even if its own evidence bears it out. */
  public boolean wasJustDenied() {
    return uptimeMillis - lone.deniedByMostMillis() <= CHECK_MILLIS;
  }

  /** Whether no honest member is known to hold the decision, or one opposes it. */
  boolean isLone(Prefix prefix) {
    return lone.isLone(prefix);
  }

  /** The latest state of the prefix that enough members attest and this node lacks, if any. */
  @Nullable Quorums attested(Prefix prefix) {
    return attestations.attested(prefix, bars());
  }

  /** The same, of every prefix. */
  List<Quorums> allAttested() {
    return attestations.prefixes().stream()
        .flatMap(prefix -> Stream.ofNullable(attested(prefix)))
        .toList();
  }

  /** See {@link Attestations#isWidelyInherited}. */
  boolean isWidelyInherited(Quorums row) {
    return attestations.isWidelyInherited(row, bars(), 1);
  }

  /** The same by so many that liars need only join them to make a wide majority. */
  boolean isInheritedByAlmostEnough(Quorums row) {
    int heirs = Math.max(1, bars().wideMajority() - members.liarsAtMost());
    return attestations.isWidelyInherited(row, bars(), heirs);
  }

  /**
   * Just after a change of seats: how long ago most of the members that stay still answered under
   * the old ones. An honest seat had those until then.
   */
  long sinceOldSeatsStoodMillis() {
    var read = new LongArrayList();
    feeds.values().stream()
        .filter(feed -> scales.seats().has(feed.seat))
        .forEach(feed -> read.add(feed.progress().readMillis()));
    int liars = members.isEverySeat() ? scales.seats().liarsAtMost() : members.liarsAtMost();
    return uptimeMillis
        - Draws.highestBut(
            Math.max(liars, read.size() / 2), read, PeerFeed.Progress.NONE.readMillis());
  }

  /**
   * The same, of so many that the honest among them are a wide majority of the new seats with this
   * node. They bear out what they have all decided, whatever the liars and the new seats say.
   */
  long sinceTheMeshHadOldSeatsMillis() {
    var read = new LongArrayList();
    feeds.values().stream()
        .filter(feed -> scales.seats().has(feed.seat) && isLinked.test(feed.seat))
        .filter(feed -> lagMillisOf(feed.seat) < HoldTimes.TOLERANCE_MILLIS)
        .forEach(feed -> read.add(feed.progress().readMillis()));
    int needed =
        bars().wideSeats()
            + scales.seats().liarsAtMost()
            - (scales.seats().has(owner.seat()) ? 1 : 0);
    return uptimeMillis
        - Draws.highestBut(Math.max(0, needed - 1), read, PeerFeed.Progress.NONE.readMillis());
  }

  /**
   * Just after a change from so many seats: whether those who had them a moment ago stand for a
   * wide majority of the new ones. Liars may be among them. But those could as well keep a row of
   * the old seats by going on to hold it, so they gain nothing if it is presumed that they do.
   */
  boolean wereMostAsLate(int seatsBefore) {
    long asLate =
        feeds.values().stream()
            .filter(feed -> scales.seats().has(feed.seat) && isLinked.test(feed.seat))
            .filter(feed -> lagMillisOf(feed.seat) < HoldTimes.TOLERANCE_MILLIS)
            .filter(feed -> hasRead(feed.seat, uptimeMillis - TIMEOUT_MILLIS))
            .count();
    int own = scales.seats().has(owner.seat()) ? 1 : 0;
    return asLate > 0
        && asLate * (seatsBefore - own) >= (long) (bars().wideSeats() - own) * feeds.size();
  }

  /** This node's row has changed. */
  void decided(Quorums before, Quorums after, long nowMillis) {
    if (!after.hasTheLeaderOf(before)) {
      lone.leaderChanged(after.prefix());
      RowHolders holders = attestations.holdersOf(after);
      if (after.isEmpty() || (!after.isInherited() && holders.willSpreadIt(bars(), owner.seat()))) {
        lone.remove(after.prefix());
      } else {
        lone.add(after.prefix(), holders, holders.vouch(bars()), uptimeMillis);
      }
    }
    attestations.decided(after, nowMillis);
  }

  /**
   * The decision is to be borne out again, by members that have yet to be read.
   *
   * @param isLate whether it may be from well after the seats had changed for other nodes
   * @param wereMostAsLate see {@link #wereMostAsLate}
   */
  void doubt(Prefix prefix, boolean isLate, boolean wereMostAsLate, long nowMillis) {
    lone.doubt(prefix, isLate, wereMostAsLate, uptimeMillis, nowMillis);
  }

  /** Until when the node may have missed decisions, in mesh time. */
  void setAwayUntil(long millis) {
    attestations.setAwayUntil(millis);
  }

  /** See {@link Attestations#foundUnbacked}. */
  public void foundUnbacked(Quorums clears) {
    attestations.foundUnbacked(clears);
  }

  /** See {@link LoneDecisions#setMayHaveSpread}. */
  void setMayHaveSpread(Prefix prefix, boolean may) {
    lone.setMayHaveSpread(prefix, may);
  }

  /** The decision is too old for anyone to check. */
  void trust(Prefix prefix) {
    lone.remove(prefix);
  }

  private void take(PeerFeed feed, Quorums row, long nowMillis) {
    Quorums held = table.get(row.prefix());
    lone.compare(feed.seat, row, held, bars(), uptimeMillis, nowMillis);
    if (attestations.take(feed, row, held, nowMillis)) {
      Quorums attested = attestations.attested(row.prefix(), bars());
      if (attested != null) {
        adoptedMillis = uptimeMillis;
        adoptedLately = Math.min(adoptedLately + 1, MOST_EXTRA_ROWS);
        owner.attested(attested, nowMillis);
        held = table.get(row.prefix());
      }
    }
    if (row.attackMillis() > held.attackMillis() || row.clearMillis() > held.clearMillis()) {
      owner.claimed(feed.seat, row, nowMillis);
    }
  }

  /** A member that is far ahead of the others waits until they have borne it out. */
  private boolean waits(PeerFeed feed) {
    return 2 * feed.attested > quota();
  }

  /** Members that stop at different prefixes wait for each other. From the lowest, they overlap. */
  private void rewindThoseThatWait() {
    List<PeerFeed> waiting = feeds.values().stream().filter(this::waits).toList();
    var seats = new IntOpenHashSet();
    for (PeerFeed feed : waiting) {
      if (waiting.size() > 1 && feed.endsItsWait(TIMEOUT_MILLIS, uptimeMillis)) {
        seats.add(feed.seat);
      }
    }
    if (!seats.isEmpty()) {
      attestations.rewind(feed -> seats.contains(feed.seat));
    }
  }

  /** The asker may have passed these over while they made no difference to it. */
  private Stream<Quorums> overruling(AskChanges ask, long nowMillis) {
    return loneIn(ask).stream()
        .flatMap(theirs ->
            Stream.of(table.get(theirs.prefix()))
                .filter(
                    own -> !own.hasTheLeaderOf(theirs) && times.isAhead(own, theirs, nowMillis)));
  }

  private static List<Quorums> loneIn(AskChanges ask) {
    try {
      return ask.lone().length == 0
          ? List.of()
          : Quorums.decode(ask.lone(), LoneDecisions.MOST_SHOWN);
    } catch (MalformedException _) {
      return List.of();
    }
  }

  private long terms() {
    return scales.seats().digest() ^ owner.setBacksDigest();
  }

  private int quota() {
    int rows =
        MOST_ATTESTED + PACED_MEMBERS * Math.min(ROOM_PER_ROW * adoptedLately, MOST_EXTRA_ROWS);
    return Math.max(2, rows / Math.max(PACED_MEMBERS, feeds.size()));
  }

  private long byMoreThanTheLiars(ToLongFunction<PeerFeed> time) {
    var times = new WeighedTimes();
    feeds.values().forEach(feed -> times.add(time.applyAsLong(feed), scales.wordOf(feed.seat)));
    return times.latestWith(bars().beyondLiars(), PeerFeed.Progress.NONE.readMillis());
  }

  private LaneBars bars() {
    return new LaneBars(scales, members);
  }
}
