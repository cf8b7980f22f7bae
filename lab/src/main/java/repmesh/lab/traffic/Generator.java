package repmesh.lab.traffic;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The trace of a workload, made as it is played, so it holds only the next half minute of planned
 * events. The same workload gives the same trace on every machine.
 */
public final class Generator implements Trace {

  /** The share of the rate that is everyday traffic even when the stories alone exceed it. */
  private static final double LEAST_BACKGROUND = 0.1;

  private final Workload workload;
  private final Population population;
  private final List<Fault> faults;

  public Generator(Workload workload) {
    this.workload = workload;
    population = new Population(workload);
    faults = FaultPlan.of(workload, population);
  }

  @Override
  public List<Sensor> sensors() {
    return Collections.unmodifiableList(population.sensors());
  }

  /** A seat's share of the everyday verdicts. */
  public double share(int seat) {
    return population.share(seat);
  }

  @Override
  public List<Fault> faults() {
    return faults;
  }

  @Override
  public long lengthMillis() {
    return workload.lengthMillis();
  }

  @Override
  public Iterator<Event> events(IntPredicate chosen) {
    return new Playing(chosen);
  }

  private final class Playing implements Iterator<Event> {
    private final int[] seats;
    private final PlannedEvents planned;
    private final StorySchedule schedule;
    private final Background background;
    private Iterator<Event> current = Collections.emptyIterator();
    private int slice;

    Playing(IntPredicate chosen) {
      seats = IntStream.range(0, population.seats()).filter(chosen).toArray();
      planned = new PlannedEvents(workload, chosen);
      var random = new SplittableRandom(workload.seed()).split();
      schedule =
          new StorySchedule(
              workload, new PrefixStories(population, faults(), planned, random), random);
      background = new Background(workload, population, planned);
    }

    @Override
    public boolean hasNext() {
      while (!current.hasNext() && slice < planned.sliceCount()) {
        current = nextSlice().iterator();
      }
      return current.hasNext();
    }

    @Override
    public Event next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return current.next();
    }

    /** The stories come first, and everyday traffic makes up the rate. */
    private List<Event> nextSlice() {
      long untilMillis = (slice + 1L) * PlannedEvents.SLICE_MILLIS;
      schedule.planUntil(untilMillis);
      double wanted =
          workload.rateAt(untilMillis) * population.seats() * PlannedEvents.SLICE_MILLIS / 1000;
      double left = Math.max(LEAST_BACKGROUND * wanted, wanted - planned.verdictsIn(slice));
      for (int seat : seats) {
        background.fill(slice, seat, left);
      }
      return TimeOrder.sort(
          planned.take(slice++),
          untilMillis - PlannedEvents.SLICE_MILLIS,
          PlannedEvents.SLICE_MILLIS);
    }
  }
}
