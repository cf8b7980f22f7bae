package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/** The highest that a number has been since any given time. It may err on the high side. */
final class SlidingMaximum {
  static final int MOST_STEPS = 16;

  private record Step(int value, long untilMillis) {}

  /** Oldest first. The values fall. */
  private final List<Step> steps = new ArrayList<>();

  /** The number was so high until that time. */
  void add(int value, long untilMillis) {
    if (lastAtLeastMillis(value) >= untilMillis) {
      return;
    }
    steps.removeIf(step -> step.value <= value && step.untilMillis <= untilMillis);
    steps.add(new Step(value, untilMillis));
    steps.sort(Comparator.comparingLong(Step::untilMillis));
    if (steps.size() > MOST_STEPS) {
      int least = 1;
      for (int i = 2; i < steps.size(); i++) {
        least = errorWithout(i) < errorWithout(least) ? i : least;
      }
      add(steps.get(least - 1).value, steps.get(least).untilMillis);
    }
  }

  /** What is known of any later time was one too low. */
  void raiseAfter(long millis) {
    for (Step step : List.copyOf(steps)) {
      if (step.untilMillis > millis) {
        add(step.value + 1, step.untilMillis);
      }
    }
  }

  /** 0 if nothing is known of that time. */
  int since(long millis) {
    for (Step step : steps) {
      if (step.untilMillis > millis) {
        return step.value;
      }
    }
    return 0;
  }

  void forgetBefore(long millis) {
    steps.removeIf(step -> step.untilMillis < millis);
  }

  /** Adds what more peers remember than can be liars. */
  void adopt(List<SlidingMaximum> peers, int liarsAtMost) {
    if (peers.size() <= liarsAtMost) {
      return;
    }
    var values = new IntAVLTreeSet();
    peers.forEach(peer -> peer.steps.forEach(step -> values.add(step.value)));
    for (int value : values) {
      long[] times = peers.stream().mapToLong(it -> it.lastAtLeastMillis(value)).sorted().toArray();
      add(value, times[times.length - 1 - liarsAtMost]);
    }
  }

  void write(ByteWriter out) {
    out.list(
        steps,
        (step, to) -> {
          to.number(step.value);
          to.number(step.untilMillis);
        });
  }

  static SlidingMaximum read(ByteReader in, int mostValue) {
    var maximum = new SlidingMaximum();
    for (int left = in.upTo(MOST_STEPS); left > 0; left--) {
      maximum.add(Math.min(mostValue, in.integer()), in.number());
    }
    return maximum;
  }

  private long lastAtLeastMillis(int value) {
    long millis = 0;
    for (Step step : steps) {
      millis = step.value >= value ? step.untilMillis : millis;
    }
    return millis;
  }

  /** What it costs to let the step before this one last in its place. */
  private double errorWithout(int index) {
    Step before = steps.get(index - 1);
    Step step = steps.get(index);
    return (double) (before.value - step.value) * (step.untilMillis - before.untilMillis);
  }
}
