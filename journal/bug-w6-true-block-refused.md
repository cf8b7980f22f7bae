# W6: liars and one new seat had a true block withdrawn everywhere

**How it showed.** A roster with a seventeenth seat is published 11 minutes after its date. In between, 13 of 16 founders accused a prefix. Three of those are down, and three liars say that they lack the block.
All ten honest founders withdrew it, and said `fresh`. Before [D2's last fix](bug-d2-one-misled-node.md) it stayed.

**Cause.** An inherited row goes once more than *b* current members lack it, so that one of them is honest. But a new seat takes no such row while an older seat lacks it. Its word was only the liars' word again.

**Fix.** A new seat [recounts](bug-y1-expired-untallied.md) the old pages in this case anyway. If it finds the quorum under the seats in force, and more than 2*b* hold the row, it inherits it, with the time that it found.
Until its recount has counted, it is not one of those more than *b*.

**Tests.** `InheritedBlocksTest`.

**Cost.** Nodes that were misled keep their false block until the new seats have recounted, unless enough other members lack it. No format changes.

**Left.** From reading: the block still goes if the new seat's recount ends without finding its quorum, as when that needs a weight that has since fallen.
Not tried: founders could recount before they withdraw, or mark nothing when a growth leaves the most liars as it was. A roster that is published before it counts has none of this.
