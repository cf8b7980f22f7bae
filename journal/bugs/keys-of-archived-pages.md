# keys-of-archived-pages: a witness waits for request keys that nobody will give

**Found by** the simulator, seed 225, among 59 seats.

**How it showed.** Two wiped witnesses got a log's first page from liars, without its keys. The honest witnesses had archived it. Four of the 17 witnesses were silent liars, so the two never said `repaired`. No entry was lost, and no retry doubled.

**Cause.** A page without its keys counts as missing while over a fifth of the witnesses are silent, and the search for keys did not look at archives.

**Fix.** Keys are not sought for pages that enough seats have archived, since no page is archived while its keys are wanted.

**The rest.** The seed failed with that fix too, probably because no more than f seats had an archive. So repair now gives up keys by the rule by which it gives up pages: once the silent seats and the author can all be liars. It goes on searching, and lists the log as short of copies. The seed no longer plays the same story, so the test stages four silent witnesses among 30 seats.

**Test.** `KeysAndArchivesTest.itWaitsForNoKeysOfPagesThatEnoughOthersHaveArchived`, and `itStopsWaitingForKeysWhenItWouldStopWaitingForPagesAndTakesThemIfTheyCome`.
