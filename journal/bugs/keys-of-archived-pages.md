# keys-of-archived-pages: a witness waits for request keys that nobody will give

**Found by** the simulator, seed 225, among 59 seats. It is only partly fixed.

**How it showed.** Two wiped witnesses got a log's first page from liars, without its keys. The honest witnesses had archived it. Four of the 17 witnesses were silent liars, so the two never said `repaired`. No entry was lost, and no retry doubled.

**Cause.** A page without its keys counts as missing while over a fifth of the witnesses are silent, and the search for keys did not look at archives.

**Fix.** Keys are not sought for pages that enough seats have archived, since no page is archived while its keys are wanted.

**Still open.** The seed failed with the fix too, probably because no more than f seats had an archive. Repair could give up a forked log's keys by the rule by which it gives up pages.

**Test.** `KeysAndArchivesTest.itWaitsForNoKeysOfPagesThatEnoughOthersHaveArchived`.
