package repmesh.core.sync;

import static repmesh.core.sync.ClockReadings.AGREEMENT_MILLIS;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Self;

/**
 * Sets this node's time. Running nodes keep the mesh's time by their uptimes, and pass it on to
 * those that start. The machines' clocks set it only when all start together, and otherwise only
 * slew it, since a fleet's time service can make them all wrong at once.
 *
 * <pre>
 * unknown   most of the sample have been read, and the    in doubt
 *           rest cannot overturn them, or have had time
 * in doubt  most keep the same time, in newer readings    sure
 * sure      the machine's clock jumps ahead               in doubt: it may have been suspended
 * known     most keep another time, in two rounds         it takes theirs
 * known     the nodes stay {@linkplain TimeSplit split}   it takes the other group's
 * </pre>
 *
 * <p>After a short outage a node may catch up on a tentative time while it waits for the rest. It
 * shows that time to no peer and puts it in no stamp, so that it can still be taken back.
 */
final class MeshTime {
  /** A clock or a time that is this near to the others' is left alone, being the more precise. */
  private static final long TRUSTED_ERROR_MILLIS = 250;

  /** More than two clocks differ by rounding, when they are read one after the other. */
  private static final long SLEW_MILLIS = 2;

  /** That makes a thousandth, and no oscillator drifts so fast. */
  private static final long SLEW_PERIOD_MILLIS = 2_000;

  /** For so long a time that was borne out is good for stamps. */
  private static final long BORNE_OUT_MILLIS = 5_000;

  /** Time for all who come back together to answer. Liars can make a node wait that long. */
  private static final long RETURNING_MILLIS = 3_000;

  /** How long a narrow majority waits for the other clocks. It must be fresh within 20 s. */
  private static final long LATECOMERS_MILLIS = 10_000;

  /**
   * After an outage up to this long, less is at stake, and blocks are to be back within 10 s. That
   * never shortens the wait for what may be most of the honest clocks.
   */
  private static final long SHORT_OUTAGE_MILLIS = 600_000;

  private static final long LATECOMERS_AFTER_SHORT_OUTAGE_MILLIS = 2_000;

  /** One jump of the clocks can spoil two rounds. Liars can spoil them all. */
  private static final int MOST_ROUNDS = 4;

  private final Self self;
  private final Runnable askAgain;
  private final TimeSplit split;
  private long sinceMillis = Lag.LONG_AGO;
  private long borneOutMillis = Lag.LONG_AGO;

  /** From when on the time is good for stamps, after it had not been borne out for a while. */
  private long settledMillis;

  /** Since when enough have answered for a first time. */
  private long couldStartMillis = Long.MAX_VALUE;

  /** Whether it goes by a time that the seats which are still silent may overturn. */
  private boolean isTentative;

  /** Whether it has done so, and most have yet to be found to keep the same time. */
  private boolean isUnconfirmed;

  private int stepsBack;
  private long slewedMillis;
  private long clockAtStart;
  private boolean warnedOfClock;
  private boolean warnedOfDispute;

  /** A jump of the time that the readings called for, and that newer ones have yet to bear out. */
  private @Nullable Long step;

  /** How many rounds in a row have each called for another jump. */
  private int rounds;

  MeshTime(Self self, Runnable askAgain) {
    this.self = self;
    this.askAgain = askAgain;
    this.split = new TimeSplit(self);
    this.clockAtStart = self.wallTimeAtStart();
  }

  /** What was asked before this uptime no longer tells the time. */
  long sinceMillis() {
    return sinceMillis;
  }

  boolean awaitsReadings() {
    return !self.isSureOfTheTime() || step != null;
  }

  /**
   * While most seats are out of reach they may be frozen, and this node will then have to go back
   * to their time. A stamp that it made meanwhile would be ahead.
   */
  boolean isGoodForStamps() {
    long now = self.uptimeMillis();
    return !awaitsReadings() && !isUnconfirmed && now >= settledMillis && !hasLapsed(now);
  }

  /** Whether peers may take the time from this node. */
  boolean keepsTheTime() {
    return self.knowsTheTime() && !isTentative;
  }

  boolean isUnconfirmed() {
    return isUnconfirmed;
  }

  /** How often the time has gone back by more than a slew, since it was known. */
  int stepsBack() {
    return stepsBack;
  }

