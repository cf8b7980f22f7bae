# N8: nodes that alone had counted a renewal kept the block

Found by an independent tester of the core, on real processes, in the scaled `roster` scenario with seed 505.

**How it showed.** Liars topped up old clears, and 3 s later two accusers were retired, as their held-back renewals were being told. Most nodes lifted. Six stayed `fresh` with the block for 12 to 27 s more, and let go about 5 s apart.

**Cause.** The simulator shows the same steps when the roster comes as those pages spread. Only some nodes count the renewal. It is inherited, and cannot spread.

- A lane of 6 members, of which 4 can be liars, needs 5 to deny it. A node with two other holders in its lane waited for them to withdraw, which took 4 s each time.
- With about half the seats as holders, neither most members denied it nor a wide majority held it. The mesh stayed split for all of the 40 s watched, also with every seat in the lane.

**Fix.** The lane takes in more members while a row is opposed, cannot be carried and is not yet denied. A row is doubted again if most members oppose it, though they may all be liars.
An inherited row is also denied once more than *b* current members hold the other stance.

**Test.** `HalfHeardRenewalTest`. All three cases fail without the fix. In 240 simulated runs of the scenario, with the roster at different moments and 150 ms of delay, the longest split was 9.8 s.
Splits that are nearly even still take two rounds of withdrawals, so on slower links they may pass 10 s.

**Cost.** A lane that was widened stays so for 10 minutes. Liars in a node's lane can bring that about, by opposing a block whose evidence has expired.

**Left.** Nodes then agreed, but often on the lift, and some lifted for seconds before the renewal reached them. That was [N6-unseen](n6-a-renewal-lost-to-a-fall.md#n6-unseen-no-node-could-count-it-in-time). This scenario has not been run on real processes since that fix. Part of that fix was undone, so held-back renewals [are still lost](n6-a-renewal-lost-to-a-fall.md#left-n6-quiet).
