# short-of-cpu

**Found by** outside checks on crowded cores, and the runs of 300 and 1,000 nodes. The last also had events-differ-from-list.

**How it showed.** Nodes said `stale`, lifted late and gave 503s. At size there were also missing and false blocks, and lists that differed from the events.

**Cause.** Only a fresh node lifts, and a post has 5 s. The missing and false blocks [were at nodes that said `stale`](../full-size.md#the-wrong-answers-of-runs-2-7-and-8), and the lists are put down to [a race in the driver](../full-size.md#two-races-in-the-driver).

**Fix.** None. A stale node that lifted by its own tally could be misled by accusations that it has yet to hear.

**Test.** `OverloadedMeshTest`, for the late lifts. `check.py starved --nodes 20` was played once on three cores, where it then stops all nodes for nine tenths of the time. It broke no promise: no false block in 840 cases, no false lift in 1,230, and all 20 copies kept from events equalled their lists. The large meshes have not been run again.

**Cost.** None.

**Later.** On starved nodes, [the wrong answers of fresh ones](../trying-blocks-and-floods.md#short-of-cpu) all came from counting a verdict before its 200.
