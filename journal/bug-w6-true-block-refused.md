# W6: liars and one new seat had a true block withdrawn everywhere

**How it showed.** A roster with a seventeenth seat is published 11 minutes after its date. In between, 13 of 16 founders accused a prefix. Three of those are down, and three liars say that they lack the block.
All ten honest founders withdrew it, and said `fresh`. Before [D2's last fix](bug-d2-one-misled-node.md) it stayed.

**Cause.** An inherited row goes once more than *b* current members lack it, so that one of them is honest. But a new seat takes no such row while an older seat lacks it. Its word was only the liars' word again.

**Fix.** A new seat [recounts](bug-y1-expired-untallied.md) the old pages in this case anyway. If it finds the quorum under the seats in force, and more than 2*b* hold the row, it inherits it, with the time that it found.
Until its recount has counted, it is not one of those more than *b*.

**Tests.** `InheritedBlocksTest`.

**Cost.** Nodes that were misled keep their false block until the new seats have recounted, unless enough other members lack it. No format changes.

## An accuser had lost its weight since. Fixed

The new seat weighed the old verdicts by the present, found no quorum, and was the honest word against the block again. All ten founders withdrew it (`#norIfOneOfItsFourAccusers*`).
Now it also inherits a block that is a quorum of the new seats with all in full credit, if so many hold it that *b* more would be a wide majority. Those went by the weights of its time. It backs no such block.

**Cost.** Liars with over 21% of the seats, sunk ones included, can make a new seat inherit a false block if nearly all honest seats that it reaches were misled, as in [L16](bug-l16-steered-in-a-minority.md).

## An accuser's key has since forked or been retired. Open

The recount gives such a key nothing, so the new seat finds no quorum. Within 18 s all ten honest founders withdraw the block, and they say `fresh`. That breaks promises 7, 36 and 50.

**Tests,** marked as expected to fail. `InheritedBlocksTest`: `norIfOneOfThemHasSinceBeenRetired` and `norIfTheKeyOfOneHasSinceForked`.
In one run each, a key that was replaced failed in the same way, and a retirement that left 16 seats kept the block. From reading, with no test: the block also goes if its quorum needs a page that nobody in reach holds.

Not tried: founders could keep the support that they found, and mark no row that reached the new threshold. A roster that is published before it counts has none of this.
