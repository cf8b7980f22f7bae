package repmesh.lab.flows;

import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import repmesh.core.decision.state.State;

/**
 * What came of a {@link Spread}.
 *
 * @param attacks the share of the traffic that got through at the later sites, by group
 * @param actedOnUnseen smeared prefixes that were limited or blocked at a site they never came to
 */
public record SpreadReport(
    int sites,
    int liars,
    long records,
    Map<String, Map<Defence, Double>> attacks,
    Map<SpreadScript.Case, Map<Defence, Innocent>> innocent,
    int actedOnUnseen) {

  /**
   * What became of the innocent prefixes of one case.
   *
   * @param limited how many were limited at some site, and blocked at none
   * @param lost the share of its own traffic that a prefix lost, on average
   * @param behaviours those of the prefixes that were limited or blocked
   */
  public record Innocent(
      int prefixes, int limited, int blocked, double lost, Set<Behaviour> behaviours) {}

  static SpreadReport of(int sites, int liars, long records, List<Stay> stays, int actedOnUnseen) {
    List<Stay> later =
        only(
            stays,
            stay -> stay.truth().isAttack() && stay.place().turn() >= SpreadScript.FIRST_SITES);
    var attacks = new LinkedHashMap<String, Map<Defence, Double>>();
    var innocent = new EnumMap<SpreadScript.Case, Map<Defence, Innocent>>(SpreadScript.Case.class);
    for (Behaviour behaviour : Behaviour.values()) {
      if (behaviour.isAttack()) {
        attacks.put(
            behaviour.name(),
            byDefence(
                only(later, stay -> stay.behaviour() == behaviour), SpreadReport::meanPassed));
      }
    }
    for (SpreadScript.Case truth : SpreadScript.Case.values()) {
      if (truth.isAttack()) {
        attacks.put(
            truth.name(),
            byDefence(only(later, stay -> stay.truth() == truth), SpreadReport::meanPassed));
      } else {
        innocent.put(
            truth, byDefence(only(stays, stay -> stay.truth() == truth), SpreadReport::harm));
      }
    }
    attacks.put("MEAN_ATTACK", byDefence(later, SpreadReport::meanPassed));
    attacks.put("ALL_TRAFFIC", byDefence(later, SpreadReport::passed));
    return new SpreadReport(sites, liars, records, attacks, innocent, actedOnUnseen);
  }

  private static Innocent harm(List<Stay> stays, Defence defence) {
    List<Stay> harmed = only(stays, stay -> stay.harshest(defence) != State.NONE);
    int blocked = byPrefix(only(stays, stay -> stay.harshest(defence) == State.BLOCK)).size();
    return new Innocent(
        byPrefix(stays).size(),
        byPrefix(harmed).size() - blocked,
        blocked,
        harmed.isEmpty() ? 0 : Math.max(0, 1 - meanPassed(stays, defence)),
        new TreeSet<>(harmed.stream().map(Stay::behaviour).toList()));
  }

  /** Each prefix counts the same, so the loudest hide none. */
  private static double meanPassed(List<Stay> stays, Defence defence) {
    return byPrefix(stays).stream()
        .mapToDouble(its -> passed(its, defence))
        .average()
        .orElseThrow();
  }

  private static double passed(List<Stay> stays, Defence defence) {
    return stays.stream().mapToDouble(stay -> stay.passed(defence)).sum()
        / stays.stream().mapToDouble(Stay::sent).sum();
  }

  private static Collection<List<Stay>> byPrefix(List<Stay> stays) {
    return stays.stream()
        .collect(Collectors.groupingBy(Stay::prefix, TreeMap::new, Collectors.toList()))
        .values();
  }

  private static List<Stay> only(List<Stay> stays, Predicate<Stay> wanted) {
    return stays.stream().filter(wanted).toList();
  }

  private static <T> Map<Defence, T> byDefence(
      List<Stay> stays, BiFunction<List<Stay>, Defence, T> figure) {
    var figures = new EnumMap<Defence, T>(Defence.class);
    for (Defence defence : Defence.values()) {
      figures.put(defence, figure.apply(stays, defence));
    }
    return figures;
  }
}
