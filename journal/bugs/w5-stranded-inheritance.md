# W5: an inherited block could neither spread nor be withdrawn

Who found it was not recorded.

**How it showed.** Seed 18 of 5 nodes. The mesh doubled while two founders were cut off from the news of it, and they found a quorum of the old roster. They kept the block, and the other eight never had it.

**Cause.** Since [D2](d2-one-misled-node.md) such a row needs more than 2*b* holders to spread. Withdrawing it took most members, and the five new seats cannot deny a quorum from before their time.

**Fix.** For an inherited row, members that say they came later abstain. It still takes more denials than there can be liars, and the silent still count.

**Test.** `DecisionLaneTest#anInheritedBlockIsWithdrawn*`. **Cost.** None.

**Left.** It stays if half the older seats hold it or are away, or if they are no more than *b*.
