package repmesh.core.credibility;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import repmesh.core.credibility.TrimmedCount.Claim;

/**
 * A claim that a quorum has found wrong. Liars can make a quorum of any one honest confirmation, so
 * they could pick a seat's errors from all that an honest seat has confirmed of it.
 *
 * @param isShared whether more seats made the mistake than can be liars
 */
record QuorumError(Claim claim, boolean isShared) {
  static final Comparator<QuorumError> ORDER =
      Comparator.comparing(QuorumError::claim, Claim.ORDER).thenComparing(QuorumError::isShared);

  /**
   * Those of one seat's errors that have no quorum without the confirmers whose {@link OwnRights}
   * make them good. Old ones do too, since such an error is still held against the seat, as those
   * of single confirmers are.
   *
   * @param rights those that no quorum has confirmed
   */
  static List<QuorumError> withoutAQuorum(
      List<QuorumError> errors, List<Claim> rights, UnscoredConfirmers unscored, Seats seats) {
    var own = new OwnRights(rights, unscored, 3 * Slots.JUDGED, seats);
    var found = new ArrayList<QuorumError>();
    for (QuorumError error : errors) {
      int[] rest = own.standingBy(error.claim);
      if (rest.length < error.claim.confirmers().length && !seats.areQuorum(rest)) {
        found.add(error);
        own.useFor(error.claim);
      }
    }
    return found;
  }
}
