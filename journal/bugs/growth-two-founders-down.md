# Nodes refused posts after a growth, and said that they were writable

**Found by** a model that wrote none of the code, testing the fixes to rosters.

**How it showed.** 3 seats grew to 11, and two founders died just before. All nodes said `stale` and `writable`, and refused posts with no reason.

**Cause.** The fix of [growth-in-a-cut-ends-read](growth-in-a-cut-ends-read.md) withholds receipts while most old seats are unheard. The status knew nothing of that.

**Fix.** The status is not `writable`, names the seats, and says to start or retire them. The wait itself cannot go. Two founders behind a cut send the others exactly what two dead ones do, and they are a wide majority of the old roster, so they acknowledge pages. To delay the new roster instead leaves the old one with one seat of three, which writes nothing either.

**Test.** `TakeoverTest`. The case demanded a 200 there, which the case of the cut forbids. It now demands the explanation, and a 200 from every node after the retirement.

**Cost.** Against `32a8cf83`, this case needs an operator.
