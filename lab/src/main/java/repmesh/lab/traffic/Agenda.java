package repmesh.lab.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;

/** The events that are planned but not yet played, in slices of time. */
final class Agenda {
  static final int SLICE_MILLIS = 100;

  private static final Category[] CATEGORIES = Category.values();

  /** A prefix and its truth. */
  record Subject(Prefix prefix, Category category, Label label) {}

  private final IntPredicate chosen;
  private final Addresses addresses;
  private final List<List<Event>> slices = new ArrayList<>();

  /** Counts every sensor's verdicts, chosen or not, so that all players fill up alike. */
  private final int[] verdicts;

  private int nextNumber = Addresses.PLANNED;

  Agenda(Workload workload, IntPredicate chosen) {
    this.chosen = chosen;
    addresses = new Addresses(workload.seed());
    verdicts = new int[Math.toIntExact(workload.lengthMillis() / SLICE_MILLIS)];
    while (slices.size() < verdicts.length) {
      slices.add(new ArrayList<>());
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
      Entry entry =
          kind.isVerdict()
              ? new Entry(kind, subject.prefix(), subject.category(), confidence)
              : Entry.confirmation(subject.prefix(), kind == Kind.CONFIRM_ATTACK);
      slices.get(slice).add(new Event(atMillis, sensor, entry, subject.label()));
    }
  }

  int verdictsIn(int slice) {
    return verdicts[slice];
  }

  /** Hands a slice over, after which nothing can be added to it. */
  List<Event> take(int slice) {
    return slices.set(slice, List.of());
  }
}
