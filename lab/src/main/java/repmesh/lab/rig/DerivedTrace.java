package repmesh.lab.rig;

import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import repmesh.core.log.entry.Kind;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Fault;
import repmesh.lab.traffic.Label;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;

/** A trace with other events or other faults than the one it is made from. */
public final class DerivedTrace implements Trace {
  private final Trace base;
  private final List<Fault> faults;
  private final Function<IntPredicate, Iterator<Event>> events;

  private DerivedTrace(
      Trace base, List<Fault> faults, Function<IntPredicate, Iterator<Event>> events) {
    this.base = base;
    this.faults = faults;
    this.events = events;
  }

  public static Trace withFaults(Trace base, List<Fault> faults) {
    return new DerivedTrace(base, faults, base::events);
  }

  /**
   * Every colluder repeats the scout's accusations. So prefixes that honest sensors are likely to
   * see stand half way to the threshold, and are rising. Attacks that are timed to barely cross are
   * left alone, since help would only make them early.
   */
  public static Trace keptWarm(Trace base, int scout) {
    return new DerivedTrace(
        base,
        base.faults(),
        chosen -> {
          int[] liars = base.liars().stream().mapToInt(Sensor::number).filter(chosen).toArray();
          return stream(base.events(chosen.or(sensor -> sensor == scout)))
              .<Event>mapMulti((event, next) -> {
                if (chosen.test(event.sensor())) {
                  next.accept(event);
                }
                if (event.sensor() == scout
                    && event.entry().kind() == Kind.ATTACK
                    && !event.label().equals(Label.SLOW)) {
                  for (int liar : liars) {
                    next.accept(new Event(event.atMillis(), liar, event.entry(), event.label()));
                  }
                }
              })
              .iterator();
        });
  }

  /** {@code tap} sees each event whenever it is played, which may be on several threads. */
  public static Trace tapped(Trace base, Consumer<Event> tap) {
    return new DerivedTrace(
        base, base.faults(), chosen -> stream(base.events(chosen)).peek(tap).iterator());
  }

  /** Leaves out events, given for each sensor by their places among its own. */
  static Trace without(Trace base, IntFunction<BitSet> leftOut) {
    return new DerivedTrace(
        base,
        base.faults(),
        chosen -> {
          int[] places = new int[base.sensors().size()];
          return stream(base.events(chosen))
              .filter(event -> !leftOut.apply(event.sensor()).get(places[event.sensor()]++))
              .iterator();
        });
  }

  @Override
  public List<Sensor> sensors() {
    return base.sensors();
  }

  @Override
  public List<Fault> faults() {
    return faults;
  }

  @Override
  public long lengthMillis() {
    return base.lengthMillis();
  }

  @Override
  public Iterator<Event> events(IntPredicate chosen) {
    return events.apply(chosen);
  }

  private static Stream<Event> stream(Iterator<Event> events) {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(events, Spliterator.ORDERED), false);
  }
}
