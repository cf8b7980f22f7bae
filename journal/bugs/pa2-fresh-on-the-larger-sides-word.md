# PA2: the smaller side of a bridged cut turned fresh on the larger side's word

Found by an independent checker of the promises, on real processes (`liars-bridge`, seed 707, on `9704369d`).

**How it showed.** A block needed votes of both sides. As the cut ended, the smaller side said `fresh` up to 0.9 s before it had that block (promise 36). In the simulator a lift came seconds after `fresh`.

**Cause.** [Y3's fix](y3-fresh-as-a-bridge-ends.md) applies only where nobody is assured. Here the larger side was wide with the liars, and had said all along that it missed nothing ([D9](d9-both-sides-fresh.md)). Its word was enough.

**Fix.** A node that kept up for 6 s without a wide majority takes its members' assurance only from 5 s after that ended. Until then it must count a wide majority's pages itself, as in Y3.

**Test.** `FreshButWrongTest.norDoesTheSmallerSideOnTheWordOfTheLarger`. Both cases fail without the fix. The real scenario was run once more with its seed, and no node of the smaller side was `fresh` too soon. The larger side still lacked blocks, which is D9.

**Cost.** Such a node polls heads and may widen its lane, and turns `fresh` up to about 6 s later. That includes a bare majority when the others return. A node that was simply cut off or down is not affected.
