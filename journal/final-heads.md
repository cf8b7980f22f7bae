# Final heads, proved reads and repair

*Status: partly replaced by [two-ways-to-acknowledge](two-ways-to-acknowledge.md) and [seal-and-handover](seal-and-handover.md). Subject: logs.*

**The problem.** The second core read a log's past by vote. Above 16 seats a read could give a captured key's forgery
([C3-silenced](bugs/c3-read-believed-the-author.md)), and above 80 one liar made reads fail (C3). The third core lets the seats agree
once on a head, and then any one holder proves the rest.

## What links a page to its past

Only the last option was built. The others were rejected on paper.

| option | a seat needs, to check the next page | a holder needs, to prove | why not |
|---|---|---|---|
| Certificate Transparency tree | the tree's frontier, O(log n) hashes for each log | a stored tree, with the parts over archived pages | A second file for each log to sync, repair and archive. A keeper of a stretch cannot build it |
| Skew-binary link, one hash | the O(log n) hashes that the links lead to | stored headers | After a restart those hashes are in old headers, which may be archived everywhere |
| **The same, with a hash over the links beyond** (`SkipLink`) | the header before | stored headers, none older than the page | 32 bytes more in every second header |

The links from a page form a stack, and the next page either pushes one or pops one. Since each header commits to its whole stack, both
can be checked from the header before. So a page with the right parent and a forged past moves no mark, and after a restart a mark
needs one header, which its hash proves. Only the author keeps the stack (`Ancestry`).

A proof is longer than a tree's. For 5,000 random pairs of a head in the log's second half and an earlier page:

| pages | mean headers | most |
|---|---|---|
| 1,000 | 14 | 23 |
| 100,000 | 27 | 39 |
| 40 million | 44 | 59 |

That is paid once for a batch of up to 128 pages. A holder that has only the upper part of the way gives that, and a keeper goes on from there.

## How many make a head final

W is enough to keep two final heads on one line, but not to protect an acknowledged page. At 16 seats, 9 store a page. The 7 that missed
it, the thief and 2 liars are W. So the author has no vote, and the quorum also shares an honest seat with every majority: 10 of 15,
and 70% of a large mesh. The price is that nothing new turns final with over 30% away.

New seats could outvote the old on a past that they never saw. No seat needs a rule against that when it endorses. It is enough that a
new key is not *ready* until it has taken each log's mark from W endorsements, since a roster waits for W ready seats.

## Checkpoints

Claims widen their turn when something is overdue. That was rejected here: a checkpoint is about 110 kB at 3,000 seats (by its format), and a split log
is overdue for good. Instead each second has one maker, who speaks only if a mark has waited 4 s, or no checkpoint has succeeded for 8 s.
A bad maker costs a second. The 15 s are therefore odds and no bound: about nine bad makers in a row break them.

In simulated time with 5 ms links, one run each: the last page of a burst was final everywhere after 5.5, 5.4, 3.6 and 4.5 s at 3, 7, 16 and 40 seats.
With f two-faced makers and a tenth of the seats dead, the oldest page that was not final, sampled each second for 70 s, was 5.0 s old at 7, 16 and 26 seats.

## A final head must be on honest disks

Every proof begins with the final head's header. All seats mark a page that they only hear, so a thief could give one page to one liar,
let it turn final, and leave its whole past without a proof. Two rules prevent it. A witness stores a page that it has only heard, without
the requests' keys. And a mark crosses a gap only to a page that other seats have marked.

## Beyond the final head

A read asks for marks, not for pages, and weighs each against its own line. It gives what a majority has marked, and ends where all but a
majority, and f + 1, have nothing more. Up to 32 seats that is counted over all seats. Above, the witnesses and a private sample of 32 must
both agree, and after 2 s every seat is asked. A busy log has no moment at which all agree on its end, so the end is fixed by each node's
first answer, and the poll repeats until a majority has marked that page.

## What the tests found

- After a power cut of all, with the author gone, seats that held nothing had marks from before its last pages, and nothing told them so. Their reads were 503s. A poll that shows a later mark now starts a catch-up.
- A wiped witness with a mark, but no saved final head, took a thief's pages below the mark. Nothing was missing, so it said `repaired`. I had assumed that pages off the line could wait for the next final head. They are now proved first.
- A span that began after the anchor got no answer at all. The anchor's own page now shows that.

Four faults were planted, and each failed its test: plain W, no check of the link, no storing of heard pages, and endorsing before the sync.

## When a holder stops waiting (V2)

The outside check `two-disks` wiped two of a page's three holders and cut off the third. 45 s later a wiped one said `repaired`, with 102 of
its own 1,247 entries. It had given up because most witnesses lacked the pages, and it had not even fetched the 113 entries before them.

| give up when | against it |
|---|---|
| most witnesses lack the pages | V2 |
| every seat lacks them | A liar that makes up pages and falls silent holds `repaired` off for good |
| all but f do | At 7 seats the one silent seat may be the last holder |
| **every seat does, or the silent and the author are at most f** | The last copy may be on a silent author's disk. The log is then named in `short_of_copies` |

