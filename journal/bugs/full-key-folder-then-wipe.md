# A seat whose key folder had been full voted as complete after a wipe

**Found by** a model that wrote none of the code, testing the fixes to saved history.

**How it showed.** In a cut, three of five nodes were fresh without a certified block.

**Cause.** A seat stopped voting only if both folders failed. The word beside the key is the one that a start trusts.

**Fix.** It stops as soon as the folder beside the key fails.

**Test.** `SavedHistoryTest`, and its case.

**Cost.** Such a seat does not count toward W until it has room.
