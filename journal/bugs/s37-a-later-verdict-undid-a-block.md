# S37: a later verdict undid a block that one node had made

Found by the simulator: `simulate --nodes 11 --seeds 37` on `5da383df`.

**How it showed.** A liar showed the deciding vote to one node, and forked. That node blocked. Half a second later two honest accusers repeated their verdicts.
No other node followed, and after 8 s the one dropped its block. Another prefix of the same page got no further verdict, and was blocked everywhere in 2 s.

**Cause.** [Old weights go only with old verdicts](d4-old-weights-at-the-edge.md#the-last-20-to-35-s-fixed). Once a verdict came after the fall, the whole prefix was judged by the new weights. So more accusations made a block less likely.

**Fix.** For 10 s after a fork, or a fall of over a point, a node notes what a prefix's verdicts come to just before it counts the next (`QuorumsBeforeAFall`). A claim may rest on that note for 10 s.
It allows only what would have been backed had the later verdict never come, so liars gain nothing.

**Tests.** `EdgeAgreementTest`: `aLaterVerdictDoesNotUndo*` and `norOneThatANodeFound*` fail without the fix. `laterVerdictsGainNothing*` guards the other side.
With the fix put on `5da383df`, the seed runs the same up to the block, which then spreads in 2 s.

**Cost.** In those 10 s, one more reading of each prefix that gets a verdict and is near the floor. With many forkers, most prefixes are.

**Limits.** A fall that comes in steps of under a point is not noted. A node that needed a verdict which reached the others only after the fall still withdraws, since a fall counts at once.
