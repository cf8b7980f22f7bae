package repmesh.core.explain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Weights;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Reporter;

/** The statements that meet some criteria, added up by the seats and rules of their time. */
final class Tally {
  private final Criteria criteria;
  private final TallyBasis basis;
  private final BestExhibits best;
  private final Membership membership;
  private final Weights weights;

  Tally(Criteria criteria, TallyBasis basis, Membership membership, Weights weights) {
    this.criteria = criteria;
    this.basis = basis;
    this.membership = membership;
    this.weights = weights;
    best = new BestExhibits(criteria);
  }

  Criteria criteria() {
    return criteria;
  }

  TallyBasis basis() {
    return basis;
  }

  void offer(int reporter, Statement said, boolean signed, byte @Nullable [] page) {
    List<Reporter> rows = basis.roster().rows();
    if (reporter < rows.size() && !rows.get(reporter).waiting()) {
      double credibility = (double) weightOf(rows.get(reporter)) / Weights.FULL;
      best.offer(new Exhibit(membership.newestOf(reporter), credibility, said, signed, page));
    }
  }

  List<Exhibit> all() {
    return best.all();
  }

  boolean showsQuorum() {
    return isQuorum(aliveTogether());
  }

  /** A weightier quorum may be too old to hold the block, so the latest goes first. */
  List<Exhibit> aliveTogether() {
    long lifeMillis = basis.rules().lifeMillis();
    List<Exhibit> all = all();
    long lastMillis = all.stream().mapToLong(it -> it.said().stampMillis()).max().orElse(0);
    List<Exhibit> latest =
        all.stream().filter(it -> lastMillis - it.said().stampMillis() < lifeMillis).toList();
    return Exhibit.aliveTogether(isQuorum(latest) ? latest : all, lifeMillis);
  }

  private boolean isQuorum(List<Exhibit> alive) {
    return basis.rules().isQuorum(basis.support(alive, true));
  }

  /** Credibility is not on record. A key that was retired since has its seat's, if that remains. */
  private int weightOf(Reporter then) {
    if (basis.former() == null || !membership.newestOf(then.number()).retired()) {
      return weights.of(then.number());
    }
    if (then.retired()) {
      return 0;
    }
    return weights.roster().seats().stream()
        .filter(now -> now.seat() == then.seat() && now.number() != then.number())
        .findAny()
        .map(now -> weights.of(now.number()))
        .orElse(Weights.FULL);
  }
}
