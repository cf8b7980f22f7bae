package repmesh.core.explain;

import java.util.List;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/**
 * Why a prefix is in its state, as of when the question was first asked.
 *
 * @param by the node that says so
 * @param stale whether it has been stale at any asking
 * @param basis of the subject's tallies and of the clears
 * @param accusationsBasis an earlier one if a block rests on them that has outlived it
 * @param exhibits accusations and then clears, each oldest first
 */
public record Explanation(
    Subject subject,
    Reporter by,
    boolean stale,
    long atMillis,
    TallyBasis basis,
    TallyBasis accusationsBasis,
    List<Exhibit> exhibits,
    Progress progress) {
  /**
   * How far the search of the logs has come. Both counts grow if some must be searched again.
   *
   * @param unreachable once done, the logs that no holder could search through
   */
  public record Progress(boolean done, int logs, int searched, int unreachable) {}

  public double support(boolean attack) {
    return basisOf(attack).support(exhibits, attack);
  }

  /** Its part of the support, or of the clears. */
  public double shareOf(Exhibit exhibit) {
    return exhibit.weight() / basisOf(exhibit.said().attack()).roster().seatCount();
  }

  /** Those by which the accusations are judged. */
  public Rules rules() {
    return accusationsBasis.rules();
  }

  /** That by which the accusations are counted. */
  public Roster roster() {
    return accusationsBasis.roster();
  }

  private TallyBasis basisOf(boolean attack) {
    return attack ? accusationsBasis : basis;
  }

  /** How many sites have an accuser of some weight, or one that is retired since. */
  public long accusingSites() {
    return Exhibit.accusingSites(exhibits);
  }
}
