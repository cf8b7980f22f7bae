package repmesh.core.certification;

import java.util.List;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;

/**
 * How many seats have said what of a finding. Liars move a count by f at most, so what reaches W at
 * one node reaches W - f at all that are connected.
 */
enum Backing {
  /** W - f seats vouch for it, so it is true. Liars may have shown that to this node alone. */
  TRUE,

  /** W - f seats have counted it as true, so every connected seat takes it for a parent. */
  LISTED,

  /** W seats have counted it as true, so every connected maker lists it. */
  COUNTED,

  /** W seats have endorsed the whole claim, so every connected seat counts it. */
  ENDORSED,

  /** W - f seats name it, so honest seats hold it. */
  NAMED,

  /** W seats name it, so every connected node holds it. */
  SPREAD;

  /** Each of these is a certificate. Liars cannot save one up for what the mesh does not hold. */
  static final List<Backing> CERTIFYING = List.of(NAMED, ENDORSED, COUNTED);

  int seats(Roster roster) {
    return switch (this) {
      case TRUE, LISTED, NAMED -> Quorums.certificate(roster);
      case COUNTED, ENDORSED, SPREAD -> Quorums.wide(roster);
    };
  }

  long[] in(SeatSupport support) {
    return switch (this) {
      case TRUE -> support.vouched();
      case LISTED, COUNTED -> support.counted();
      case ENDORSED -> support.whole();
      case NAMED, SPREAD -> support.named();
    };
  }
}