  /** An uptime stands still while its machine is suspended. Only the clock shows that. */
  void watchTheClock() {
    long before = self.uptimeMillis();
    long clock = self.wallTimeAtStart();
    // A pause between reading the one and the other would look like a jump.
    if (self.uptimeMillis() - before > TRUSTED_ERROR_MILLIS) {
      return;
    }
    if (clock - clockAtStart > AGREEMENT_MILLIS && self.knowsTheTime()) {
      self.countSuspension();
      doubt();
      clock = self.wallTimeAtStart();
    }
    clockAtStart = clock;
  }

  /** Goes by the first of these samples that has been read well enough. */
  void read(List<ClockReadings> samples) {
    if (!keepsTheTime()) {
      readTheFirstTime(samples);
      return;
    }
    samples.stream()
        .flatMapToLong(sample -> timeByClocks(sample).stream())
        .findFirst()
        .ifPresent(this::slewTowards);
    samples.stream()
        .flatMapToLong(
            sample -> sample.nearestKeptTo(self.timeAtStart(), !self.isSureOfTheTime()).stream())
        .findFirst()
        .stream()
        .filter(kept -> !split.hasJustJoined() || isNear(kept))
        .forEach(kept -> {
          follow(kept);
          if (!awaitsReadings()) {
            noteBorneOut(samples);
          }
        });
    if (step == null) {
      split.timeToJoin(samples.getFirst()).ifPresent(this::moveTo);
    }
    warnOfClock();
  }

  private void readTheFirstTime(List<ClockReadings> samples) {
    long now = self.uptimeMillis();
    for (ClockReadings sample : samples) {
      OptionalLong time = firstTime(sample);
      if (time.isPresent()) {
        couldStartMillis = Math.min(couldStartMillis, now);
        startIfDue(sample, time.getAsLong(), now - couldStartMillis);
        return;
      }
    }
    if (step == null) {
      couldStartMillis = Long.MAX_VALUE;
    }
  }

  private void startIfDue(ClockReadings sample, long time, long waitedMillis) {
    boolean isFinal = waitedMillis >= LATECOMERS_MILLIS || !needsMore(sample, time);
    if (isTentative) {
      if (isFinal) {
        endTheWait(time);
      }
    } else if (isFinal || waitedMillis >= waitMillis(sample, time)) {
      start(time);
      if (!isFinal
          && self.knowsTheTime()
          && sample.mayBeAhead(time, self.wallTimeAtStart(), ownStampAtStart())) {
        isTentative = true;
        isUnconfirmed = true;
        self.setDoubtsTheTime(false);
      }
    }
  }

  /** A time that is later, or only a little earlier, is left to those who keep it. */
  private void endTheWait(long timeAtStart) {
    if (timeAtStart >= self.timeAtStart() - ClockReadings.ROUGH_MILLIS) {
      step = null;
      isTentative = false;
    } else if (isBorneOut(timeAtStart) || rounds > MOST_ROUNDS) {
      isTentative = false;
      stepsBack++;
      startAt(timeAtStart);
    }
  }

  private long waitMillis(ClockReadings sample, long time) {
    long latest = Math.max(time, sample.latestClock(time, self.wallTimeAtStart()));
    return latest - ownStampAtStart() <= SHORT_OUTAGE_MILLIS
            && !sample.mayMostHonestClocksDeny(time, self.wallTimeAtStart(), ownStampAtStart())
        ? LATECOMERS_AFTER_SHORT_OUTAGE_MILLIS
        : LATECOMERS_MILLIS;
  }

  /** A mesh that has never run has no block to end or to bring back. */
  private boolean needsMore(ClockReadings sample, long time) {
    return (self.lastStampMillis() > 0 || sample.hasAnySealedAPage())
        && sample.mayBeOverturned(time, self.wallTimeAtStart(), ownStampAtStart());
  }

  private long ownStampAtStart() {
    return self.lastStampMillis() - self.uptimeMillis();
  }

  private OptionalLong firstTime(ClockReadings sample) {
    OptionalLong byClocks = timeByClocks(sample);
    if (byClocks.isEmpty() && !sample.doKeepersSuffice()) {
      return OptionalLong.empty();
    }
    long guess = sample.undisputed(byClocks.orElse(self.wallTimeAtStart()), self.wallTimeAtStart());
    long ownStamp = ownStampAtStart();
    long allowed = sample.nearestAtStart(guess, ownStamp);
    if (!sample.hasSurelyCome(allowed, self.wallTimeAtStart(), ownStamp)) {
      warnOfDispute();
      return OptionalLong.empty();
    }
    return OptionalLong.of(Math.abs(allowed - guess) <= TRUSTED_ERROR_MILLIS ? guess : allowed);
  }