Pages are made up only by a liar, which uses up one of the f. A node knows that it is none, so for its own log it waits for all.
A liar's pages do hold `repaired` off while other seats are down too, until those return or are retired. The warning comes after 20 s either way.

## Pages before a gap

Every way down from a later head may lead through the gap. Three options were weighed, and the last was built.

- Copy signed pages without a proof. That mends no read, and a thief chooses what is copied.
- Trust the disk up to the page number that was proved. A thief's page can land in a gap below it, and a crash loses the doubt.
- **Keep the last final head up to which the disk had no gap.** A hash needs no trust in the disk. Holders' heads differ, so each vouches for
  its whole way down to the page that is asked for, and the search takes the highest head on which over f agree.

A witness now endorses only what its disk has, so such a gap takes the loss of most holders. My first test missed that, and passed without the vouching.
Still unproved until the gap closes: the seconds between that head and the gap, and from about 80 seats, where the holders are not over f, everything
before the gap at a node that does not hold it. The head is saved once a minute, and is of no help if pages below it are later lost everywhere.

## A page beyond a gap (T5)

Any receipt beyond a holder's mark denied that the log ends, so one page from a stolen key made the end a 503 for good.
Giving no receipt beyond a gap would be simplest, but an author with only lagging holders in reach could then never write: no others bear out their catching up.
Pages are acknowledged in order, so only a receipt for the *next* page matters. A holder now reports its first receipt beyond its mark,
and its list no longer fills the gaps there. A page that is off the final line does not count, so beyond a gap each number gets one receipt.
A thief can still [split a log](../docs/limits.md#reads).

## Three honest copies

Every holder repairs its own disk, so copies are lost for good only with a key. Up to 70 seats the witnesses alone are three honest ones, and a new key takes
over its seat's logs. Above, [the second core](bugs/c6-keepers-lose-copies.md) counted copies, had authors name heirs, and had volunteers for silent logs.
Only volunteers are kept, since they need no message, no state and no author. With a share r of the keys retired and k keepers,
40 × min(1, 3r + 1 − k/18) are expected, and 40 for a retired author. All 40 at the first retirement would nearly double every disk of a large mesh at once.

The odds of under two honest copies beside a live author's, with liars as all witnesses and only honest keys retired, at the worst r (arithmetic):

| seats | 84 | 160 | 500 | 1,000 | 3,000 |
|---|---|---|---|---|---|
| odds for a log | 4e-25 | 3e-17 | 3e-13 | 2e-12 | 6e-12 |

Nobody counts copies: `short_of_copies` names only what the node itself cannot get. A keeper that loses both folders and keeps its key is not replaced.

## Archives

An answer without pages says how far its holder has archived. If nobody gives the first page, that word is taken from over f seats, or from over half as many as
the log has witnesses. The latter can all lie, so it is kept only in memory and asked again every 10 minutes.
The archive's reader demanded each page's requests, which a witness lacks for a page that it only heard. `ArchiveCommandIT` now runs on this core, with such pages.

Nothing on this page has run above 100 seats.

## The old bugs

| bug | now |
|---|---|
| C3, K2 | `StolenKeyTest.aThiefWithLyingHoldersRewritesNothingThatIsFinal` |
| C3-silenced | `withEveryHonestHolderSilencedAReadFailsAndGivesNoForgery` |
| C1 | Entries are found by the links from an anchor, so a page off the line cannot hide them. `ProofTest` |
| C1-moment, P4, P4-disputed | `aThiefAndTheSeatsThatMissedAPageSplitALogButNeverDisplaceThePage`, and [the limits](../docs/limits.md#reads) |
| C2, P1, P3 | A forgery has no proof, whatever is archived, and no read takes anyone's word on archives. `RepairTest.archivedPagesAreNotFetchedAgain` |
| C4, V14 | `ReadTest.aNodeThatIsCutOffGivesWhatIsFinalButNeverSaysThatALogEnds` |
| C6 | `RepairTest.aStandInRefillsItsStretchThoughTheAuthorIsGone`. `whereAllWitnessesMayLieALogOutlivesItsAuthorAndKeepers` |
| D13 | `aWitnessThatSawTheForgeryFirstNeverGivesItAndEndsWithTheFinalLine` |
| G1, P2 | `NewMembersTest.newSeatsThatAThiefReachesFirstLearnThePastBeforeTheyCount` |
| L5, P5 | `aHeadThatAllHeardAndOnlyALiarWasGivenLeavesThePastReadable`, `aPageWithTheRightParentThatLinksIntoAForgedPastMovesNoMark`. `pagesBeyondAGapDoNotHideWhereALogEnds` |
| O1-doubt | Each number is a log of its own: `aGuestsLogStaysItsOwnWhenItsKeyIsGivenASeatAndWritesThere`. The API names each by [`KEY-NUMBER`](explaining.md#a-logs-id): `LogIdTest` |
| Reads ask every seat | `FinalHeadTest.aHeadIsSoonFinalAndIsThenReadFromOneHolder` |
