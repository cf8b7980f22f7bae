# W6: liars and one new seat had a true block withdrawn everywhere

**How it showed.** A roster with a seventeenth seat is published 11 minutes after its date. In between, 13 of 16 founders accused a prefix. Three of those are down, and three liars say that they lack the block.
All ten honest founders withdrew it, and said `fresh`. Before [D2's last fix](d2-one-misled-node.md) it stayed.

**Cause.** An inherited row goes once more than *b* current members lack it, so that one of them is honest. But a new seat takes no such row while an older seat lacks it. Its word was only the liars' word again.

**Fix.** A new seat [recounts](y1-expired-untallied.md) the old pages in this case anyway. If it finds the quorum under the seats in force, and more than 2*b* hold the row, it inherits it, with the time that it found.
Until its recount has counted, it is not one of those more than *b*.

**Tests.** `InheritedBlocksTest`.

**Cost.** Nodes that were misled keep their false block until the new seats have recounted, unless enough other members lack it. No format changes.

## An accuser had lost its weight since. Fixed

The new seat weighed the old verdicts by the present, found no quorum, and was the honest word against the block again. All ten founders withdrew it (`#norIfOneOfItsFourAccusers*`).
Now it also inherits a block that is a quorum of the new seats with all in full credit, if so many hold it that *b* more would be a wide majority. Those went by the weights of its time. It backs no such block.

**Cost.** Liars with over 21% of the seats, sunk ones included, can make a new seat inherit a false block if nearly all honest seats that it reaches were misled, as in [L16](l16-steered-in-a-minority.md).

## An accuser's key had since forked or been retired, or its page was out of reach. Fixed

**How it showed.** The recount gives such a key nothing, so the new seat found no quorum. Within 18 s all ten honest founders withdrew the block, and said `fresh`. The same with a key that was replaced, or a page that nobody served.

**Cause.** The founders had seen the quorum, but kept only its time. So it all rested on a recount, which can be made to miss.

**Fix.** A node notes with each block how many more seats its tally would have borne at 21%, and the quorum's time for up to four such numbers (`SeenSupport`). Each seat that joins takes one off.
What it noted after a key may have ceased to count is void. If an inherited block is denied, or is not borne out in 4 s, a node that has some left takes that time and vouches for the block again.

**Tests.** `InheritedBlocksTest`: `norIfOneOfThem*`, `norIfTheKeyOfOne*`, `norIfItsQuorumNeeds*` and `norIfAllHaveRestartedSince`. `aBlockThatWasNoQuorum*` shows that a false block still goes.

**Cost.** One more sort of a blocked prefix's evidence, in a review that follows a new accusation. Up to 80 bytes of memory for each block, and about 20 in two new values on the disk, which are saved with the decisions.
Between two of the four numbers the earlier time is taken, so such a block can end some minutes early.

## Left: W6-wiped

Found by the developer of the fix above, from reading.

That fix takes more than *b* founders in reach that tallied the block and still have their disks. If one of four accusers forks, and seven founders then lose their disks one by one, the late roster has the block withdrawn.
`InheritedBlocksTest.norIfMostFoundersHaveSinceLostTheirDisks` shows it.

**Tried, and left out.** The recount assumed a certain accusation of each forked key, for a block that nearly enough members had inherited (`PastVerdicts.quorumMillisInFullCredit`). That test then passed.
But a new seat cannot tell when a key forked. Four liars of 21 seats and a key that had forked earlier kept a false block at the five honest founders that they had misled, where it is now withdrawn (`#aBlockThatOnlyAnEarlierForker*`). Promise 3 wins.

**Left to try.** Pass `SeenSupport` on with a row, so that a wiped node gets it back. Or count a forked key's page if more than *f* holders serve it.

From reading, two more ways to the same end: an accusation that came after the block is noted at the next review, up to 150 s later, so not if its key forks before then.
A founder that was down when a key was retired cannot tell when that was, and vouches for nothing. A roster that is published before it counts has none of this.
