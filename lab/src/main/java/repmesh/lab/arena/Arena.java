package repmesh.lab.arena;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import me.tongfei.progressbar.ProgressBar;
import repmesh.lab.reference.Promises;

/**
 * The size of the mesh and the seeds that a study runs with.
 *
 * @param seeds each trial is run with the seeds from 1 to this
 * @param threads how many trials may run at once
 */
public record Arena(int nodes, int seeds, int threads) {
  /** With fewer, a tenth of the seats is too few to collude. */
  public static final int LEAST_NODES = 20;

  public static final int MOST_NODES = 3_000;

  private static final long BYTES_PER_TRIAL = 400L << 20;

  /** As many threads as there are cores and memory for. */
  public static int threadsAvailable() {
    Runtime runtime = Runtime.getRuntime();
    return Math.clamp(runtime.maxMemory() / BYTES_PER_TRIAL, 1, runtime.availableProcessors());
  }

  /** A tenth of the seats. */
  int colluders() {
    return nodes / 10;
  }

  /** The most seats under a fifth. */
  int mostLiars() {
    return Promises.mostLiars(nodes);
  }

  /** The fewest seats that make up a percentage. */
  int percent(int percent) {
    return Math.ceilDiv(percent * nodes, 100);
  }

  /** Runs each case with every seed. The results are by case, then by seed. */
  <C, R> List<List<R>> trials(List<C> cases, BiFunction<C, Long, R> trial) {
    record Trial<T>(T of, long seed) {}
    List<Trial<C>> all =
        cases.stream()
            .flatMap(of -> LongStream.rangeClosed(1, seeds).mapToObj(seed -> new Trial<>(of, seed)))
            .toList();
    List<R> results = each(all, next -> trial.apply(next.of(), next.seed()));
    return IntStream.range(0, cases.size())
        .mapToObj(i -> results.subList(i * seeds, (i + 1) * seeds))
        .toList();
  }

  <C, R> List<R> each(List<C> cases, Function<C, R> trial) {
    try (var progress = new ProgressBar("trials", cases.size())) {
      Function<C, R> counted =
          next -> {
            R result = trial.apply(next);
            progress.step();
            return result;
          };
      return cases.stream().gather(Gatherers.mapConcurrent(threads, counted)).toList();
    }
  }
}
