package repmesh.lab.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/** The events that are planned but not yet played, in slices of time. */
final class PlannedEvents {
  static final int SLICE_MILLIS = 100;

  private static final Category[] CATEGORIES = Category.values();
  private static final Kind[] KINDS = Kind.values();

  /** A prefix and its truth. */
  record Subject(Prefix prefix, Category category, Label label) {}

  /** Millions of events wait for many seconds. As objects they would make for long collections. */
  private static final class Slice {
    final List<Subject> subjects = new ArrayList<>();
    final ByteWriter rest = new ByteWriter();
  }

  private final IntPredicate chosen;
  private final ScatteredPrefixes addresses;
  private final List<Slice> slices = new ArrayList<>();

  /** Counts every sensor's verdicts, chosen or not, so that all players fill up alike. */
  private final int[] verdicts;

  private int nextNumber = ScatteredPrefixes.PLANNED;
  private int takenSlices;

  PlannedEvents(Workload workload, IntPredicate chosen) {
    this.chosen = chosen;
    addresses = new ScatteredPrefixes(workload.seed());
    verdicts = new int[Math.toIntExact(workload.lengthMillis() / SLICE_MILLIS)];
    while (slices.size() < verdicts.length) {
      slices.add(new Slice());
    }
  }

  int sliceCount() {
    return verdicts.length;
  }

  Subject subject(int number, Label label) {
    return new Subject(addresses.of(number), CATEGORIES[number % CATEGORIES.length], label);
  }

  /** A prefix that the trace has not named yet. */
  Subject newSubject(Label label) {
    return subject(nextNumber++, label);
  }

  /** What would fall after the end of the trace is left out. */
  void add(long atMillis, int sensor, Kind kind, Subject subject, int confidence) {
    int slice = (int) (atMillis / SLICE_MILLIS);
    if (slice >= verdicts.length) {
      return;
    }
    verdicts[slice] += kind.isVerdict() ? 1 : 0;
    if (chosen.test(sensor)) {
      if (slice < takenSlices) {
        throw new IllegalStateException("that slice has been played");
      }
      slices.get(slice).subjects.add(subject);
      ByteWriter rest = slices.get(slice).rest;
      rest.number(atMillis);
      rest.number(sensor);
      rest.number(kind.ordinal());
      rest.number(confidence);
    }
  }

  int verdictsIn(int slice) {
    return verdicts[slice];
  }

  /** Hands a slice over, after which nothing can be added to it. */
  List<Event> take(int slice) {
    Slice taken = slices.set(slice, new Slice());
    takenSlices = slice + 1;
    var rest = new ByteReader(taken.rest.toBytes());
    var events = new ArrayList<Event>(taken.subjects.size());
    for (Subject subject : taken.subjects) {
      long atMillis = rest.number();
      int sensor = rest.integer();
      Kind kind = KINDS[rest.integer()];
      int confidence = rest.integer();
      Entry entry =
          kind.isVerdict()
              ? new Entry(kind, subject.prefix(), subject.category(), confidence)
              : Entry.confirmation(subject.prefix(), kind == Kind.CONFIRM_ATTACK);
      events.add(new Event(atMillis, sensor, entry, subject.label()));
    }
    return events;
  }
}
