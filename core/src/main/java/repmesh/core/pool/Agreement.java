package repmesh.core.pool;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;
import static repmesh.core.pool.Case.NOT_DUE;

import java.util.random.RandomGenerator;
import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Tally;
import repmesh.core.pool.Outbox.Topic;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.trust.Weights;

/**
 * Keeps nodes together at the edge of the threshold, where their weights differ by up to a point.
 * It is Bracha's reliable broadcast of a quorum's time, and starts only if someone is left behind.
 *
 * <pre>
 * a node that                                         does this
 * holds a quorum that nobody has called               calls it, if it wins a lottery
 * holds one that is still not called after that       tells a sample, who take it as called
 * lacks a called quorum                               asks a sample, and holds it if they do
 * still lacks it, but sees the floor reached          seconds it
 * hears a second, and sees the floor reached          seconds it, unless it is beyond doubt
 * hears seconds from more seats than can be liars     seconds it
 * hears seconds from twice as many, and one more      holds the quorum
 * </pre>
 *
 * <p>All but the last two apply only to a time that makes a difference: to which quorum wins, or to
 * when the block ends.
 */
final class Agreement {
  /** How long a lottery may last. */
  private static final long LOTTERY_MILLIS = 2_000;

  /** In a slow mesh it lasts as long as this many pages take to arrive, or everyone would win. */
  private static final int LOTTERY_DELAYS = 4;

  /** The odds against the first turn, as a multiple of the seats. */
  private static final double LOTTERY_ODDS = 4;

  /** How long a node gives the evidence for a called quorum to take it over the threshold. */
  private static final long GRACE_MILLIS = 2_000;

  /** In a slow mesh it waits as long as this many pages take to arrive. */
  private static final int GRACE_DELAYS = 3;

  /** Blocks that end this close together end together. */
  private static final long TOLERANCE_MILLIS = 3_000;

  /** How long after its support a block's end is agreed. The evidence is still held then. */
  static final long CLOSING_MILLIS = 20_000;

  /** How long an agreement takes at most. */
  static final long ROUND_MILLIS = 10_000;

  /** How old the weights behind a new quorum may be by the time its call is seconded. */
  static final long LAG_MILLIS = 20_000;

  private final Rules rules;
  private final int ownSeat;
  private final Scales scales;
  private final Tally tally;
  private final Outbox outbox;
  private final Doubts doubts;
  private final RosterChange rosterChange;
  private final RandomGenerator random;

  /** One stance of a case. {@code plausible} is the latest called quorum that reaches the floor. */
  private record Side(Stance stance, Hearing heard, long held, long plausible) {
    /** The latest quorum that an honest node may be acting on. */
    long known() {
      return Math.max(held, plausible);
    }
  }

  Agreement(
      Rules rules,
      int ownSeat,
      Scales scales,
      Tally tally,
      Outbox outbox,
      Doubts doubts,
      RosterChange rosterChange,
      RandomGenerator random) {
    this.rules = rules;
    this.ownSeat = ownSeat;
    this.scales = scales;
    this.tally = tally;
    this.outbox = outbox;
    this.doubts = doubts;
    this.rosterChange = rosterChange;
    this.random = random;
  }

  /** Takes the quorums that are carried, says what is to be said, and returns when to go on. */
  long review(Case open, Dossier dossier, long nowMillis) {
    Side attack = hear(open, dossier, ATTACK, nowMillis);
    Side clear = hear(open, dossier, CLEAR, nowMillis);
    long noticeMillis =
        scales.seats().has(ownSeat)
            ? Math.min(
                Math.min(
                    call(open, attack, clear, nowMillis), call(open, clear, attack, nowMillis)),
                Math.min(
                    second(open, dossier, attack, clear, nowMillis),
                    second(open, dossier, clear, attack, nowMillis)))
            : NOT_DUE;
    long patienceMillis =
        Math.min(
            patienceMillis(open, dossier, attack, clear, nowMillis),
            patienceMillis(open, dossier, clear, attack, nowMillis));
    return Math.min(noticeMillis, doubt(open, patienceMillis, nowMillis));
  }

