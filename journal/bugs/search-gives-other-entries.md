# search-gives-other-entries: a search gave pages of another branch

**Found by** a model that wrote none of the code, testing larger meshes.

**How it showed.** A search of a captured seat's log gave entries that a read of it had otherwise.

**Cause.** A search checked only each page's signature.

**Fix.** Each page that is found is proved against the head at which the search ends. A holder that shows another counts as one with a gap.

**Test.** `LogAnswersTest.aSearchGivesNoEntryOfAnotherBranch`.

**Cost.** Each page that matches is read or fetched twice.
