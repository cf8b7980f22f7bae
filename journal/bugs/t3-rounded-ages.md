# T3: a lift was missed for the whole hold

**Found by** the outside checks of `237feff`.

**How it showed.** Above 300 seats, clears that all came after the last accusation lifted nothing, if the first came within a second of it.

**Cause.** An accusation that is told late has its age. Over 10 s that was rounded down to whole seconds, which dated it up to 999 ms later, and past the clears.

**Fix.** Ages are exact. A holder no longer takes a verdict that is up to a second older for the same one.

**Test.** `HeldBackPromisesTest.clearsThatAllCameAfterTheLastAccusationLift`.

**Cost.** Ten bits more for each verdict that is told over 10 s late. The format is the same.

**What is left.** Nothing known.
