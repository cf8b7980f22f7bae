# W2: seats with 8% of all credibility kept every restarted node from tallying

**Found by** [an independent review](../review-steering.md).

**How it showed.** Four seats of 16, three of them sunk, said in each poll of heads that every log goes further than it does. After a rolling restart, a prefix that all 12 honest nodes accused was blocked nowhere.

**Cause.** [D3](d3-heads-not-credibility.md) weighed notices and the lane. The poll of heads still believed any *f* + 1 seats, and [D1](d1-stalled-catch-up.md)'s budget covered only *f* logs.

**Fix.** A claim of pages weighs what its sender's word does, against the lane's bar. Logs may be given up, or left out as unshared, while their authors together weigh under 20%. A wiped node polls heads before it has weights, so it polls again if the claimants turn out to weigh too little. With all in full credit nothing changes.

**Tests.** `DiscreditedSeatsTest#norCanTheyKeepRestartedNodesFromTallying`, `MissingPagesTest#norDoTheLogs*`.

**Cost.** Sunk honest seats no longer help to show that a page exists.

**Left.** The polls of credibility and of the time still take medians of seats.