  private OptionalLong timeByClocks(ClockReadings sample) {
    long own = self.wallTimeAtStart();
    return sample.medianClock(own).stream()
        .map(median -> Math.abs(own - median) <= TRUSTED_ERROR_MILLIS ? own : median)
        .findFirst();
  }

  /** Nodes that start together may have read the clocks on either side of a jump. */
  private void start(long timeAtStart) {
    // The newest stamps stand still while they are read again.
    boolean stoodStill =
        step != null
            && timeAtStart <= step
            && step - timeAtStart <= self.uptimeMillis() - sinceMillis;
    if (step != null && rounds >= MOST_ROUNDS) {
      // Both rounds say that the earlier of their times has come.
      startAt(Math.min(step, timeAtStart));
    } else if (stoodStill || isBorneOut(timeAtStart)) {
      startAt(timeAtStart);
    }
  }

  private void startAt(long timeAtStart) {
    step = null;
    self.setTimeAtStart(timeAtStart);
    self.setDoubtsTheTime(true);
    slewedMillis = self.uptimeMillis();
  }

  private void follow(long kept) {
    if (isBorneOut(kept)) {
      moveTo(kept);
    }
  }

  private void moveTo(long kept) {
    long behindMillis = kept - self.timeAtStart();
    if (behindMillis > AGREEMENT_MILLIS) {
      self.makeUpFor(behindMillis);
      clockAtStart = self.wallTimeAtStart();
      doubt();
      return;
    }
    stepsBack += behindMillis < -AGREEMENT_MILLIS ? 1 : 0;
    if (Math.abs(behindMillis) > TRUSTED_ERROR_MILLIS) {
      self.setTimeAtStart(kept);
    }
    self.setDoubtsTheTime(false);
  }

  private void noteBorneOut(List<ClockReadings> samples) {
    long now = self.uptimeMillis();
    if (hasLapsed(now)) {
      settledMillis = now + RETURNING_MILLIS;
    }
    if (now < settledMillis
        && samples.stream().anyMatch(sample -> sample.doMostAgreeWith(self.timeAtStart()))) {
      settledMillis = now;
    }
    borneOutMillis = now;
    isUnconfirmed = false;
  }

  /** The first time is in doubt until it is borne out, so it needs no wait besides. */
  private boolean hasLapsed(long now) {
    return borneOutMillis != Lag.LONG_AGO
        && now - borneOutMillis > self.queueing().stretchForAnswer(BORNE_OUT_MILLIS);
  }

  private void slewTowards(long timeAtStart) {
    long now = self.uptimeMillis();
    long errorMillis = timeAtStart - self.timeAtStart();
    if (Math.abs(errorMillis) <= SLEW_MILLIS) {
      slewedMillis = now;
    } else if (now - slewedMillis >= SLEW_PERIOD_MILLIS) {
      slewedMillis = now;
      self.setTimeAtStart(self.timeAtStart() + Long.signum(errorMillis) * SLEW_MILLIS);
    }
  }

  /**
   * Clocks that were wrong one after the other look like a majority until they are read again. So
   * the time jumps only when two rounds of readings say the same.
   */
  private boolean isBorneOut(long timeAtStart) {
    if (isNear(timeAtStart) || (step != null && Math.abs(timeAtStart - step) <= AGREEMENT_MILLIS)) {
      step = null;
      return true;
    }
    rounds = step == null ? 1 : rounds + 1;
    step = timeAtStart;
    readAgain();
    return false;
  }

  private boolean isNear(long timeAtStart) {
    return Math.abs(timeAtStart - self.timeAtStart()) <= AGREEMENT_MILLIS;
  }

  private void doubt() {
    self.setDoubtsTheTime(true);
    step = null;
    readAgain();
  }

  private void readAgain() {
    sinceMillis = self.uptimeMillis() + 1;
    askAgain.run();
  }

  private void warnOfDispute() {
    if (!warnedOfDispute) {
      self.warn("the seats' clocks are minutes apart; waiting for more seats, or for right clocks");
    }
    warnedOfDispute = true;
  }

  private void warnOfClock() {
    boolean wrong = Math.abs(self.clockErrorMillis()) > 2 * AGREEMENT_MILLIS;
    if (wrong && !warnedOfClock) {
      self.warn(
          "this machine's clock is %d ms from the mesh's; using the mesh's"
              .formatted(self.clockErrorMillis()));
    }
    warnedOfClock = wrong;
  }
}
