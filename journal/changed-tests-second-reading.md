# A second reading of changed tests

*Status: a check. Subject: testing.*

A model that wrote none of these changes read their diffs. It planted no fault to see a test fail, so each verdict rests on reading alone.

## Less strict, and not repaired

| Test | What it no longer shows |
|---|---|
| `KeyReplacementTest`, the late renewal | It published the renewal and demanded that nothing came back. Now it asserts `isRevivedBy` and publishes nothing. Only `PolicyCommand` calls that method, so no node is shown to withstand a renewal that another client posts |
| `KeyReplacementTest`, the key that is added again | It shows that `PolicyKeys.applyTo` makes no such roster, but not what a node does with one |
| `CustodyTest`, the sponsor's loss of power | The sponsor now waits for peers, which gives its own disk time. An answer that did not wait for that disk might pass. It needs a slow disk |
| `UpgradeTest.archivesAreRead` | It demands the same entries, but then an error, since the recording is cut short. It reads no old archive to a clean end |

## Changed with a reason

| Test | Verdict |
|---|---|
| `LateOutcomesTest`, more debtors than can be liars | It allows 1 s more, and demands the same figure of every node instead of one. Accepted: nodes need not learn at the same instant |
| `LateLiftsTest`, `WrongClocksTest` | They filter on the answer's mark instead of the node's. Marking everything would pass those cases, but two new ones demand unmarked answers. Accepted |
| `MeshClockTest`, `FreshButWrongTest` | Each lost only an assertion of a wrong answer. `WrongClocksTest` and `AcknowledgedAcrossACutTest` have cases for those bugs |
| `FreshAfterOldSeatsTest`, `CutVoteAfterDowntimeTest`, `NewMembersTest` | The same assertions, with more lost or withheld |
| `LiveAllowlistTest` | A deleted file no longer empties the list, and has a case of its own. The obstacles moved to the key folder |
| `HashTablesTest` | It exempts `JournalScrub`, whose keys are offsets in the node's own file |

## As strict or stricter

`StaleWeightsTest`, `StolenKeyTest`, `PrivateSampleTest`, `HiddenPagesAfterAnOutageTest`, `FewWrongClocksTest`, `HiddenAccusationsTest` and `OwedLiftsTest` asserted a bad outcome, and now demand the right one, some as known bugs. `ArchiveKeepsTheRecordTest`, `LogCommandTest`, `ArchiveCommandIT` and the bouncers' cases of `DeviceDriftTest` keep their assertions and add more.

## Not read

The sensor's tests, the replacements of the two BIRD cases, `BouncersTest`, `BouncerRoutesTest`, `BouncerIT`, `SelectionTest`, `EnforcerTest`, `BlackholesTest`, `ListedPrefixesTest`, `DailyCommandsIT`, `ShownBlocksTest`, `LiftsTest`, `FrozenMeshTest` and its liars, `LaterVersionTest`, `PaddedCertificatesTest`, `CrowdedVotesTest`, `MemberRecordsTest`, `growth-two-founders-down.py` and `model/certificates/checks.py`.

After this reading, both cases of `KeyReplacementTest` were made to ask a node again, which now refuses, and `CustodyTest` got a slow disk. `UpgradeTest.archivesAreRead` reads to a clean end again, and the error has a case of its own.

## A later reading: `9324ebbe` to `63a239a8`

Another model that wrote none of the changes read every test, judge and scenario that lost a line, and ran some old assertions on the new code. One cost was taken as accepted: a 200 needs the marks of about 60% of the seats.

### Put back

`ScriptedMesh.giveToMost` let any post of four scenario classes go without a 200, even in a whole mesh. It demands one again wherever the author reaches enough seats. All 71 cases pass.

### Less strict, and the old form fails

| Test | What it no longer shows |
|---|---|
| `DeviceDriftTest.soDoThoseThatStartedBeforeTheNodeDid` | The known bug unseen-replicas was deleted, but replicas whose starts the node has never seen still miss bans. The replacement lets it see them, and the rest became a limit |
| `TakeoverTest.rotate` | New keys get the old history too. With the data folder alone, seven new keys with one seat down do not settle in 60 s. That is the cost of [new-key-on-old-backup-votes](bugs/new-key-on-old-backup-votes.md) |
| `WrongClocksTest.norDoMostClocksIfTheirOwnDisksRefuteThem` | An ended block may stay, marked, until more clocks are right |
| `BlockCheck`, `HoldCheck` | In every scenario a block may outlast its end, without bound, if the node itself says that it is in doubt. With both excuses taken out, `long-sleep` alone of `SeedSweepTest`'s 53 cases fails, so they are wider than those need |

