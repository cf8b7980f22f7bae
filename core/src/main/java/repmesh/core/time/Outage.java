package repmesh.core.time;

import static repmesh.core.time.FirstTime.ROUGH_MILLIS;

import java.util.function.ToLongFunction;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;

/**
 * Time that the mesh has skipped at a start of all, and that the clocks of W seats have yet to bear
 * out. The time cannot go back, so earlier blocks last longer by what the clocks deny.
 *
 * @param firstEndMillis the end of the first, if this sums up several starts
 * @param laterMillis how much of the length was skipped after that
 */
public record Outage(
    long endMillis, long lengthMillis, long deniedMillis, long firstEndMillis, long laterMillis) {
  public static final Outage NONE = new Outage(Timing.NEVER, 0, 0, Timing.NEVER, 0);

  /** Adds the time since the disks' last, unless clocks that agree could differ by as much. */
  Outage plus(long savedMillis, long nowMillis) {
    if (savedMillis == Timing.NEVER || nowMillis - savedMillis <= ROUGH_MILLIS) {
      return this;
    }
    long sumMillis = nowMillis - Math.max(0, savedMillis - lengthMillis);
    return equals(NONE)
        ? new Outage(nowMillis, sumMillis, 0, nowMillis, 0)
        : new Outage(
            nowMillis,
            sumMillis,
            deniedMillis,
            firstEndMillis,
            nowMillis - Math.max(0, savedMillis - laterMillis));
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
    return open.or(
        new Outage(Timing.NEVER, 0, Math.min(denied, open.lengthMillis), open.firstEndMillis, 0));
  }

  /** Whether it takes a count of all seats. */
  boolean isDisputedIn(TimeReadings sample, long offset) {
    return deniedMillis > 0
        || (!equals(NONE) && sample.where(it -> denies(it, offset)).count() > 0);
  }

  Doubt doubt() {
    return deniedMillis == 0
        ? Doubt.NONE
        : new Doubt(
            endMillis, Math.min(deniedMillis, laterMillis), 0, firstEndMillis, deniedMillis);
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
                liars.highest(others, it -> it.echo().outage().deniedMillis),
                liars.highest(others, it -> it.echo().outage().firstEndMillis),
                liars.highest(others, it -> it.echo().outage().laterMillis)));
  }

  private Outage or(Outage other) {
    if (equals(NONE)) {
      return other;
    }
    if (other.firstEndMillis < firstEndMillis && !other.equals(NONE)) {
      return other.or(this);
    }
    // A node that has missed the first start takes a later one for it.
    boolean missedTheFirst = other.firstEndMillis - firstEndMillis > ROUGH_MILLIS;
    return new Outage(
        Math.max(endMillis, other.endMillis),
        Math.max(lengthMillis, other.lengthMillis),
        Math.max(deniedMillis, other.deniedMillis),
        missedTheFirst ? firstEndMillis : Math.max(firstEndMillis, other.firstEndMillis),
        Math.max(laterMillis, missedTheFirst ? other.lengthMillis : other.laterMillis));
  }

  /** It comes last. The last two numbers are left out if there was only one start. */
  static Outage read(ByteReader in) {
    long endMillis = in.number();
    long lengthMillis = in.number();
    long deniedMillis = in.number();
    return in.remaining() > 0
        ? new Outage(endMillis, lengthMillis, deniedMillis, in.number(), in.number())
        : new Outage(endMillis, lengthMillis, deniedMillis, endMillis, 0);
  }

  void write(ByteWriter out) {
    out.number(endMillis);
    out.number(lengthMillis);
    out.number(deniedMillis);
    if (firstEndMillis != endMillis || laterMillis > 0) {
      out.number(firstEndMillis);
      out.number(laterMillis);
    }
  }
}
