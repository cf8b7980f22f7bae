package repmesh.cli.enrol;

import java.util.List;
import repmesh.core.roster.Forced;
import repmesh.core.roster.Roster;

/** What an operator, and each signer, is told of a roster that skips the handover. */
final class ForcedRoster {
  private ForcedRoster() {}

  /** No lines unless it is forced. */
  static List<String> warning(Roster roster) {
    if (!Forced.is(roster)) {
      return List.of();
    }
    Roster counting = roster.at(System.currentTimeMillis());
    return List.of(
        "WARNING: this roster is FORCED. It takes effect without the seats that it retires or gives"
            + " new keys, once %d of its own %d seats run and agree."
                .formatted(counting.seatCount() - counting.liarsAtMost(), counting.seatCount()),
        "Whatever none of those seats still has is lost for good, though it was confirmed:"
            + " acknowledged entries, blocks, lifts, debts, and changes of the policy.",
        "The logs of the keys that it gives up are closed, so a read to their end is a 503.",
        "If those keys still run behind a cut, they go on as a second mesh. Switch them off first.",
        "Any further change of this file undoes the forcing.");
  }
}
