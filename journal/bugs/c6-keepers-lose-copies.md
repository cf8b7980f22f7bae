# C6: an entry lost while disks were replaced one at a time

**Found by** the outside checks of `237feff`.

**How it showed.** At 84 seats liars were all 16 witnesses of a log, so its honest copies were the author's and three keepers'. Those disks were replaced
in turn, with every node `repaired` and no warning before each. Then the liars dropped the page.

**Cause.** A node repaired only what the roster gave it. Who keeps what is private, and a wiped keeper had forgotten it.

**Fix.** A node notes beside its key the span of pages that it has taken of each log as a keeper or a stand-in (`KeptPages`), and repairs that span like a log that
it witnesses. After a start it is not `repaired` until it has those pages, or has asked every seat and warns. It needs no word from the author, who may be dead.
A node that has no list makes one from its vault.

Keeping each such log whole was simpler. But every roster draws new keepers, so in time every node would hold everything.

**Tests.** `KeptCopiesTest`.

**Cost.** A keeper also fetches the pages without entries within its span, and up to 256 pages beyond its last. One small synced write for each 128 pages of a kept log.
Above 80 seats a wiped node has up to 18 more logs to fetch for each roster. A liar can make any node keep a span of its log, at repair's bounded rate, and so delay `repaired`
after that node's next start, as it could at its witnesses. The wire is unchanged.

## Keepers with new keys

A keeper that was retired, or whose machine was replaced with a new key, had no heir. Once that had befallen all the honest keepers of a page whose witnesses all lie, only the author had it, and nothing warned.

The author now notes beside its key which span rests on which keeper. When that key is retired it sends the span's two ends to the seat's new key, or else to another seat of its private order, which then
fetches the rest as any keeper would (`Handover`). Its log is named in `short_of_copies` until the heir has shown every page with entries. `KeptCopiesTest.andMachinesThatAreReplacedOneAtATimeKeysAndAll` and `aKeeperWhoseSeatIsRetiredHasAnHeir` show it.

It costs one copy of the span for each retired keeper, sent there and back, and one more small synced write for each 128 pages. Only meshes with keepers, from about 70 seats, do any of it. The wire is unchanged.

## An author that is gone

Only the author knows its keepers, so nobody found heirs for a log whose own key was dead or retired.

Such a log now has volunteers (`Volunteer`). Each seat tosses a private coin for it, from its key, so that 40 are expected, and those repair the whole log as its witnesses do. That begins when the log's key is retired,
or it has been silent for a minute, or for seconds just after any retirement. Nobody needs to know who kept it. A new key tosses anew, so their number stays the same however many seats come and go,
and liars cannot crowd out an honest one. Under three are honest with odds of 1 in a hundred billion (arithmetic).

Telling each keeper of its fellows was the other way. It needs a signed list, or a liar could make any seat the heir of any log, and liars would still gain on the honest with each heir.

`KeptCopiesTest.soHasOneOfALogWhoseAuthorIsGone` and `andItsEntryOutlivesAllItsKeepers` show it.

It costs 40 more copies of each such log, which at 3,000 seats doubles them, and at 84 is half the mesh. That includes a site that is away for over a minute, and every guest that is quiet. `repaired` waits for them.
Only meshes with keepers, in which some key has been retired, do any of it. No format changed.

**Left.** While an author lives, nobody finds heirs for its pages from before it had its list, and a keeper that keeps its key but loses the list beside it together with its disk is not noticed.
An heir is a liar as often as any seat is, so the share of liars among a live log's keepers grows as honest seats, and no liars, leave for good.
