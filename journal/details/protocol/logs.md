# The rules of a log, in detail

The corner cases and numbers of [these rules](../../../docs/protocol/logs.md), [as they stood](README.md) at `eb5c5eb4`.

This page says when a post is acknowledged, when a page is final, and what a read may give. N, f and W are as in [the protocol](../../../docs/protocol.md).
A stolen key is one of the f liars, and so is a machine that was restored from a snapshot. `model/logs.pml` [checks these rules](../../../docs/testing.md#the-model), and [the journal](../../two-ways-to-acknowledge.md) says why they were chosen.

| word | meaning |
|---|---|
| mark | The end of the chain of a log that a seat saw first. It is saved beside the seat's key |
| receipt | A seat's word to an author that it has synced a page's copy, its mark at that page, or the page as its final head |
| stored | The page has its copies and W marks, and leaves the author's tail |
| proved | W seats have the page on their chains. No rival can ever be proved |
| final | The page is proved, and an honest disk has the pages before it |

Every count is in `LogQuorums`, and `LogQuorumsTest` checks how the groups overlap at each size from 3 to 3,000.

| to | takes | of 7 | of 16 | of 3,000 |
|---|---|--:|--:|--:|
| store a page, or prove it | W marks, with the author's | 5 | 10 | 1,800 |
| acknowledge it at once | W + f marks, with the author's | 6 | 13 | 2,399 |
| make it final, or acknowledge it as final | W − 1 seats besides the author | 4 | 9 | 1,799 |
| take a final head on others' word | f + 1 besides the author, two at least | 2 | 4 | 600 |
| end a log, for a reader or after a reboot | W answers | 5 | 10 | 1,800 |

An author without a seat is not counted, so its heads take W. Up to 5 seats, where f is 0, a final head takes most of the other seats, and an end any half of all.

## Marks

**A mark stays on its chain.** *Threat:* a thief shows a seat a second chain, and the seat backs both.
*Rule:* a mark moves only to the next page of its chain, or to a final head. Across a gap it moves page by page, to what over f seats have marked.
*Exception:* when a fork is proved, it goes back to the last page that it has **pledged** by a receipt, an endorsement or an answer.
*Code:* `Line`, `MarkCatchUp`. *Test:* `StolenKeyTest`.

**A mark counts only once it is synced.** *Threat:* after a power cut, seats mark a rival of a page that a read has given.
*Rule:* receipts and endorsements wait for the sync. An answer to a poll says how far the mark is saved, and counts no further.
*Code:* `ReceiptQueue`, `Marks`. *Test:* `FinalHeadTest`, `SplitLogTest.aPageThatAReadHasGivenOutlastsAPowerCutOfAllAndItsRival`.

**A page is synced before its mark.** *Threat:* a liar has a page marked and not stored, and all lose power. Every seat then waits for a page that nobody has.
*Rule:* the spool and the vault are synced before any mark is saved. A failed spool is a failed disk, and a page that the spool refuses is not marked.
*Exception:* a mark may follow what an honest seat has marked.
*Code:* `Marks`, `ReceiptQueue`, `FileSpool`. *Test:* `UnsyncedPageTest`, `FileSpoolTest`.

**A seat remembers the first pages that are not proved.** *Threat:* just after a 200, a thief leads the two sides of a cut so far along two branches that they forget the page that they share.
*Rule:* besides its newest pages, a seat keeps the hashes of the oldest, 11 to 341 by the size of the mesh, and syncs them with its mark before each receipt.
*Code:* `Line`. *Test:* `SplitLogTest.aThiefWhoLeadsTwoSidesFarBeyondAnAcknowledgedPageMakesNobodyForgetIt`.

**A seat that is cut off pledges nothing.** *Threat:* it pledges a forgery of a page that the rest have stored.
*Rule:* after 10 s with neither heartbeats nor links of a majority, its receipts and endorsements wait until 2 s after it has them again.
*Code:* `Isolation`. *Test:* `StolenKeyTest.seatsThatKnewTheyWereCutOffGiveUpAForgedLineAndTheTrueOneTurnsFinal`.

**A seat without marks learns them first.** *Threat:* a new key, or one that has lost its marks, backs a rival of what its seat had pledged.
*Rule:* it takes each log from a head with so many endorsers as include an honest one of any final head, which is W at most. After a loss it ignores the checkpoints of its first 8 s. Until then it endorses no page of the log, and no read counts its answer.
*Exception:* a new key takes every log from its term's [closing](rosters.md). A forked log is learnt from a poll in which no seat but its author is off the chain.
*Code:* `Marks`, `CheckpointTally`. *Test:* `StolenKeyTest.seatsThatHaveLostTheirMarksMakeNoRivalOfAFinalPageFinal`.

## Writing

**A page is stored on f + 3 copies and W marks.** *Threat:* liars give receipts, and keep nothing.
*Rule:* the author and f + 2 other seats sync the page, in cells that have most seats, and W seats sync their marks. A receipt for a mark covers all earlier pages. Receipts for a page that still waits [lapse](route.md#receipts). A retry proves all this again.
*Exception:* an archived page is not stored again. Beyond a gap a holder gives a receipt for the copy alone, which pledges nothing. No seat stores a page below its mark without a proof.
*Code:* `Placement`, `Rounds`, `Holder`. *Test:* `HoldersTest`, `ReceiptsBeyondAGapTest`.

**Only the author and the witnesses keep a page's request keys.** *Threat:* the keys outweigh the entries, and only a retry needs them.
*Rule:* other holders keep the page that was relayed, and no receipt waits for keys. The author's own index, beside its key, says that a request is a retry. After a wipe it takes the page from a witness.
*Exception:* while no seat in reach has the keys, that retry gets a 503.
*Code:* `Holder`, `RepairedCopies`. *Test:* `RequestKeysTest`.

**A post is acknowledged once the honest seats can prove its page.** *Threat:* the liars deny their marks, and a thief gives a rival to the seats that missed the page. No count would then show which is true.
*Rule:* the page is stored, and one of these holds for it or a later page:

- **The fast path.** W + f seats have marked it, so W honest ones have. This takes one round trip.
- **The second path.** W − 1 seats besides the author have synced it as final, so over f honest ones vouch for it. This takes a checkpoint: about 0.7 s in simulation.

*Code:* `ReceiptTally`. *Test:* `SplitLogTest`, `SecondPathTest`.

**The author asks for final heads only when marks fall short.** *Threat:* a second receipt for every page would double their cost.
*Rule:* it sends `ASK_FINAL` to every seat, itself too, if a page has W marks and has waited 400 ms, if it hears fewer than W + f seats, or if its last page took the second path. A node that is behind waits 4.5 s for its marks, and in a mesh whose delay is over 0.8 s only the wait counts. It repeats the question after 1.5 s, and then every 3 s. For 4.5 s a seat then gives a receipt whenever its synced final head moves.
*Code:* `FinalRequests`, `FinalReceipts`. *Test:* `SecondPathTest`.

## In a cut

**Pages flow whether or not they can be acknowledged.** *Threat:* a cut leaves no side with W seats, and nobody pools an attack.
*Rule:* only the oldest twelve pages of the tail are on their way to the holders, and four once one has waited 4.5 s. Until then slow receipts put pages at most 400 ms apart. While that many wait, the author signs a page every 2.25 s, syncs it, and gossips it. The seats in reach tally and mark it as any other. Its post gets a 503, and a retry its numbers once the page is stored.
*Exception:* an author signs nothing while its tail has 16 MiB or 8,192 pages, once it has heard no majority for 40 minutes, or after a reboot until it knows where its log ends.
*Code:* `TailWindow`, `Tail`, `Isolation`. *Test:* `BlocksInACutTest`, `PostingTest`.

**A backlog is stored in order, at the mesh's pace.** *Threat:* at a heal, many authors' backlogs overload the side that had stayed `fresh`.
*Rule:* each page that is stored makes room for one more, up to 32, while storing takes under a second. All seats together send at most 8,000 such pages a second. A new post waits behind the backlog, and the node is not ready meanwhile. The verdicts do not wait: the refill fetches them, the newest first.
*Code:* `TailWindow`. *Test:* `BlocksInACutTest.aBacklogThatTakesLongToFetchLeavesTheLargerSideFresh`.

**Only its author knows that a page is stored.** *Threat:* an author that was put back fetches its later pages, takes them for stored, and leaves a gap.
*Rule:* it stores them all again, as far as a tail holds them.
*Code:* `Recovery`, `Tail`. *Test:* `model/logs.checks`.

## Final heads

**A checkpoint makes heads final.** *Threat:* a maker lies, or shows two faces.
*Rule:* each quarter second is one seat's turn to list heads, unless the turn before had a checkpoint. A list of all logs is due when a mark has waited 4 s, or after 8 s when idle, and comes once a second at most. A seat endorses one checkpoint a turn, except the heads that are off its chains or behind its final heads. A bad maker wastes only its turn.
*Exception:* of a log that has waited 20 s, half the makers list an earlier page, such as the one before a proven fork.
*Code:* `Checkpoints`, `CheckpointTally`. *Test:* `FinalHeadTest`.

**A waiting author gets two checkpoints a second.** *Threat:* with 40% away, dead makers use up a post's 4.5 s.
*Rule:* while an `ASK_FINAL` stands, each maker lists such logs, the next maker that is heard stands in for a silent one, and a heartbeat with the endorsement goes as soon as a page could.
*Code:* `Checkpoints`. *Test:* `SecondPathTest`.

**An honest disk has the way down from a final head.** *Threat:* a thief has a page marked and never stored, and no proof of the past can begin.
*Rule:* a witness endorses only what its disk has synced. The endorsers must include over f of the log's witnesses, or most.
*Exception:* without those, a seat that has an `ASK_FINAL` stores the pages itself, and then takes the head as final. Any read may use such a head.
*Code:* `CheckpointTally`, `FinalReceipts`. *Test:* `MostWitnessesLieTest`.

**Over f seats vouch for a final head.** *Threat:* the seats that took a forgery keep the true page from turning final again.
*Rule:* a node that polls takes a head that so many state as final. It also counts later final heads that are on its own chain. Seats poll a forked log whose mark is not final, ever more seldom, which brings enough of them to one head.
*Code:* `MarkPoll`, `SplitLogs`. *Test:* `SplitLogTest.seatsOfTheTrueLineAgreeOnOneFinalHeadForTheMisledToTake`.

## Reading

**A 200 has only proved entries.** *Threat:* two reads differ, or one gives a forgery.
*Rule:* a read proves any holder's pages against the final head. Beyond it, it polls every seat, and gives a page that W have marked. The author's signature counts as its mark. A local read does the same, at the author too, which needs no poll for what it has acknowledged.
*Exception:* none. A 503 has the proved entries, and what follows as `disputed`.
*Code:* `LogReads`, `MarkPoll`. *Test:* `SplitLogTest`, `ReadTest`.

**A log ends where W seats say so.** *Threat:* a short answer passes for the end.
*Rule:* their marks must be on the reader's chain. An author that is heard gets 2 s to object.
*Exception:* a seat that has lost its marks never says so, nor an author that is still asking where its own log ends.
*Code:* `MarkPoll`. *Test:* `StolenKeyTest.liarsThatDenyTheirReceiptsEndNoLogEarly`.

A poll that shows a rival of a page fetches it, to prove the fork. What stays impossible is in [the limits](../../../docs/limits.md#reads).

## Expiry

**A node deletes only what has aged while it ran.** *Threat:* a wrong date, even on every clock, or a roster that it has missed, makes it delete what should be kept.
*Rule:* a node counts the mesh's time only as far as its own uptime bears that out, and saves the gaps beside its key. Every 10 s a fresh node takes the earliest of three times: that since which it has counted a retention, a life before the floor of the certified history or the evidence, and the start of the oldest late outcome. The retention is the longer of the newest roster's and that in force. It deletes by the earliest of its last five such times.
*Code:* `Expiry`, `CountedTime`. *Test:* `ExpiryTest.aWrongDateOnEveryClockDeletesNothingAtOldSeatsOrNewOnes`, `LateOutcomesTest.thePagesThatADebtRestsOnDoNotExpire`.

**A page goes by its own stamp.** *Threat:* a thief backdates a rival, and the true pages before it go too.
*Rule:* a disk deletes a log from its start, up to the first page that is too new, is not proved, or is the final head's. It first syncs how far, and from then on counts those pages as archived.
*Exception:* it needs no proof of a page that it no longer has to hold.
*Code:* `Repair`, `ExpiredPages`. *Test:* `ExpiryTest.aBackdatedRivalThatIsNotYetProvedHidesNoGap`, `ExpiredPagesTest`.

**A header shows that the pages before it have expired.** *Threat:* liars pass a loss off as an expiry, or bring expired pages back.
*Rule:* stamps rise along a log. So a page that no holder gives has expired if a proved header, at or below the final head, has its previous stamp before the latest time that the node has let expire. That time is saved beside the key. If the present roster does not want the page either, the search ends at that header, and repair stores no older page but the final head's. Otherwise repair asks every seat, and keeps what it finds.
*Exception:* after a search in vain, the node takes a later time that over f seats state, two at least. It may have joined after the retention was lengthened. It deletes nothing by that time.
*Code:* `PageSearches`, `Expiry`. *Test:* `ExpiryTest.aLiarCannotPassLostPagesOffAsExpired`, `whatARetentionThatIsTakenBackHasNotDeletedIsRepaired`.

**No outcome is taken for a time that may have expired.** *Threat:* liars keep the pages with a seat's errors, and nobody has those with its right verdicts.
*Rule:* only a fresh node takes an outcome, and none that begins before the mesh's time less the retention. If the roster changed while the node was away for 30 s, it first asks every seat for its time of expiry, and waits for W.
*Exception:* an outcome that is in force has held its pages back, and may be renewed.
*Code:* `Expiry`, `LateOutcomes`. *Test:* `ExpiryTest.aSeatThatMissedAWholeRetentionTakesNoOutcomeForItsTime`, `LateOutcomesTest`.

## Holders, starts and repair

1. The author syncs each page into the **tail** beside its key, and sends it until it is stored. It never changes or withdraws one [`Author`]. In a cut it goes on signing, so each side pools its own verdicts [`TailWindow`].
2. A page is **stored** once f + 3 seats have synced it, so that three are honest, and W seats have synced its mark [`Placement`]. A seat's **mark** of a log is the end of the chain that it saw first.
   Its post is acknowledged once W + f seats have marked it, or W have it as final [`ReceiptTally`]. [The rules of a log](logs.md) say why.
   Each log has a public order of all seats. The first f + 3 and an eighth more are its **holders**: its author, its witnesses and its **keepers** [`Holders`]. They keep the whole log, as gossip brings it. Receipts [return through the relays](route.md).
3. Every few seconds one seat lists all heads in a **checkpoint**, and the others endorse those that match their marks. A head that W seats endorse is **final** [`Checkpoints`].
4. A read proves any one holder's pages against the final head. Beyond that head it asks every seat, and gives what W have marked [`LogReads`].
5. A start within the same boot writes on from the tail. Any other may follow a rollback, so it first asks every seat where its log ends [`Recovery`].

In more detail:

1. The tail holds [the pages that are not stored yet](logs.md#in-a-cut), which are acknowledged in order.  While storing is slow, small pages are signed further apart, up to 400 ms, and none goes twice in 2 s over a link that is up. A key without its tail counts, but does not write. Nor does a node that has been cut off or paused for 40 minutes, since a new roster may have lowered its allowance.
   A node takes from its clients 2,000 of confidence a second, with a burst of 5 s, and more only while all the new pages that it hears have under N times that. That bounds the new blocks at about 9,500 a second.
   Beyond 750 entries a second, a node refuses posts with 429 while it is behind, a block has waited 2 s for its certificate, or its covered time or last sweep is over 6.25 s old. For 10 s after that, or after an answer has taken half a second, it lets only as many entries wait as it stores in a second. If it was itself posting beyond that when it lagged, it resumes at 70% of its rate, and adds a tenth each second for as long as it still refuses any.
   So that honest seats never fill the evidence, each admits in 10 s at most 1/N of the stated memory that is free. Once half is taken, and the seats other than the f busiest hold more than the usual load, it keeps to 150 entries a second [`PostingRoom`].
2. A log's order has its author, its witnesses, and then the other seats by their distance on a ring, where a new key keeps its seat's place. Receipts and polls take [the route](route.md). While an author is behind, a timeout is 1.5 s longer, and up to 10 s if the seats whose frames wait would suffice. Once a page has its marks, the next seats of the order stand in for silent holders, and after two timeouts f more. So does one seat in each cell that has no keeper left. A retry's answer says whether the page has expired. A new key signs no request with an idempotency key until it has read the last hour of its seat's earlier logs from their holders, and answers a retry of those with their log and numbers [`FormerRequestSearch`]. Of pages that come without their keys, or lie between a closed log's proved head and the marks of W of its seats, it refuses each request whose entries they all have. If pages are lost, or the end is unknown after 20 s of being fresh, it refuses all that it does not know. It searches again meanwhile, which never takes back what a search has shown, and stops refusing after an hour of being fresh. A key that begins with the node's id is new. A holder also stores pages that it has only heard.
3. After a reboot a node first asks every seat where its log ends, or takes an operator's word, or the policy's if that was given since the start. It asks again after 0.5 s, or 10 s more while that seat's frames wait. Of any W seats, more must answer than can be liars. A seat with a lost tail, or one found to be an old copy since the asker's last page, counts only if all answer. A lost tail is rebuilt from a copy without pages, which the data folder gets every 5 s.
4. Below a gap a proof starts from an earlier final head: the node's own, or one that over f seats vouch for, two at least and not the author. A holder vouches for the pages that it has proved against any final head.
5. A holder **repairs** what it should keep. It stops waiting for pages only if every seat lacks them, or the silent ones and the author can all be liars; for its own log only the former. It waits no longer for a page's request keys. It leaves out what over f seats have archived, three at least; if no holder is silent, over f or over half as many as the witnesses will do. It searches again wherever one of their archives ends. It repeats their word from then on. Only a log's author and witnesses keep its requests' keys. There a page without them is completed from the other holders, and counts as missing while a fifth of them are silent. It waits for a sync after each MiB. Every 5 s a fresh author asks the next of its witnesses for a random page that has been stored for 30 s and is too new to be archived. One that fails twice running, while storing is quick or the witness before has passed, is warned of. Nothing else rests on these **spot checks**.
6. A search for pages asks the witnesses and the author first. A read or a repair then asks all keepers, and then every seat; any other search as many keepers as there are witnesses, at random. A log whose requests' keys nobody had is searched that widely for them ever more seldom.

## Explanations

No decision depends on these. To **explain** a prefix, a node asks the logs' holders to scan for its verdicts: at the moments that its evidence names, or else around the quorum's time. If that shows no quorum, it tries the earlier rules under which it has run, and the life before the block began.
A holder reads 512 KiB a tick for all askers, at their expense, and first for whoever has had least; those counts halve each minute. What is missing goes to other holders, for up to 5 rounds of a minute.
To search a log, a node first finds its end as for a read, or else stops at the final head and calls the answer incomplete. It asks three holders for each next page that names the prefix, proves each against that end, and goes as far as two have come.
Every question names the last page that the asker knows of, and a holder that lacks it says so.
