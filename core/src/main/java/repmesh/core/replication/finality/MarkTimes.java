package repmesh.core.replication.finality;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;

/** Bounds on when this node marked each page of one log that is not final. */
public final class MarkTimes {
  private static final long RUN_MILLIS = 1_000;

  /**
   * The pages after the run before, up to {@code lastPage}.
   *
   * @param earliestMillis until then this node had given its word on no page with such a number
   * @param latestMillis by then it had those that are on its line now
   */
  public record TimedRun(long lastPage, long earliestMillis, long latestMillis) {
    static TimedRun read(ByteReader in) {
      return new TimedRun(in.number(), in.number(), in.number());
    }

    void write(ByteWriter out) {
      out.number(lastPage);
      out.number(earliestMillis);
      out.number(latestMillis);
    }

    private TimedRun plus(TimedRun next) {
      return new TimedRun(
          next.lastPage,
          Math.min(earliestMillis, next.earliestMillis),
          Math.max(latestMillis, next.latestMillis));
    }
  }

  private final MarkClock clock;
  private final IntSupplier mostRuns;
  private final List<TimedRun> runs = new ArrayList<>();

  /** The clock's steps that the runs allow for. */
  private long forwardMillis;

  private long backMillis;

  MarkTimes(MarkClock clock, IntSupplier mostRuns) {
    this.clock = clock;
    this.mostRuns = mostRuns;
  }

  /** Those pages are marked now, perhaps in place of others. */
  void marked(long first, long last) {
    long now = widen();
    for (int i = runs.size() - 1; i >= 0 && runs.get(i).lastPage >= first; i--) {
      if (i == 0 || runs.get(i - 1).lastPage < last) {
        runs.set(i, runs.get(i).plus(new TimedRun(runs.get(i).lastPage, now, now)));
      }
    }
    append(new TimedRun(last, now, now));
  }

  /**
   * Takes saved runs, which are newer than its own. Pages that they leave out may be of any age.
   */
  void resume(List<TimedRun> saved, boolean replaces, long lastPage) {
    long now = widen();
    if (replaces) {
      runs.clear();
    }
    saved.forEach(this::append);
    append(new TimedRun(lastPage, Timing.NEVER, now));
  }

  TimedRun of(long page) {
    long now = widen();
    return runs.stream()
        .filter(run -> run.lastPage >= page)
        .findFirst()
        .orElse(new TimedRun(page, Timing.NEVER, now));
  }

  void dropThrough(long page) {
    runs.removeIf(run -> run.lastPage <= page);
  }

  List<TimedRun> toSave() {
    widen();
    return List.copyOf(runs);
  }

  private void append(TimedRun run) {
    if (run.lastPage <= (runs.isEmpty() ? 0 : runs.getLast().lastPage)) {
      return;
    }
    runs.add(run);
    int shortest = runs.size() - 2;
    boolean isFull = runs.size() > mostRuns.getAsInt();
    for (int i = shortest - 1; isFull && i >= 0; i--) {
      shortest = joinedMillis(i) < joinedMillis(shortest) ? i : shortest;
    }
    if (isFull || (shortest >= 0 && joinedMillis(shortest) < RUN_MILLIS)) {
      runs.set(shortest, runs.get(shortest).plus(runs.remove(shortest + 1)));
    }
  }

  private long joinedMillis(int first) {
    TimedRun joined = runs.get(first).plus(runs.get(first + 1));
    return joined.latestMillis - joined.earliestMillis;
  }

  /** Allows for the clock's steps, and returns its time. */
  private long widen() {
    long now = clock.nowMillis();
    long forward = clock.forwardMillis() - forwardMillis;
    long back = clock.backMillis() - backMillis;
    if (forward + back > 0) {
      forwardMillis += forward;
      backMillis += back;
      runs.replaceAll(it ->
          new TimedRun(
              it.lastPage,
              Math.max(Timing.NEVER, it.earliestMillis - back),
              it.latestMillis + forward));
    }
    return now;
  }
}
