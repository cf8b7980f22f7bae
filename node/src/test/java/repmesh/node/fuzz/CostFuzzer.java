package repmesh.node.fuzz;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import repmesh.node.fuzz.Recipe.Trait;

/**
 * Looks for the well-formed, properly signed frames that cost the most for what their sender pays.
 * It climbs from random recipes, once for each kind of message.
 */
public final class CostFuzzer {
  /**
   * A climb starts afresh after so many changes in a row that were no dearer, and after a finding,
   * which would hide the others.
   */
  private static final int PATIENCE = 25;

  private final Function<String, Bill> trial = CountingLoader.trial();
  private final SplittableRandom random;
  private final Map<String, Scored> dearest = new TreeMap<>();
  private final Map<String, Climb> climbs = new TreeMap<>();
  private final Map<String, Bill> findings = new TreeMap<>();
  private int trials;

  private record Scored(Recipe recipe, Bill bill) {}

  private record Climb(Scored top, int failures) {}

  private CostFuzzer(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Takes seconds, a seed and perhaps kinds of message; or else recipes to try. */
  public static void main(String[] args) {
    if (args[0].contains("=")) {
      Function<String, Bill> trial = CountingLoader.trial();
      Stream.of(args).forEach(recipe -> System.out.println(trial.apply(recipe) + "  " + recipe));
      return;
    }
    var fuzzer = new CostFuzzer(Long.parseLong(args[1]));
    List<String> kinds = args.length > 2 ? List.of(args).subList(2, args.length) : Recipe.MESSAGES;
    long endNanos = System.nanoTime() + Long.parseLong(args[0]) * 1_000_000_000;
    kinds.forEach(fuzzer::climb);
    while (System.nanoTime() < endNanos) {
      fuzzer.climb(fuzzer.promising(kinds));
    }
    System.exit(fuzzer.report() ? 0 : 1);
  }

  /** Of three kinds drawn at random, the one that has been dearest so far. */
  private String promising(List<String> kinds) {
    return random
        .ints(3, 0, kinds.size())
        .mapToObj(kinds::get)
        .max(
            Comparator.comparingDouble(
                kind -> Objects.requireNonNull(dearest.get(kind)).bill().score()))
        .orElseThrow();
  }

  private void climb(String kind) {
    Climb climb = climbs.get(kind);
    if (climb == null || climb.failures() >= PATIENCE || climb.top().bill().score() > 1) {
      climbs.put(kind, new Climb(score(Recipe.parse("message=" + kind).changed(20, random)), 0));
      return;
    }
    Scored next = score(climb.top().recipe().changed(random.nextInt(1, 5), random));
    double gain = next.bill().score() - climb.top().bill().score();
    // It wanders on level ground, since most traits matter only together with others.
    climbs.put(
        kind,
        new Climb(gain > -0.005 ? next : climb.top(), gain > 0.005 ? 0 : climb.failures() + 1));
  }

  private Scored score(Recipe recipe) {
    trials++;
    Scored scored;
    try {
      scored = new Scored(recipe, trial.apply(recipe.toString()));
    } catch (RuntimeException e) {
      throw new IllegalStateException(recipe.toString(), e);
    }
    if (scored.bill().score() > 1) {
      Scored simplest = simplified(scored);
      findings.put(simplest.recipe().toString(), simplest.bill());
    }
    dearest.merge(
        recipe.get(Trait.MESSAGE), scored, (a, b) -> a.bill().score() >= b.bill().score() ? a : b);
    return scored;
  }

  /** Drops the traits that a finding does not need. */
  private Scored simplified(Scored finding) {
    Scored simplest = finding;
    for (Trait trait : finding.recipe().choices().keySet()) {
      if (trait != Trait.MESSAGE) {
        Recipe less = simplest.recipe().without(trait);
        Bill bill = trial.apply(less.toString());
        simplest = bill.score() > 1 ? new Scored(less, bill) : simplest;
      }
    }
    return simplest;
  }

  /** Prints the findings and the dearest recipe of each kind. True if nothing was found. */
  private boolean report() {
    List<Scored> all =
        dearest.values().stream()
            .sorted(Comparator.comparingDouble(scored -> -scored.bill().score()))
            .toList();
    findings.forEach((recipe, bill) -> System.out.println("FOUND " + bill + "  " + recipe));
    all.forEach(scored -> System.out.println(scored.bill() + "  " + scored.recipe()));
    System.out.printf(
        "%d recipes, the dearest at %.2f of the limit%n", trials, all.getFirst().bill().score());
    return findings.isEmpty();
  }
}