### Less strict, by reading alone

| Test | What it no longer shows |
|---|---|
| `StolenKeyTest.noLocalReadGivesAForgeryAtAnAcknowledgedNumber` | It lost its mark of a known bug and moved from 7 seats to 11 and 16. At 7 the forgery is still given, as provisional |
| `AcknowledgedAcrossACutTest` | The cut of 8 s has 17 seats and none down. Its other two cases demand nothing if fewer than four posts get a 200, which the accepted cost now ensures |
| `Story.capture` | It loses every `ASK_SIGNED_CLAIM`, also between honest seats. The old cases are kept, but none of them shows that pull beside liars |
| `KeepersTest` | Progress is shown at 101 seats, no longer at 3,000. What it demands of safety is stricter |
| `PageCacheTest` | That the greediest log loses its pages first has no counterpart in `SavedPagesTest` or `FileSpoolTest` |
| `NfdumpReaderTest` | A lone packet of 64 bytes without flags no longer counts as refused |
| `EnforcerTest` | After an outage of over a lease, a list is emptied only once the node has caught up |
| `MeshClockTest` | After a start on fast clocks any agreed time passes. `WrongClocksTest` demands the block |
| `LiveAllowlistTest`, `rebuilt-then-backup-loses-allows.py` | A backup may bring back an allow whose removal no disk knows of |
| The simulator's judges | A retired key may refuse as not durable, a cut-off node goes by its own weights, and `any-roster` allows a log without a known end. On the whole they are [stricter](stricter-judges.md) |
| The rig | Its seats write pages and keep-alives no more often than real nodes now do, so its figures do not compare with older ones |
| Planted bugs | `follow-the-clocks` has 20 seeds of `long-sleep` for 10 random ones, and `acknowledge-before-fsync` puts its sync off by up to 2 s, so both are easier to catch |

### As strict, apart from the accepted cost

All the others. `FreshButWrongTest` waits 5 s for a 503 where it waited 4 s for a 200: 4 s fails, and its cut still ends at 8 s. `RecentTest` follows the table's new rule exactly. `lab/promises` is stricter.

Against `32a8cf83`: `BouncersTest` and `BouncerRoutesTest` keep their assertions, `SelectionTest` and `StartTest` are stricter, and `PrivateListTest` moved into `ListedPrefixesTest`. `DeviceDriftTest`'s two BIRD cases moved to `EnforcerTest` and `SelectionTest`, and its six replicas now have a connection each. The other four classes are above.

### Not read

Most new tests, most additions to files that lost no line, `extremes.py`, and the earlier list's files that are not named here. Changes to tests that are newer than `9324ebbe` were read only for `DeviceDriftTest` and the allowlist. No planted bug, model check or script on real processes was run.

### Changes that came during this reading

Three are less strict. `InheritedLogsTest.onceItIsFinalSevenSeatsWriteAndReadToTheEnd` waits 180 s, not 45. `any-roster` gives new keys the old history, since seed 33 at 7 nodes waited without it. `lab/promises` lets a stale node keep a deny that has been removed.
`ClaimLogTest` and `ArchiveTest` are as strict, and `retired-site-loses-entries.py` moved to 12 seats by the accepted cost. Nothing after `750fb1bf` was read.

## `StolenKeyTest` in `fca39257`

A third model, which wrote none of it, read that change. It is less strict in one place: once the fork was proved, the misled seat had to answer 503, and now it gives the forgery as provisional.
The old demand is kept as the known bug local-forgery, and the true holders now owe their entries, so the trade is stated. Accepted, but for one thing: the passing case demanded the forgery, so no fix could have passed both. It now takes a 503 too.

## Made strict again

| Test | Now |
|---|---|
| `BlockCheck`, `HoldCheck` | A node's doubt excuses only the time for which the simulator had every honest seat suspended or down, one at least suspended, after the prefix's first verdict. Every node is checked, where one was. The plant `doubt-without-cause` shows it |
| `AcknowledgedAcrossACutTest` | Each case demands its number of 200s. Three have all four: on the larger side of 16 seats, and on one side and both of 17 |
| `Story.capture` | It loses nothing. The tests in which liars choose the endorsers lose the pulls themselves, and two run both ways |
| `InheritedLogsTest` | It waits 15 s, and then for the first checkpoint with an even hash, which must end the old counts in 3 s |
| `lab/promises` | A stale node may keep a removed deny only until it has been current once, and never as a pooled block. A new plant shows it |
| `TakeoverTest` | All six cases also run with the data folder alone. Five meet the old demands. In the sixth nobody may be fresh until the last seat is back, and the rest is the same |
| Planted bugs | `acknowledge-before-fsync` is the old patch again, which the simulator catches. The eased one is `put-the-fsync-off`. `follow-the-clocks` is caught by its ten random seeds again |

