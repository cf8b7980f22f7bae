# D11: a renewal that one node alone had found kept it from lifting

**Found by** the outside checks of `237feff`.

**How it showed.** Standard seed 886. A liar's vote raised one node's attack time, and a power loss took the vote. Clears from between the two times lifted the block everywhere else.

**Cause.** A row was checked against the peers only when its own leader changed.

**Fix.** A node keeps the members' rows in which the other stance leads (`OpposingRows`). While they weigh more than liars can, its row is lone again, whatever its age: it is shown, and spreads if its evidence reaches 20%.
Otherwise it is withdrawn once most members have been current and held the other stance for 4 s, and their rows are read again. Lacking the row is no denial here, since it was borne out before.

**Tests.** `LastingSplitsTest`: `aRenewalThatOnlyOneNodeFound*` and `aLiftThatOnlyOneNodeRenewed*`.

**Cost.** Up to 2,048 rows for each member, in memory. The node is apart for about 6 s.

**Left.** While half the members are silent or stale, the row stays. So it does while evidence that this node alone has reaches 20%.
