package repmesh.lab.demo;

import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Wait;
import repmesh.lab.reference.Promises;

/** Tells the story. A claim is printed only once every node concerned has borne it out. */
final class Narrator {
  /** The second promise. */
  static final Duration PROMISED = Duration.ofMillis(Promises.DEADLINE_MILLIS);

  private final PrintStream out;
  private int scenes;
  private int claims;

  Narrator(PrintStream out) {
    this.out = out;
  }

  void scene(String title) {
    out.printf("%n%d. %s%n", ++scenes, title);
  }

  void say(String line) {
    out.println("   " + line);
  }

  void show(String claim) {
    claims++;
    say("ok: " + claim);
  }

  /** Throws unless each node comes to satisfy {@code holds} within the promised time. */
  void await(String claim, List<Api> nodes, Predicate<Api> holds) {
    await(claim, PROMISED, nodes, holds);
  }

  void await(String claim, Duration limit, List<Api> nodes, Predicate<Api> holds) {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    for (Api node : nodes) {
      if (!Wait.until(
          Duration.ofNanos(deadlineNanos - System.nanoTime()), () -> holds.test(node))) {
        throw failure(claim, node);
      }
    }
  }

  void showSoon(String claim, List<Api> nodes, Predicate<Api> holds) {
    await(claim, nodes, holds);
    show(claim);
  }

  void showNow(String claim, List<Api> nodes, Predicate<Api> holds) {
    for (Api node : nodes) {
      if (!holds.test(node)) {
        throw failure(claim, node);
      }
    }
    show(claim);
  }

  int claims() {
    return claims;
  }

  static String percent(double share) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * share);
  }

  static String decimal(double value) {
    return String.format(Locale.ROOT, "%.2f", value);
  }

  private static ClusterException failure(String claim, Api node) {
    return new ClusterException(
        "the demo failed: at %s it is not true that %s".formatted(node.name(), claim));
  }
}
