package repmesh.node.category;

import static repmesh.node.category.CategoryVotes.VOTERS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import repmesh.core.credibility.Standing;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;

/**
 * The reporters whose categories a node counts: itself, and seats that it draws in secret, site by
 * site in turn. A small mesh is in it whole.
 */
final class Panel {
  private static final int NOBODY = -1;

  /** So that the node's own word names what nobody else accuses, even if it has no weight. */
  private static final double LEAST_OWN_WEIGHT = 1e-12;

  private final Salt salt;
  private final int[] reporters = new int[VOTERS];
  private final double[] weights = new double[VOTERS];

  Panel(int self, Salt salt) {
    this.salt = salt;
    Arrays.fill(reporters, NOBODY);
    reporters[0] = self;
    weights[0] = LEAST_OWN_WEIGHT;
  }

  /** Its place in the panel, or a negative number. The node's own is 0. */
  int voterOf(int reporter) {
    for (int voter = 0; voter < VOTERS; voter++) {
      if (reporters[voter] == reporter) {
        return voter;
      }
    }
    return NOBODY;
  }

  /** A view, by place. */
  double[] weights() {
    return weights;
  }

  /** A seat that stays keeps its place, and so its votes. */
  void follow(List<Standing> standings) {
    List<Standing> drawn = draw(standings);
    for (int voter = 1; voter < VOTERS; voter++) {
      int reporter = reporters[voter];
      if (drawn.stream().noneMatch(it -> it.reporter().number() == reporter)) {
        reporters[voter] = NOBODY;
        weights[voter] = 0;
      }
    }
    drawn.stream()
        .map(it -> it.reporter().number())
        .filter(reporter -> voterOf(reporter) < 0)
        .forEach(reporter -> reporters[voterOf(NOBODY)] = reporter);
    for (Standing standing : standings) {
      int voter = voterOf(standing.reporter().number());
      if (voter >= 0) {
        weights[voter] = Math.max(standing.share(), voter == 0 ? LEAST_OWN_WEIGHT : 0);
      }
    }
  }

  private List<Standing> draw(List<Standing> standings) {
    record Lot(int round, long luck, Standing standing) {}
    var taken = new TreeMap<String, Integer>();
    var lots = new ArrayList<Lot>();
    for (Standing standing :
        standings.stream().sorted(Comparator.comparingLong(it -> luckOf(it.reporter()))).toList()) {
      Reporter seat = standing.reporter();
      if (seat.isSeated() && seat.number() != reporters[0]) {
        lots.add(new Lot(taken.merge(seat.site(), 1, Integer::sum), luckOf(seat), standing));
      }
    }
    return lots.stream()
        .sorted(Comparator.comparingInt(Lot::round).thenComparingLong(Lot::luck))
        .limit(VOTERS - 1)
        .map(Lot::standing)
        .toList();
  }

  private long luckOf(Reporter seat) {
    return salt.mix(seat.seat());
  }
}
