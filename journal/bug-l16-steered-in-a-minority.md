# L16: a node that was cut off with three liars took their word

**How it showed.** On real nodes (`check.py old-roster`): the mesh grew from 10 seats to 16 while one node was cut off with three founders, who then attested made-up blocks. It blocked them, marked `stale`, until it was back.

**Cause.** A node went on taking rows from the lane for 30 s after it was last current, whoever answered. Three are more than *f* of the roster that it knew.

**Fix, in part.** It takes rows only while a majority may be in reach by its probes, or most of the lane's members have answered within 8 s. The second is for a starved node, whose echoes are late.

**Test.** `OneMisledNodeTest#theNodeThatIsCutOff*`.

**Cost.** The nodes of a minority no longer pass decisions among themselves by the lane.

**Left.** The first 8 s of a cut, which matter only if seats count that soon after they are published. And a node that is cut off with most of its old roster is steered, and says `fresh`, until it is back
(`#norIsOneThatIsCutOffWithMost*`, marked as expected to fail). It cannot know of the new seats, unless a roster needed the word of most of the old ones before it counts.