  /**
   * The weights to judge others' word by. A first quorum is called at once, but one that follows
   * another may have been counted long before it came to matter.
   */
  Scale scaleFor(Case open, long nowMillis) {
    long heldMillis = Math.min(open.quorumMillis(ATTACK), open.quorumMillis(CLEAR));
    return scales.highestSince((open.hasQuorum() ? heldMillis : nowMillis) - LAG_MILLIS);
  }

  /**
   * Whether a call of an uncontested block only says what this node holds and has heard called, so
   * that it can be dropped. Should the earlier caller fork, this node will call for itself. A time
   * that is only a little later is news: a clear quorum may yet turn up between the two.
   */
  boolean isEcho(Case open, Dossier dossier, long quorumMillis, long nowMillis) {
    Dossier.Range calls = dossier.notices(ATTACK);
    return !calls.isEmpty()
        && scales.seats().has(dossier.seat(calls.from()))
        && !scales.hasForked(dossier.seat(calls.from()))
        && dossier.millis(calls.from(), nowMillis) >= quorumMillis
        && open.quorumMillis(ATTACK) >= quorumMillis
        && open.quorumMillis(CLEAR) == NEVER;
  }

  /**
   * Whether a second of an uncontested block can be dropped, because this node holds that quorum
   * and has answered already. One node left behind makes every seat send one, so they must cost
   * little.
   */
  boolean isAnswered(Case open, int seat, long quorumMillis) {
    return seat != ownSeat
        && Math.min(open.answeredMillis, open.quorumMillis(ATTACK)) >= quorumMillis
        && open.quorumMillis(CLEAR) == NEVER;
  }

  private Side hear(Case open, Dossier dossier, Stance stance, long nowMillis) {
    Hearing heard = Hearing.of(dossier, stance, scales, ownSeat, nowMillis);
    open.raise(stance, heard.carried());
    long held = open.quorumMillis(stance);
    long reached = held;
    long told = Math.max(heard.called(), open.claimedMillis(stance));
    if (told > held) {
      Scale scale = scaleFor(open, nowMillis);
      long floor = scales.seats().floor();
      reached = Math.max(held, tally.quorumMillis(dossier, stance, scale, floor, held, nowMillis));
    }
    return new Side(stance, heard, held, Math.min(told, reached));
  }

  private long call(Case open, Side side, Side rival, long nowMillis) {
    var topic = new Topic(open.prefix, side.stance, false);
    long dueMillis = mattersFrom(side.stance, side.held, side.heard.called(), rival, nowMillis);
    if (dueMillis > nowMillis) {
      outbox.withdraw(topic);
      return dueMillis;
    }
    long waitMillis = isContest(open, side, rival) ? 0 : drawLotMillis();
    return outbox.want(topic, side.held, waitMillis, nowMillis);
  }

  private long second(Case open, Dossier dossier, Side side, Side rival, long nowMillis) {
    var topic = new Topic(open.prefix, side.stance, true);
    Hearing heard = side.heard;
    long answer = Math.min(heard.seconded(), side.known());
    long answerMillis = mattersFrom(side.stance, answer, heard.own(), rival, nowMillis);
    if (answerMillis <= nowMillis) {
      long bar = scales.seats().beyondDoubt();
      long sure =
          tally.quorumMillis(dossier, side.stance, scales.current(), bar, heard.own(), nowMillis);
      answerMillis =
          mattersFrom(side.stance, answer, Math.max(sure, heard.own()), rival, nowMillis);
    }
    long backed = Math.max(heard.vouched(), answerMillis <= nowMillis ? answer : NEVER);
    if (backed > heard.own()) {
      if (side.stance == ATTACK) {
        open.answeredMillis = Math.max(open.answeredMillis, backed);
      }
      return outbox.want(topic, backed, 0, nowMillis);
    }
    // An earlier second of its own is not enough: the others may have had reason to pass it over.
    long askMillis =
        side.plausible > heard.own()
            ? mattersFrom(side.stance, side.plausible, side.held, rival, nowMillis)
            : NOT_DUE;
    // A node that is behind would make every seat answer for what is already on its way to it.
    if (askMillis <= nowMillis && scales.isCurrent(nowMillis)) {
      long waitMillis = isContest(open, side, rival) ? 0 : graceMillis();
      return outbox.want(topic, side.plausible, waitMillis, nowMillis);
    }
    outbox.withdraw(topic);
    return Math.min(answerMillis, askMillis > nowMillis ? askMillis : NOT_DUE);
  }

