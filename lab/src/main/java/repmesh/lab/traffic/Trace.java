package repmesh.lab.traffic;

import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;

/** Sensors, what they report, and what befalls their nodes. It can be played many times. */
public interface Trace {
  /** In order of number, from 0. */
  List<Sensor> sensors();

  List<Fault> faults();

  /** No event is due at or after this. */
  long lengthMillis();

  /**
   * The events of the chosen sensors in order of time. A sensor's events are the same, and in the
   * same order, whichever others are chosen.
   */
  Iterator<Event> events(IntPredicate chosen);

  /** The seats that are not honest. */
  default List<Sensor> liars() {
    return sensors().stream().filter(sensor -> sensor.isSeat() && !sensor.isHonest()).toList();
  }

  default int seatCount() {
    return (int) sensors().stream().filter(Sensor::isSeat).count();
  }
}
