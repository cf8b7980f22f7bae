package repmesh.core.sync;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.AwaitedPages;
import repmesh.core.gossip.Gossip;
import repmesh.core.gossip.PageGap;
import repmesh.core.host.Every;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.membership.Membership;
import repmesh.core.membership.TurnOrder;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.MessageType;

/**
 * Makes, fetches and names ceilings, and tells from them up to when this node has every page that
 * was acknowledged. A ceiling travels in its maker's heartbeats. A maker that is dead or lies
 * wastes its own turn and no more.
 */
public final class Ceilings {
  /** Every other turn is used, and all of them while the covered time is overdue. */
  public static final long TURN_MILLIS = 250;

  /** How much older a watermark is for waiting on a ceiling: a turn, and its maker's heartbeat. */
  public static final long DELAY_MILLIS = 2 * TURN_MILLIS + Timing.HEARTBEAT_MILLIS;

  /** Only the newest heartbeat spreads, so a ceiling goes in all those of so long. */
  private static final long REPEATED_MILLIS = 1_000;

  private static final long OVERDUE_MILLIS = 2 * Timing.SPREAD_MILLIS;

  private static final int MOST_ASKED = 16;

  /** So many turns share one shuffle, so that a few bad seats cannot have many in a row. */
  private static final int TURNS_PER_SHUFFLE = 64;

  private final Peers peers;
  private final Membership membership;
  private final MeshClock clock;
  private final Gossip gossip;
  private final AwaitedPages pages;
  private final Finality finality;
  private final RandomGenerator random;
  private final MarkTimes marks = new MarkTimes();
  private final CoveredTime covered = new CoveredTime();

  /** The newest first. Each turn and each question adds one at most, for 10 s. */
  private final List<KnownCeiling> known = new ArrayList<>();

  private final LongSortedSet turnsHeard = new LongAVLTreeSet();

  /** The ceilings that were last asked for, the oldest first. */
  private final Deque<Hash> asked = new ArrayDeque<>();

  private final Every asks = new Every(2 * Timing.TICK_MILLIS);

  private long term;
  private long lastTurn;
  private long dueTurn;
  private byte[] made = {};
  private long madeMillis = NEVER;

  public Ceilings(
      Peers peers,
      Membership membership,
      MeshClock clock,
      Gossip gossip,
      Finality finality,
      RandomGenerator random) {
    this.peers = peers;
    this.membership = membership;
    this.clock = clock;
    this.gossip = gossip;
    this.finality = finality;
    this.random = random;
    pages = gossip.awaited();
    peers.on(MessageType.ASK_CEILING, AskCeiling::read, this::onAsk);
    peers.on(MessageType.CEILING, CeilingAnswer::read, this::onAnswer);
  }

  public static int makerOf(long turn, Roster roster) {
    int place = (int) (turn / 2 % TURNS_PER_SHUFFLE);
    return TurnOrder.first(place + 1, roster, (turn - 2L * place) * TURN_MILLIS)
        .getInt(place % roster.seatCount());
  }

  /** This node has every page that was acknowledged by this time, and is still awaited. */
  long coveredMillis() {
    return covered.millis();
  }

  /** What holds the covered time back, in words for an operator. */
  String obstacle() {
    List<PageGap> missing = pages.missing();
    if (!missing.isEmpty()) {
      List<String> names =
          missing.stream()
              .map(gap -> "page " + gap.last() + " of " + nameOf(gap.reporter()))
              .toList();
      return "it lacks %s, which may have been acknowledged; start the seats that are down, or see repmesh recover --give-up-pages"
          .formatted(firstOf(names));
    }
    List<String> ahead =
        membership.inForce().seats().stream()
            .filter(seat -> isHeardButNotCovered(seat.number()))
            .map(Reporter::name)
            .toList();
    return ahead.isEmpty()
        ? "too few seats have vouched for its pages yet"
        : "pages that %s may have marked do not reach it; check its links, and the status there"
            .formatted(firstOf(ahead));
  }

