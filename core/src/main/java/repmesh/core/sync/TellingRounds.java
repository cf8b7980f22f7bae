package repmesh.core.sync;

import static repmesh.core.log.News.TELLING_ROUNDS;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import repmesh.core.host.Self;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.News;
import repmesh.core.quorum.Draws;
import repmesh.core.roster.Reporter;

/**
 * Tells up to when the mesh has told all that matters. Held-back verdicts are told only by nodes
 * that tally, so recent logs do not show that. A node whose tally starts goes through two rounds,
 * and each of its pages says how many are left.
 *
 * <pre>
 * left  it tells, for itself and for the silent logs that it holds
 * 2     what its evidence calls for, and their last seconds
 * 1     what those made warm, once enough seats are through the first round
 * 0     whatever comes due, as it does
 * </pre>
 *
 * <p>Enough are more than twice as many as can be liars. They have an honest holder of each log,
 * but for the odds of a sample. And a bare majority has so many without the liars, even while some
 * of it is restarting.
 */
public final class TellingRounds {
  private static final long NOT_YET = Long.MAX_VALUE;

  /** Hears that a seat has answered a contest for the logs that it holds. */
  public interface AnswerListener {
    void answered(int seat, ContestAnswer answer, long millis);
  }

  /** Hears whether the seat had a {@link News#promptAgeMillis} of 0 at that time. */
  public interface PromptnessListener {
    void heard(int seat, boolean isPrompt, long millis);
  }

  private final Self self;
  private BooleanSupplier isPrompt = () -> false;
  private PromptnessListener promptnessListener = (_, _, _) -> {};
  private IntFunction<List<ContestAnswer>> unwrittenAnswers = _ -> List.of();
  private AnswerListener answerListener = (_, _, _) -> {};

  // By seat, the latest mesh time at which it was through the first round, and through both.
  private final Int2LongMap throughFirstMillis = new Int2LongOpenHashMap();
  private final Int2LongMap throughBothMillis = new Int2LongOpenHashMap();

  private int left = TELLING_ROUNDS;

  // In mesh time.
  private long firstBeganMillis = NOT_YET;
  private long beganMillis = NOT_YET;

  public TellingRounds(Self self) {
    this.self = self;
  }

  /** A seat that cannot write gives its answers where it says how many rounds it has left. */
  public void relayAnswers(IntFunction<List<ContestAnswer>> own, AnswerListener listener) {
    unwrittenAnswers = own;
    answerListener = listener;
  }

  /** It says there too whether it is prompt. */
  public void relayPromptness(BooleanSupplier own, PromptnessListener listener) {
    isPrompt = own;
    promptnessListener = listener;
  }

  boolean isPrompt() {
    return isPrompt.getAsBoolean();
  }

  void heardPromptness(int seat, boolean is, long millis) {
    promptnessListener.heard(seat, is, millis);
  }

  List<ContestAnswer> unwrittenAnswers(int most) {
    return unwrittenAnswers.apply(most);
  }

  void heardAnswers(int seat, List<ContestAnswer> answers, long millis) {
    answers.forEach(answer -> answerListener.answered(seat, answer, millis));
  }

  /** How many this node has yet to finish. */
  public int left() {
    return holdsBack() ? left : 0;
  }

  /** The seat had so many left at that time, and its log is here up to then. */
  public void heard(int seat, int roundsLeft, long millis) {
    if (roundsLeft < TELLING_ROUNDS) {
      throughFirstMillis.mergeLong(seat, millis, Math::max);
    }
    if (roundsLeft == 0) {
      throughBothMillis.mergeLong(seat, millis, Math::max);
    }
  }

  /**
   * For a node that has weighed all the news that it has.
   *
   * @param hasToldAll whether it has told all that was due at a given time
   */
  public void advance(LongPredicate hasToldAll) {
    long now = self.nowMillis();
    if (left == 0) {
      return;
    }
    firstBeganMillis = Math.min(firstBeganMillis, now);
    if (beganMillis == NOT_YET) {
      boolean mayBegin =
          left == TELLING_ROUNDS || byEnough(throughFirstMillis, true) >= firstBeganMillis;
      beganMillis = mayBegin ? now : NOT_YET;
    } else if (hasToldAll.test(beganMillis)) {
      left--;
      beganMillis = NOT_YET;
    }
  }

  /** The tally has stopped. */
  void restart() {
    left = TELLING_ROUNDS;
    firstBeganMillis = NOT_YET;
    beganMillis = NOT_YET;
  }

  /**
   * The mesh time up to which enough seats were through both, or no limit if all is always told.
   */
  public long toldMillis() {
    return holdsBack() ? byEnough(throughBothMillis, left == 0) : Long.MAX_VALUE;
  }

  private long byEnough(Int2LongMap throughMillis, boolean isThrough) {
    long ownMillis = isThrough ? self.nowMillis() : 0;
    var times = new LongArrayList();
    for (Reporter seat : self.roster().seats()) {
      times.add(seat.number() == self.number() ? ownMillis : throughMillis.get(seat.number()));
    }
    return Draws.highestBut(2 * self.roster().liarsAtMost(), times, 0);
  }

  private boolean holdsBack() {
    return self.profile().holdsBack(self.roster().seatCount());
  }
}
