# W4: in an outage, what a liar's unshared vote decided was never withdrawn

**Found by** [an independent review](../review-steering.md).

**How it showed.** With 4 of 16 seats down and the liars silent, three nodes blocked, or lifted, on a vote that the other six could not get, and stayed apart from them. [D7](d7-vote-at-one-node.md) had left this.

**Cause.** Leaving a log out, and withdrawing, each took more than half of the whole sample.

**Fix.** A log is left out if most of those that answer lack it, and more than can be liars. A decision that needs a vote from such a log is withdrawn once more than *b* members deny it.

**Test.** `OneMisledNodeTest#alsoInAnOutage`.

**Cost.** In a bare majority of 16, the liars and three honest nodes that are far behind can have up to *f* honest logs left out until those have caught up. That took five.