  public void heard(Heartbeat heartbeat) {
    if (Reporter.isGuest(heartbeat.reporter())) {
      return;
    }
    Ceiling ceiling =
        heartbeat.sections().get(Sections.Tag.CEILING, in -> readMade(heartbeat.reporter(), in));
    if (ceiling != null) {
      add(ceiling);
    }
    if (membership.isOfThisTerm(heartbeat)) {
      covered.heard(heartbeat.reporter(), CeilingTime.in(heartbeat));
    }
  }

  /** This seat's own ceiling, which is made as late as can be. */
  public byte[] ceilingSection() {
    if (dueTurn != 0) {
      made = ceilingOf(dueTurn);
      madeMillis = clock.nowMillis();
      dueTurn = 0;
    }
    return clock.nowMillis() - madeMillis < REPEATED_MILLIS ? made : new byte[0];
  }

  /**
   * Names the best ceiling that this node holds, since the newest may be made up. A sealed seat
   * names none, since the next roster may be acknowledging pages of which it hears nothing.
   */
  public byte[] timesSection() {
    if (term != membership.term() || membership.isSealed()) {
      return new byte[0];
    }
    KnownCeiling best = bestHeld();
    long bestMillis = best == null ? NEVER : best.ownTime().millis();
    Stream<KnownCeiling> newer = known.stream().filter(it -> it.ownTime().millis() > bestMillis);
    return CeilingTime.section(
        Stream.concat(Stream.ofNullable(best), newer)
            .limit(CeilingTime.MOST_IN_HEARTBEAT)
            .map(KnownCeiling::ownTime)
            .toList());
  }

  /** The section of that turn's maker, if it knew what this node knows. It may be empty. */
  public byte[] ceilingOf(long turn) {
    boolean isOverdue = isOverdue();
    if (turn % 2 == 1 && !isOverdue && !gossip.isSilent(makerOf(turn - 1, membership.inForce()))) {
      return new byte[0];
    }
    var lastPages = new long[membership.directory().roster().rows().size()];
    Arrays.setAll(lastPages, pages::lastToList);
    var ceiling = new Ceiling(lastPages);
    Ceiling base = isOverdue ? null : commonCeiling();
    var own = new KnownCeiling(ceiling);
    own.review(pages, marks);
    if (own.ownTime().millis() == NEVER || (base != null && base.hash().equals(ceiling.hash()))) {
      return new byte[0];
    }
    return ceiling.section(turn, base);
  }

  /** Only while the time is known. */
  public void tick() {
    long nowMillis = clock.nowMillis();
    followMarks(nowMillis);
    followTerm(nowMillis);
    KnownCeiling best = bestHeld();
    if (best != null) {
      best.use(nowMillis);
    }
    known.removeIf(it -> nowMillis - it.usedMillis() > Timing.PROMISE_MILLIS);
    known.forEach(it -> it.review(pages, marks));
    IntList ahead = covered.review(membership.inForce(), this::find, nowMillis);
    // A liar can show its ceiling to one seat alone, whose time may be needed.
    if ((ahead.size() > membership.inForce().liarsAtMost() || isOverdue()) && gossip.mayAsk()) {
      askOneOf(ahead);
    }
    long turn = nowMillis / TURN_MILLIS;
    if (turn > lastTurn) {
      lastTurn = turn;
      turnsHeard.headSet(turn - Timing.PROMISE_MILLIS / TURN_MILLIS).clear();
      // A spare turn does not displace a regular one that still waits for a heartbeat.
      if (makerOf(turn, membership.inForce()) == peers.self() && (dueTurn == 0 || turn % 2 == 0)) {
        dueTurn = turn;
      }
    }
  }

  private boolean isOverdue() {
    return clock.nowMillis() - covered.millis() > OVERDUE_MILLIS;
  }

  private void followMarks(long nowMillis) {
    long[] now = finality.answeredFor(membership.directory().roster().rows().size());
    marks.note(now, nowMillis);
    pages.followMarks(now);
  }

