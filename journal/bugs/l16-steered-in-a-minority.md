# L16: a node that was cut off with three liars took their word

**Found by** the outside checks of `237feff`, among the documented limits.

**How it showed.** On real nodes (`check.py old-roster`): the mesh grew from 10 seats to 16 while one node was cut off with three founders, who then attested made-up blocks. It blocked them, marked `stale`, until it was back.

**Cause.** A node went on taking rows from the lane for 30 s after it was last current, whoever answered. Three are more than *f* of the roster that it knew.

**Fix, in part.** It takes rows only while a majority may be in reach by its probes, or most of the lane's members have answered within 8 s. The second is for a starved node, whose echoes are late.

**Test.** `OneMisledNodeTest#theNodeThatIsCutOff*`.

**Cost.** The nodes of a minority no longer pass decisions among themselves by the lane.

## Fresh on the old roster as the cut ended. Fixed

On real nodes, a rebuilt node said `fresh` for 3 s with the liars' blocks. Liars had answered its polls, and the first honest echoes made up a wide majority before any honest seat had sent the roster.
An echo now names its sender's roster, and one with a newer roster counts toward no wide majority (`FreshnessTest#theEchoesOfSeatsWithANewerRoster*`).
It costs a byte or two in `Echo` (`repmesh/15`). A node that lacks a roster for 9.5 s after 40% of the seats have it says `stale`.

## Fresh on the new roster, with the blocks of the old. Fixed

**How it showed.** On real nodes (`old-roster-file`, seed 303), the rebuilt node had the new roster 0.5 s after the cut, said `fresh`, and held three false blocks for 4.3 s more.

**Cause.** A denied row is withdrawn after 4 s, and only a node that was catching up waited for that. This one was current with a bare majority of its old roster, and lacked only the assurance.

**Fix.** A node that learns of a change over 1 s late says `stale` while any block or lift that it made since is *unchecked*: its evidence does not reach 20% of the new seats, members have not borne it out,
and those who lack it or have yet to answer are enough to have it withdrawn. That takes more than can be liars. A member without a link is awaited for 10 s, by when the old assurance has run out.

**Test.** `FreshAfterOldSeatsTest`. Four cases fail without the fix. The other three show that liars, and a growth that all know of, keep nobody stale.

**Cost.** Such a node is `stale` some 4 s longer, or for a round of the lane if the row is true. If more than *b* members lack the row and are behind or recounting, it is `stale` until they have caught up.

**Left.** A node that changes on time stays `fresh` while a quorum of that last second spreads or is withdrawn. Without that exception, founders of a busy mesh went `stale` at an ordinary growth.

## Cut off with most of the old roster. No fix is possible

Such a node is steered, and may say `fresh`, until it is back (`#norIsOneThatIsCutOffWithMost*`, marked as expected to fail). Take two runs, each with six of ten founders cut off, of whom three accuse a prefix.

- In one, no new roster exists and the three are honest. Their verdicts are acknowledged, and are 30%. The node reaches a majority, so promise 2 has it block.
- In the other, six seats have joined beyond the cut and the three are captured. They are 19%, so promise 3 forbids the block.

The node gets the same messages in both. Nor does it help to let a roster count only once most old seats have it: in the second run the old roster would then stay in force, and the liars be 30% of it at every node.
The same goes for a mesh in which most honest seats have yet to hear of a roster, and for the first 8 s of any cut. So publish seats well before they count.