  /** How long a difference from other nodes may last before a sample is asked, if there is one. */
  private long patienceMillis(Case open, Dossier dossier, Side side, Side rival, long nowMillis) {
    long called = side.heard.called();
    // Whatever this node's weights say: they may be the ones that are off.
    boolean mayTurn =
        !open.leads(side.stance)
            && (long) dossier.bound(side.stance) * Weights.FULL >= scales.seats().floor();
    long missed = Math.max(side.plausible, mayTurn ? called : NEVER);
    if (rosterChange.isUnderWay(nowMillis) && !open.leads(side.stance)) {
      missed = Math.max(missed, open.claimedMillis(side.stance));
    }
    if (mattersFrom(side.stance, missed, side.held, rival, nowMillis) <= nowMillis) {
      return graceMillis() / 2;
    }
    if (mattersFrom(side.stance, side.held, called, rival, nowMillis) <= nowMillis) {
      return (isContest(open, side, rival) ? 0 : lotteryMillis()) + graceMillis() / 2;
    }
    return NOT_DUE;
  }

  /** Asks ever more rarely, since a liar's call is never borne out. Returns when to ask again. */
  private long doubt(Case open, long patienceMillis, long nowMillis) {
    if (patienceMillis == NOT_DUE) {
      doubts.drop(open.prefix);
      open.doubtedMillis = NOT_DUE;
      return NOT_DUE;
    }
    open.doubtedMillis = Math.min(open.doubtedMillis, nowMillis + patienceMillis);
    if (nowMillis < open.doubtedMillis) {
      return open.doubtedMillis;
    }
    doubts.raise(open.prefix);
    return nowMillis + Math.max(graceMillis() / 2, nowMillis - open.doubtedMillis);
  }

  /**
   * Whether the prefix is past its first block and its first lift. Nobody waits to speak then, or
   * one disagreement would run into the next.
   */
  private static boolean isContest(Case open, Side side, Side rival) {
    boolean isFirstLift = side.stance == CLEAR && open.isBlocked() && !open.contested;
    return rival.known() != NEVER && !isFirstLift;
  }

  private long lotteryMillis() {
    return Math.max(LOTTERY_MILLIS, LOTTERY_DELAYS * scales.delayMillis());
  }

  private long graceMillis() {
    return Math.max(GRACE_MILLIS, GRACE_DELAYS * scales.delayMillis());
  }

  /** From when a node that holds the later quorum would part from one that holds the earlier. */
  private long mattersFrom(Stance stance, long later, long earlier, Side rival, long nowMillis) {
    boolean isOver =
        later < nowMillis - rules.memoryMillis() + ROUND_MILLIS
            || later <= nowMillis - rules.lifeMillis() - rules.holdMillis();
    if (later <= earlier || isOver || !stance.wins(later, rival.held)) {
      return NOT_DUE;
    }
    if (!stance.wins(earlier, rival.known())) {
      return stance == ATTACK || rival.known() != NEVER ? nowMillis : NOT_DUE;
    }
    if (stance == CLEAR || later <= earlier + TOLERANCE_MILLIS) {
      return NOT_DUE;
    }
    return rules.lifeMillis()
        + Math.min(later + CLOSING_MILLIS, earlier + rules.holdMillis() - ROUND_MILLIS);
  }

  /**
   * Few nodes draw an early turn and most a late one, so the first call silences nearly all others,
   * whether one node holds the quorum or every node does.
   */
  private long drawLotMillis() {
    double odds = LOTTERY_ODDS * scales.seats().count();
    double turn = StrictMath.log(1 + random.nextDouble() * (odds - 1)) / StrictMath.log(odds);
    return 1 + (long) (turn * lotteryMillis());
  }
}