  /**
   * Only the seats of one term are sure to overlap. What they take over from the last was
   * acknowledged before they marked it, so those marks count as older than any time.
   */
  private void followTerm(long nowMillis) {
    if (term != membership.term()) {
      term = membership.term();
      covered.forgetSeats();
      marks.settle(nowMillis);
      known.replaceAll(it -> new KnownCeiling(it.ceiling()));
      known.forEach(it -> it.use(nowMillis));
    }
  }

  private @Nullable Ceiling readMade(int maker, ByteReader in) {
    long turn = in.number();
    long ageMillis = clock.nowMillis() - Math.min(turn, Long.MAX_VALUE / TURN_MILLIS) * TURN_MILLIS;
    if (ageMillis >= Timing.PROMISE_MILLIS
        || ageMillis < -Timing.SPREAD_MILLIS
        || turnsHeard.contains(turn)
        || makerOf(turn, membership.inForce()) != maker) {
      return null;
    }
    turnsHeard.add(turn);
    return Ceiling.readDifference(
        in, hash -> Optional.ofNullable(find(hash)).map(KnownCeiling::ceiling).orElse(null));
  }

  private void add(Ceiling ceiling) {
    KnownCeiling it =
        Objects.requireNonNullElseGet(find(ceiling.hash()), () -> new KnownCeiling(ceiling));
    known.remove(it);
    known.addFirst(it);
    it.use(clock.nowMillis());
    it.review(pages, marks);
  }

  private @Nullable KnownCeiling find(Hash hash) {
    for (KnownCeiling it : known) {
      if (it.ceiling().hash().equals(hash)) {
        return it;
      }
    }
    return null;
  }

  private @Nullable KnownCeiling bestHeld() {
    return known.stream()
        .filter(it -> it.isHeld() && it.ownTime().millis() != NEVER)
        .max(
            Comparator.comparingLong((KnownCeiling it) -> it.ownTime().millis())
                .thenComparing(KnownCeiling::canOthersHold))
        .orElse(null);
  }

  /** The newest that most seats have named. The others fetch it. */
  private @Nullable Ceiling commonCeiling() {
    return known.stream()
        .filter(it -> it.isHeld() && 2 * it.namers() > membership.inForce().seatCount())
        .map(KnownCeiling::ceiling)
        .findFirst()
        .orElse(null);
  }

  private boolean isHeardButNotCovered(int seat) {
    long recentMillis = clock.nowMillis() - Timing.PROMISE_MILLIS;
    Heartbeat newest = gossip.newest(seat);
    return newest != null
        && newest.stampMillis() > recentMillis
        && covered.millisOf(seat) <= recentMillis;
  }

  private static String firstOf(List<String> names) {
    return names.getFirst() + (names.size() == 1 ? "" : " and " + (names.size() - 1) + " more");
  }

  private String nameOf(int log) {
    return membership.directory().get(log).name();
  }

  private void askOneOf(IntList seats) {
    int[] linked = seats.intStream().filter(peers::isUp).toArray();
    if (linked.length > 0 && asks.isDue(clock.uptimeMillis())) {
      int seat = linked[random.nextInt(linked.length)];
      if (asked.size() == MOST_ASKED) {
        asked.remove();
      }
      asked.add(covered.unknownCeilingOf(seat, this::find));
      peers.send(seat, new AskCeiling(asked.getLast()));
    }
  }

  private void onAsk(int peer, AskCeiling ask) {
    KnownCeiling it = find(ask.hash());
    if (it != null && peers.mayServe(peer)) {
      peers.charge(peer, (long) Long.BYTES * it.ceiling().logs());
      peers.send(peer, new CeilingAnswer(it.ceiling()));
    }
  }

  private void onAnswer(int peer, CeilingAnswer answer) {
    if (asked.remove(answer.ceiling().hash())) {
      add(answer.ceiling());
    }
  }
}
