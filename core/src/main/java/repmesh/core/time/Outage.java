package repmesh.core.time;

import static repmesh.core.time.FirstTime.ROUGH_MILLIS;

import java.util.function.ToLongFunction;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;

/**
 * Time that the mesh has skipped at a start of all, and that the clocks of W seats have yet to bear
 * out. The time cannot go back, so earlier blocks last longer by what the clocks deny.
 */
public record Outage(long endMillis, long lengthMillis, long deniedMillis) {
  public static final Outage NONE = new Outage(Timing.NEVER, 0, 0);

  /** Adds the time since the disks' last, unless clocks that agree could differ by as much. */
  Outage plus(long savedMillis, long nowMillis) {
    return savedMillis == Timing.NEVER || nowMillis - savedMillis <= ROUGH_MILLIS
        ? this
        : new Outage(nowMillis, nowMillis - Math.max(0, savedMillis - lengthMillis), deniedMillis);
  }

  /** Silent seats neither bear it out nor deny it, and liars alone can do neither. */
  Outage inViewOf(TimeReadings answers, long offset, int wide, LiarBound liars) {
    Outage open = orThatOf(answers.where(it -> !it.echo().outage().equals(NONE)), liars);
    if (open.equals(NONE)) {
      return NONE;
    }
    TimeReadings agreeing = answers.where(it -> !denies(it, offset));
    if (agreeing.count() >= wide && liars.isExceededBy(agreeing)) {
      return NONE;
    }
    if (!liars.isExceededBy(answers.where(it -> denies(it, offset)))) {
      return open;
    }
    ToLongFunction<TimeReading> clock = it -> it.wallOffset(offset);
    long byClocks =
        Math.max(
            liars.lowest(answers, clock),
            answers.reachedBy(Math.min(wide, answers.count()), clock));
    // In whole minutes, since each change has all blocks reviewed.
    long denied = Math.ceilDiv(offset - byClocks, ROUGH_MILLIS) * ROUGH_MILLIS;
    return open.or(new Outage(Timing.NEVER, 0, Math.min(denied, open.lengthMillis)));
  }

  /** Whether it takes a count of all seats. */
  boolean isDisputedIn(TimeReadings sample, long offset) {
    return deniedMillis > 0
        || (!equals(NONE) && sample.where(it -> denies(it, offset)).count() > 0);
  }

  Doubt doubt() {
    return deniedMillis == 0 ? Doubt.NONE : new Doubt(endMillis, deniedMillis, 0);
  }

  private static boolean denies(TimeReading reading, long offset) {
    return reading.wallOffset(offset) < offset - ROUGH_MILLIS;
  }

  private Outage orThatOf(TimeReadings others, LiarBound liars) {
    return !liars.isExceededBy(others)
        ? this
        : or(
            new Outage(
                liars.highest(others, it -> it.echo().outage().endMillis),
                liars.highest(others, it -> it.echo().outage().lengthMillis),
                liars.highest(others, it -> it.echo().outage().deniedMillis)));
  }

  private Outage or(Outage other) {
    return new Outage(
        Math.max(endMillis, other.endMillis),
        Math.max(lengthMillis, other.lengthMillis),
        Math.max(deniedMillis, other.deniedMillis));
  }

  static Outage read(ByteReader in) {
    return new Outage(in.number(), in.number(), in.number());
  }

  void write(ByteWriter out) {
    out.number(endMillis);
    out.number(lengthMillis);
    out.number(deniedMillis);
  }
}