`any-roster` still gives new keys the old history, as the manual does.

## A second reading: `497b4549` to `e0e3773b`

A model that wrote none of these changes read the diffs of the tests that their authors listed. It planted no fault, and ran only seed 930725.

| Test | Verdict | Why |
|---|---|---|
| `SeedSweepTest.aBlockOutlastsAOneWayCut` | **Weaker** | The seed was deleted, though it passes (930725, 7 nodes) and needed only its mark taken off. `OneWayCutTest` demands the block after a cut within a life. After a longer one it demands the opposite, for a verdict that got no 200 |
| `Reference.needsUnreachedVerdicts` | Weaker, with reason | The excuse is wider in every seed. But a vote that was never signed can bear out no block, so the judge was wrong |
| `theft.py`, stolen-after-a-cut and -tie | **Weaker** | The old demands are now made of 5 of 7 seats, with one more page. At 4 of 7 a 503 with the true branch passes, and so does a marked local forgery. The old demands stay as known bugs in `StolenKeyTest`, but not on real processes |
| `RosterScript.mostLeaving` | **Weaker** than the workload that failed | It was narrowed after seed 54 failed, which the rule forbids. The bug is listed. Without liars the limits are as at `497b4549` |
| `WitnessAuditTest.theNextSeatOfItsCell…` | **Weaker** | Deleted with its feature. Nothing in that class takes its place |
| `wire.read_log` | Slightly weaker | After 20 s, any answer of under 500 entries ends the read as a 200, whether or not the log grows. A 503 at the log's end is then missed. A read that lacks acknowledged entries still fails |
| `StolenKeyTest`, the misled seat's local read | Slightly weaker, with reason | It takes a 503 too, which the known bug's case demands. An unmarked forgery still fails |
| `EvidenceStoreTest.verdictsPastTheirLife…` | Slightly weaker | The same assertions, but nothing is filed under the limit any more. The old order could have stayed beside it |
| `MemberRecordsTest.aPlaceThatIsGivenToTwoKeys…` | As strict, on another workload | The old assertions run with `PLACES` lost, and agreement is then demanded. That no `ASK_MEMBERSHIP` goes out is not checked after settling |
| `FloodTest` | As strict, with another limit | The same flood and assertions in a quarter of the room, so that it still overflows. Two new cases have a flood that fits |
| `StuckOrTwiceTest.seatAGuest` | As strict, with another set-up | The same assertions. Seat 1 is down so that it still does not know the guest |
| `EvidenceStoreTest`, the flood | Stricter | The old case lost its mark. A harder one is the known bug |
| `KeyReplacementTest` | Stricter | Two more cases, and one mark less |
| `InquiriesTest`, `FormerRulesTest` | Stricter | Both cases moved unchanged, and one lost its mark |
| `InheritedLogsTest` | Stricter | The first even checkpoint must do. The longest wait is 198 s, where it was always 180 s |
| `AcknowledgedAcrossACutTest` | Stricter | Each case demands its number of 200s, and three reach the check of freshness, which the old two skipped |
| `Story.capture` | As strict | Seven classes lose the pulls themselves. The others now run only with pulls, which is another workload |
| `theft.py`, the wait for the probes | As strict | More entries are owed |
| `pinned-bytes.txt` | As strict | No old bytes changed. The decoded text has new fields, and two messages are added |

Seed 930725 has been put back since. Nobody else has read the later changes to `MemoryFolder` and `FileSegmentLogTest`, in `dcfb2d5d`.

## The last changes

A model that wrote none of them read these diffs.

| test | verdict | why |
|---|---|---|
| `Referee` | **Weaker** | After a large retirement with liars, it excuses as many unrepaired logs as [no node can end](bugs/silent-seat-bars-takeover.md). It compares a count, so a stuck honest log can hide there. The workload is wide again |
| `QueuedRenewalsTest` | Weaker at 128,000 | It takes a mark for a right answer. The old demand has since been put back as a known bug |
| `LocalBlockCheck` | Looser, with reason | A `local` block may outlast a new key on the same machine, within its life |
| `HonestTrafficTest` | The same assertions, another input | A second try from the same port is now one try |
| `ConsoleTest` | The same bound | It is measured once all blocks are certified |
| `ForgedPacketsTest`, `ExporterQuirksTest`, `RecordedMesh`, `Colluders` | As strict | Only inputs changed |
