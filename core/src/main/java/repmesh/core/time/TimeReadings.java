package repmesh.core.time;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * What seats have lately said of the time, this node among them if it is one.
 *
 * @param seats how many there are of those who were to be asked. The silent count against any time
 */
record TimeReadings(List<TimeReading> all, int seats) {
  /** Times that are this close say the same. */
  static final long AGREEMENT_MILLIS = 1_000;

  /** A time that is this near to the others' is left alone, being the more precise. */
  static final long PRECISION_MILLIS = 250;

  int majority() {
    return seats / 2 + 1;
  }

  int count() {
    return all.size();
  }

  boolean areMost() {
    return count() >= majority();
  }

  /** Of those who know the mesh's time. */
  TimeReadings keepers() {
    return where(reading -> reading.echo().certainty().keepsTheTime());
  }

  /** Liars may own an earlier roster, so a time that was taken under one leads nobody. */
  TimeReadings keepersSince(long term) {
    return keepers().where(reading -> reading.echo().term() >= term);
  }

  /** As if each seat had gone by its machine's clock. */
  TimeReadings ofClocks() {
    return new TimeReadings(all.stream().map(TimeReading::ofClock).toList(), seats);
  }

  /** As if those that pass the test had reached that offset. */
  TimeReadings raised(Predicate<TimeReading> test, long offset) {
    return new TimeReadings(
        all.stream().map(it -> test.test(it) ? it.atLeast(offset) : it).toList(), seats);
  }

  TimeReadings where(Predicate<TimeReading> test) {
    return new TimeReadings(all.stream().filter(test).toList(), seats);
  }

  /** Of those that may be within so much of that offset. */
  TimeReadings near(long offset, long millis) {
    return where(reading ->
        reading.offset() <= offset + millis && reading.latestOffset() >= offset - millis);
  }

  /** The highest offset that so many have reached. */
  long reachedBy(int count) {
    return reachedBy(count, TimeReading::offset);
  }

  long reachedBy(int count, ToLongFunction<TimeReading> figure) {
    return all.stream().mapToLong(figure).sorted().toArray()[count() - count];
  }
}
