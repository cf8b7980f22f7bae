package repmesh.lab.rig;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** What the rig's threads have done, how far behind they are, and whether any has failed. */
final class RigHealth {
  private static final int MOST_PROBLEMS = 5;

  final LongAdder pages = new LongAdder();
  final LongAdder items = new LongAdder();
  final LongAdder newsBytes = new LongAdder();
  final LongAdder headerBytes = new LongAdder();
  final LongAdder refused = new LongAdder();

  final MessageCounts toNode = new MessageCounts();
  final MessageCounts fromNode = new MessageCounts();

  // All in milliseconds.
  final Recorder scribesLate = new Recorder(3);
  final Recorder wireLate = new Recorder(3);
  final Recorder viewLate = new Recorder(3);
  final Recorder relayWait = new Recorder(3);

  /** The most seats to which the node has had a link at one time, since the rig began. */
  final AtomicInteger mostLinks = new AtomicInteger();

  private final List<String> problems = new ArrayList<>();

  synchronized void problem(String problem) {
    if (problems.size() < MOST_PROBLEMS && !problems.contains(problem)) {
      problems.add(problem);
    }
  }

  synchronized List<String> problems() {
    return List.copyOf(problems);
  }

  /** A thread of the rig that fails spoils the run, and must not go unnoticed. */
  void guard(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException | Error e) {
      StackTraceElement[] stack = e.getStackTrace();
      problem("the rig failed: " + e + (stack.length > 0 ? " at " + stack[0] : ""));
    }
  }

  /** All since the last call. */
  Rig.Work take() {
    return new Rig.Work(
        pages.sumThenReset(),
        items.sumThenReset(),
        newsBytes.sumThenReset(),
        headerBytes.sumThenReset(),
        refused.sumThenReset(),
        mostLinks.get(),
        take(scribesLate),
        take(wireLate),
        take(viewLate),
        take(relayWait),
        toNode.take(),
        fromNode.take());
  }

  private static Rig.Wait take(Recorder recorder) {
    Histogram all = recorder.getIntervalHistogram();
    return new Rig.Wait(all.getTotalCount(), all.getValueAtPercentile(99), all.getMaxValue());
  }
}
