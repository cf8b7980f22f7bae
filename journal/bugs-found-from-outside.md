# Bugs found from outside

*Status: deleted design. Subject: testing.*

`52a0110` passed its 10,000 seeds and its hour on real processes. New clients and hostile peers then broke all four promises.
[Earlier bugs](bugs-found.md) are listed apart. Three habits account for most of these:

- **We wrote a bug down as a limit,** and stopped looking at it. Some tests even demanded the wrong behaviour.
- **The checks asked that nothing wrong appear,** and excused a mesh that had stopped, or had sunk its own seats.
- **Nothing measured work,** so a frame could cost minutes and break no invariant.

## The roster

| bug | why no check saw it | fix | test |
|---|---|---|---|
| Retiring a liar handed it a block and a lift | The simulator retired only honest seats, and two tests demanded that a call be judged by the old roster | [One roster, one sum](roster-in-force.md) | `RosterInForceTest.retiringLiarsGivesThemNeitherABlockNorALift` |
| A mesh that grew could never block again | Seeds added one seat at a time, and a block was due only at the weights that nodes showed | A seat waits for a stated time, then weighs like a founder | `RosterInForceTest.aMeshThatGrowsSixfold...`, `ClusterCommandIT` |

## Logs and their copies

| bug | why no check saw it | fix | test |
|---|---|---|---|
| A second restart of a wiped node forked its log: gossip had put its old pages on the disk, which then no longer looked behind | The island test restarted the author once, seeds rarely draw an island of witnesses, and the Spin model had no islands | Most witnesses must answer after every start, whatever the disk or the links look like | `LostDiskTest.aWipedAuthorWaitsForItsIslandAfterAnyNumberOfRestarts`; `scripts/model` |
| The same with a copy of the disk from the moment of the cut, or with a log that nobody in reach had heard of | The first was written down as a limit, not as a bug. Every test began after some heartbeats had spread | The same rule | `LostDiskTest.soDoes...` (two); `scripts/model` |
| A page sealed on stand-ins that were cut away at that moment was forked after a wipe | Written down as a limit; no seed cuts at a seal | The sample stores a copy of the draft before the seal | `LostDiskTest.aPageWhoseStandInsAreCutAwayAsItIsSealedIsSealedAgain`; `scripts/model` |
| After growth from 5 seats to 30, or a shrinking from 9 to 5, enough answers included no holder of the last page | Seeds changed the roster by one seat, and the model has one roster | The count is met in each roster under which the node may have sealed; the seats that are left make up for retired ones | `LostDiskTest.anAuthorWaitsForThoseWhoWereAMajorityBeforeTheMeshGrew`, `...AfterTheMeshShrank` |
| With 5 of 7 back nobody could write, only the enrolment keys helped, and the README said 70% | Every restart drill brought all nodes back, and no test held the README's number | `repmesh recover --disk-is-current`; the status names the silent seats; true numbers. Writing by itself with 5 of 7 is shown to be unsafe | `RecoverIT`, `AttestedDiskTest`, `RecoveryTest.aStartingNodeNeedsThisManySeatsUpWithItself`; `scripts/model` |
| In a mesh of 3, entries were acknowledged on top of pages that had two copies, so two lost disks left a gap | Seen by an audit and written down as a limit; the checks count only an acknowledged page's own copies | The third node takes missed pages in order, and a seal waits for it while it has a link | `ThreeSeatsTest` |
| Brought in by the new repair: A recovery that found a draft waited for ever for the seal before it, if only its damaged disk had held that | Found by seed 246 at 3 nodes | A later draft proves the page before it, which is signed again | `RecoveryTest.aPageWhoseSealIsLostIsFoundByTheDraftAfterIt` |
| Replacing disks one by one lost history: a wiped node looked well long before it was repaired | The simulator waited for repair by looking at the disks, which no operator can, and its logs came back in one fetch | `repaired` in the status, a warning, metrics, an alert, the console and the runbook ([repair](repair.md)) | `DiskReplacementTest`, `DiskStateTest`; the invariant `REPAIRED_MEANS_ON_THE_DISK` |
| Repair of honest logs was held to a limit meant for made-up ones, 57,000 entries a second | No test had a log longer than the limit's burst | Pages that more seats claim than can be liars are fetched from all holders at once, fewest copies first | `DiskReplacementTest.everyDiskIsReplacedInTurnWithinSecondsAndNothingIsLost`, `BackfillTest` |
| New witnesses asked only each other for a retired log, and took it to be empty | The simulator added one seat at a time, so some old witness always stayed | A log with no news is asked for at every seat | `DiskReplacementTest.newWitnessesGetARetiredLogFromFormerOnesBeforeTheySayRepaired` |
| A log with too few copies, or a lost stretch, showed nowhere | Only the checks counted copies; no node did | `short_of_copies`, a warning, a metric and an alert | `DiskReplacementTest.aLostStretchIsShownForGoodAndWhatFollowsItIsStillRepaired`, `DiskStateTest` |
| `node --check` passed a key with no seat, a retired key, another seat's key, a data folder of another mesh or format or that is no folder, a broken allowlist, an address that the machine lacks, and one port used twice | It was tested only with good files | It goes by the start's own rules, with the roster in the data folder | `StartCheckTest` puts each case to both the check and a start |
| `/readyz` stayed 200 on a full disk | The probe's tests varied only the condition and the core's silence | It fails while the disk cannot be written | `DiskStateTest.aFreshNodeIsNotReadyWhileItsDiskIsFull` |

## Staying fresh

| bug | why no check saw it | fix | test |
|---|---|---|---|
| A seat that could not write had no heartbeat and looked dead, so restarts during an outage made every node stale and stopped all blocks. | The simulator called a node connected only if it reached a majority that could write, which excused exactly this. | When most logs are silent, a node asks their authors where they end ([more](silent-seats.md)). | `SeatsThatCannotWriteTest`, `SilentSeatsTest` |
| A starved or repeatedly paused node said `fresh` while it lacked a block for 12 to 18 s. | It was known and listed as a limit. The simulator owes a block only to a node that has run for 10 s on end, and never asked a paused one. | A node whose ticks are late says `stale` once its decisions are 8 s old, from its first answer ([more](freshness.md#a-starved-node)). | `StarvedNodeTest` |
| A confirmation whose retry was refused with "Nothing was logged" was sealed after a restart, while its author was syncing. | The simulator excused every draft from before a restart, looked only at `stale` and not at `syncing`, and held a refusal only against its own try. | The draft is replaced as the node turns stale. A recovered one waits until it is fresh. "Nothing was logged" is said only if it holds for every try ([more](refused-confirmations.md)). | `StaleConfirmationTest`; `ONLY_A_FRESH_NODE_CONFIRMS` has no exception now |
| A retry got 429, "Nothing was logged", while its first try was waiting to be logged. | The same: a refusal was held only against its own try. | It gets the 503 that says the outcome is unknown. | `StaleConfirmationTest` |
| Large snapshots from one liar, asked for or not, put off a small mesh's comparison of blocks for up to an hour. | The comparison only mends rare splits, so no invariant notices that it has stopped, and the simulated liars sent only small snapshots. | The pause follows the size that more answers reach than can be lies. | `JunkSnapshotTest` |
| A restarted node dropped a real block if the peers that answered had lost their disks and an accuser had since been discredited or retired. The lift that a replay once reported was not reproduced, and may have another cause. | No seed joined lost disks at most of the answering peers with a block that the news could not make again. | A block from the disk is given up only if its votes are gone ([more](restored-blocks.md)). | `RestartKeepsBlocksTest` |

## Credibility

| bug | why no check saw it | fix | test |
|---|---|---|---|
| One honest confirmation of spoofed prefixes, echoed by the liars, took every fooled seat to 0.001 for good. So did a bad rule that honest nodes put right. | The arena showed bait sinking seats to 0.65, and it was written down as a limit. Its attackers were seen so widely that they were still blocked. The simulator asked for blocks only at the weights that nodes showed. | The debt that more seats share than can be liars is written off each minute, and comes off once more where weights are made. An alert says so ([shared mistakes](shared-mistakes.md)). | `SharedMistakeTest`, `FooledFleetTest`, `LiarsCannotSteerIT`, `THE_MESH_KEEPS_ITS_WEIGHT`, the arena's `fooled` |
| Liars with one honest seat could take every lone confirmer's say, after which nobody could be caught. | The checks looked at credibility, never at say. | The same write-off for confirmers. | `SharedMistakeTest.liarsWithOneHonestSeatCannotTakeEveryConfirmersSay` |
| New seats started at 0.17 and together weighed at most 2%, while each raised the bar in full. | A test demanded just that, and `LIARS_SINK_NOBODY` left out all but founders. | A seat that counts weighs by its record alone. The invariant covers every honest seat. | `TrustTest.newSeatsWeighLikeFoundersHoweverManyTheyAre` |
| Retiring a slanderer in the middle of a tick shrank the trim before its opinions went, which charged an honest seat. | No test of credibility retired a confirmer. | They go in the same call. | `SharedMistakeTest.aRetiredSlanderersOpinionsGoInTheInstantInWhichTheTrimShrinks` |
| A retired seat's confirmations used up the errors that others could find, which hid a liar. | The same. | Only seats that count form opinions. | `SharedMistakeTest.retiredSeatsConfirmationsNeitherConvictNorUseUpWhatOthersFind` |

## Sensors and enforcers

| bug | why no check saw it | fix | test |
|---|---|---|---|
| After a lift, nodes whose own sensor had accused stayed `local` and kept dropping packets | The enforcing node in `NftablesIT` reported nothing itself, and the simulator checks only `block` | An own verdict stands only until a newer quorum of clears. A retry is as old as its first try. Replayed verdicts count once the node is fresh or stale | `LocalDecisionTest`, `NftablesIT`, `EnforcingApiTest` |
| `blocks` and the console did not list local blocks | Every test of the lists made a pooled block | `?local=true` adds a second list, which both show | `ConsoleTest`, `NftablesIT`, `EnforcingApiTest` |
| One forged nfdump record gave 0.95 and a confirmation | The tests' forger sent only the client's packets, and a reader test asserted the wrong rule | A visit to a honeypot needs both directions of one connection | `ForgedPacketsTest` |
| Zeek's `resp_bytes`, notices on requests, alerts resting on the accused's own packets, and conversations between two strangers all passed for proof of a handshake. Found by reading | Nobody had asked, for each field, who sent the bytes behind it | Only data or a FIN from our own end gets 0.8 or more | `ForgedPacketsTest` |
| Decoy watches delayed a partner's confirmation by 980 s | Decoys were tried on the second look only | Blocks have their own queue, and among watches prefix lengths take turns | `DetectorsTest` |
| A partner confirmed for a watch was not confirmed again when it was blocked within five minutes. Found by reading | The sensor did not tell a block from a watch, so no unit test could | A block is always confirmed afresh | `DetectorsTest` |
| Forged scans could fill the outbox, which paused the log and all confirmations. Found by reading | A full outbox was tested as backpressure, with one kind of entry | Weak verdicts give way, and a live log drops the oldest | the sensor's `OutboxTest` |

## The cost of a frame

| bug | why no check saw it | fix | test |
|---|---|---|---|
| One unsigned roster with colliding keys stopped a node for minutes | The fuzzers looked for crashes in small inputs, and the simulator does not see CPU time. A frame was decoded before anyone was charged | A frame is paid for by size before it is decoded; rows are checked after the signatures, in ordered sets | `CostRegressionTest`, `SignedRosterTest.rowsAreLookedAtOnlyOnceTheyAreKnownToBeSigned`, `HostilePeerTest.aFrameThatIsNotPaidForIsNeverDecoded` |
| One prefix at many ages stalled the mesh | The test of a seat that repeats itself told its verdicts only in the order of time | Redundant verdicts are dropped in any order of arrival | `PoolPropertiesTest.aSeatThatTellsOnePrefixAtManyAgesIsHeldAsAFewVerdicts`, `CostRegressionTest` |
| A page of one item could be padded to 479 kB, and was relayed and stored | The fuzzer checked that a value survives being written again, not that the bytes do. Tests themselves padded pages with junk | One valid encoding, checked by followers and witnesses; the allowance counts bytes | `PaddingTest`, `CostRegressionTest` |
| News was decoded before its seal was checked, and a refused page cost its sender only its size, at as little as a bit an item | No check measured work | Seal first; the sender of a refused page pays for its items | none of its own |
| A twin guest that forked left honest nodes swapping papers for ever | The simulator's twins never forked, and nothing checked that papers settle | The proof travels with its invitation, and counts only against that key | `TwinGuestsTest` |
| Confirmations of IPv6 prefixes with one hash code made credibility's tables quadratic; the enforcers' tables were open to the same | No test chose prefixes that collide | Salted tables, and a list of the classes that may make any other | `CostRegressionTest`, `HashTablesTest`, `SaltedMapTest` |
| Called prefixes with one rank made a row of the docket quadratic | The same | A long row becomes a tree | `CostRegressionTest`, `DocketTest` |
| A pull could have a node read its large pages hundreds of times and pay only for an empty answer | Only answers were charged, not the search for them | Reads are charged to the peer, and a pull stops after 1 MiB | `CostRegressionTest` |
| Relayed pages and heads of unknown reporters were put in tables and queues | Nothing measured what waits | Pages of unknown logs are dropped first; waiting heads are no more than the logs known | none of its own |

## Found in the mended code

Three independent reviewers, told only the promises and the threat model, then attacked it: two with the source and the liars' keys, in
the simulator, and one from outside, on real processes. The simulator's new episodes found the rest.

| bug | why no check saw it | fix | test |
|---|---|---|---|
| A cut of 11 minutes that healed in two steps left the island fresh without a block, for good | Above 32 seats no seed was that long, and smaller meshes compare all the time | A new comparison when a fifth of the seats come back into touch | `LongCutTest` |
| A twin guest's call, which one node alone could read, kept that node from calling its block | No trick joined twins with notices | Only seats that count are heard | `AgreementTest.aGuestsCall...` |
| A replaced key could vote until its successor's first page, or fork with no grant made for it | Only honest keys were rotated, and their successors started at once | Verdicts are filed under their key | `JudgementTest`, `RetirementsTest` |
| A founder that restarted after a growth held its older blocks against the new floor | No test restarted a node after a growth | It asks its sample instead | `RosterInForceTest.aFounderThatRestarts...` |
| Seats that counted before they had started caught up from each other, and said fresh with no blocks | Three seeds in 10,000 | A catch-up needs the oldest seats, or seats that have caught up | `RosterInForceTest.seatsThatCountBefore...` |
| New seats took a block without its lift, since the two times were merged apart | It needs few holders: about one seed in 1,300 | A quorum leads only if it leads at enough peers | `SnapshotTest.aQuorumThatPeersHoldOnlyAsOvertaken...` |
| A retired majority never heard of it, and went on acknowledging | The simulator killed whom it retired | They are handed the roster first | `RosterInForceTest.aRetiredMajority...` |
| With one of three seats down and one clock wrong, a node that restarted never learned the time | A node counted as connected only through seats that could write | It takes the time from peers that have kept it | `WrongClockTest` |
| Brought in by the shared debt: a liar, or a node's own replay, could lift other seats' weights at one node, which then blocked alone | It takes a long run and a verdict near 21% | A rise waits 7 s, and a replay adds nothing to adopted charges | `PoolTest.aWeightThatRises...`, `RestartTest.aReplayThat...` |
| The simulator could not find retiring liars, a second restart, restarts in an outage, growth or echoed confirmations | Its faults were single, and the roster changed by one honest seat in a settled mesh. "Connected" counted only seats that could write, and a block was due only at the lowest weights shown, so a stopped or sunken mesh owed nothing | Episodes in ordinary seeds, and checks that follow from the rules ([how](simulated-episodes.md)) | `SimulationTest`; planted: `count-retired-seats`, `count-only-writers`, `forget-the-hold` |
| A new key for a forked seat brought the forked key's verdicts back, and one node blocked alone | Only honest keys were ever rotated | Verdicts are filed under their key | `JudgementTest.whatAKeyHasSaidCountsForNothingOnceItIsReplaced` |
| A node's own opinions undid each alignment of credibility; it stayed up to 18% off on a seat and blocked alone | The tests of alignment used outcomes with a quorum, never opinions, and it takes a verdict at exactly 21% to show | An excess over the peers' median that shows twice running is discounted (up to 32 seats) | `RestartTest.aNodeWhoseOpinionsStayHarsherThanItsPeersComesBackInLine` |
| A wiped node said `repaired`, with no warning, while a cut hid the last pages of its log | No test wiped a node and moved it across a cut | It names its own log as short of copies until it can write, and then checks every log again | `DiskReplacementTest.aWipedNodeWarnsWhileACutHidesTheLastPagesOfItsLog` |
| Above 16 seats, one liar in a bare majority of witnesses forked a log whose author had a lost or old disk | It was written down as a limit. The island tests and the model's islands had no liars | The silent witnesses and one liar must be too few to have sealed; a fifth of the witnesses may lie if the disk is known to be behind. [Narrowed, not closed](lying-witnesses.md) | `LostDiskTest.liarsAmongABareMajorityOfWitnessesCannotHideThePage` |
| Brought in by the new repair: Above 80 seats, a lying author with most of its witnesses could fill a disk at repair's speed, or keep a node unrepaired for good | Repair met liars only in small meshes, where witnesses outnumber them | A budget of the log's allowance times the age of the mesh, kept on the disk; an hour's wait at most, then a warning | `HistoryBudgetTest` |
| Brought in by the new repair: A node said `repaired` while it could not find the end of its own log | The test accepted a warning in its place | Its own log counts as left until then | `DiskReplacementTest.aWipedNodeWarnsWhileACutHidesTheLastPagesOfItsLog` |
| Liars who were most of a log's witnesses had requests acknowledged on one disk, once the honest seats had been silent for 400 ms. | It was written down as an assumption, and one seed in 10,000 broke it | Receipts must outnumber the liars, of the mesh or of a private sample that only widens ([three copies](three-copies.md)) | `CapturedWitnessesTest`, `KeepersTest` |
| A new seat gave a log other witnesses while its last pages were on an island, and the wiped author forked. | It was a documented limit, and needs a wipe, a cut and a new seat at once: one seed in 10,000 | A start also waits for the witnesses of recent rosters | `LostDiskTest.anAuthorWaitsForThoseWhoWereItsWitnessesBeforeTheCellsMoved` |
| A draft overwrote the one before while that page was not synced. Power losses and a wipe left no record of the page, and the author never wrote again. | Two disks must each keep a later write and drop an earlier one: one seed in 10,000 | A holder syncs the page first | `WitnessTest.aDraftIsNotOverwrittenBeforeItsPageIsSynced` |
| A wiped author whose witnesses were all liars waited for ever for its own heartbeats, and took no request with a key. | It needs over 80 seats, the wipe of the victim and liars who withhold pages: one seed in 10,000 | Pages without entries are passed over, and the last is rebuilt from its news | `CapturedWitnessesTest.aWipedAuthorKnowsARetryThoughItsWitnessesKeepItsHeartbeatsFromIt` |
| After a large growth, new seats told each other that an old log was empty, and said `repaired` | It needs old seats that are in reach and lack the new roster: 6 seeds in 10,000 | The end of a silent log needs the count in each earlier roster too; after 20 s the node warns instead ([repair](repair.md)) | `RepairAfterGrowthTest` |
| A liar could have each node serve other entries under one number, with no proof of a fork | Only timely news was compared, and the simulator's forkers stamped their pages truthfully | Every whole page is compared with the news and its stored neighbours; a read that cannot be chained is spot-checked at a witness | `TwoFacedLogTest`, `FetcherTest` |
| Repair answers full of duplicates took most of a core, and were refunded | No test answered a fetch with more than was wanted | An answer ends where an honest one would, pages are opened once paid for, and only stored pages are refunded | `FetcherTest` |
| The documents said that a liar can fill only its witnesses' disks | Nothing compared them with the rule for keepers | They now say: any node's, at 1.25 times its allowance | none: a limit |
| The simulator took a seal that a recovery signed again for a confirmation by a node that was not fresh | It needs a power loss between a seal and its first sync | The check goes by a page's first seal | seed 707 at the time |
| A replayed 72-byte seal made a witness search its vault for itself, 20 ms each and unpaid | Reads were charged only while a peer's message was handled, and the search for cost knows no sparse page numbers | Only a start searches the vault. What a node reads for itself is charged to the log's author | `PlantedPagesTest` |
| The last page read after a sync, to answer a recovery, was unpaid; so were reads for relayed pages that had waited their turn | The same | Both are charged | `CostRegressionTest.theLastPageThatIsReadAfterASyncToAnswerARecoveryIsPaidFor` (the first only) |
| Twin guests made honest nodes use up each other's rations and drop each other's frames | The twins in the test wrote no pages, and nothing looked at what honest peers are charged | After a failed seal or proof, a peer's pages of that guest are neither checked nor pulled. A guest's page that does not fit costs one signature | `TwinLogsTest` |
| A `Lack` of a few bytes fetched the current draft for free: 268 MB for 5,000 | The search for cost counts answers as paid | The draft is charged | `CostRegressionTest.aPeerThatAsksForADraftAgainAndAgainGetsNoMoreThanItsRation` |
| A proven fork stopped all repair of that log, so replacing the honest disks in turn lost verdicts that were acknowledged before the seat was captured, with no warning. | The simulator stopped checking a log once its seat was captured. | Pages of a forker that are vouched for are repaired, never from the forker. Others are refused and shown as short of copies. `CustodyCheck` follows a captured log up to its last acknowledged page. | `DiskReplacementTest.whatWasAcknowledgedBeforeASeatForkedOutlivesEveryHonestDisk` |
| A retirement gave a prefix a quorum, and nodes with their evidence on the disk missed it | It needs a prefix that has lost its place in memory and gets no further verdict: one seed in 10,000 | Such prefixes are named on the disk, and searched when the floor falls | `PoolTest.aRosterThatShrinksBlocksAll...` |
| A guest's weight for a seat rose by 0.125 for 9 s, at that node only, and it blocked alone for the whole hold | It was a documented limit. Debts were compared, and the shared debt turns a small difference in one seat's into a large one in another's weight: one seed in 10,000 | No weight is used above [what peers attest](attested-weights.md) | `LoneBlockTest.aWeightThatRises...` |
| A node that started just after a rise used it at once, while its peers waited 7 s. The roster grew before they followed | The wait was tested only on a node that was running: one seed in 10,000 | Peers attest a rise only once it has lasted | `LoneBlockTest.aNodeThatStartsDuringARise...` |

## Found in the second core

A reviewer who wrote none of it attacked the decision lane on the day that it landed. Figures are simulated.

| bug | why no check saw it | fix | test |
|---|---|---|---|
| The lane doubled at every pause, every short cut, and every 11 s of a long reading, and each new member is read from the start. Eight cuts of 5 s had a node of 3,000 dial every seat; so could any restart or change of roster, with enough blocks | No test had both a sample and a large table, and none looked at the lane's size | Patience is counted in time that the node has run, and grows with its table. A lane in which more than twice the liars have answered of late is wide enough | `LaneSampleTest` |
| In a flood, members filled their quotas at different places in the order of prefixes, and waited for each other for good. A node that had only the lane stopped at 93,053 of 100,000 blocks | Every test read tables that stood still, from the same start | A member that has waited in vain is read again from its oldest waiting row, each time after twice as long | `DecisionLaneTest.aFloodReaches...`, `...DoNotWaitForEachOther` |
| At the one node in 11 whose first members hold ten liars, they could keep the lane narrow, and the node from being fresh, by seconding one block every 400 ms | The simulated liars lie or are silent, and never tell the truth slowly | Taking blocks excuses a narrow lane only for a time in proportion to the table | `LaneSampleTest.liarsCannotKeepItNarrow...` |
| At the same nodes, liars could date a block's quorum back, and so choose when its hold ended. The node said `fresh`, and asked more peers only once the block was gone | A peer that was ahead only in time was no difference, and the test of a false date had enough honest members | It is a difference from 30 s before the hold ends | `LaneSampleTest.liarsCannotEndAHoldEarly...` |
| In a large outage, liars could be most of the clocks that a node read, which need be only half its sample. They then set its time, and so end its holds. From reading: the lane would have kept it `fresh` | The median was argued for a sample of every seat, and tested with three | On each side of the median there must be the node's own clock, or more clocks than can be liars' | `ProbesTest.liarsWhoAreMostOfTheClocks...` |
| One liar's claims had every block counted again, and one kind of claim without end. By the budget for reviews, 100,000 blocks at 3,000 seats put a node's tally over 8 s behind | The test of just this was deleted with the scratch disk, whose reads it counted. The cost fuzzer's mesh has few blocks | Only a claim that the evidence could make a change of state is looked at for free. The others come out of the seat's share of reviews | `ReviewCostTest.aLiarsClaimsOnEveryBlock...` |
| When a member restarted, the blocks that it held and the node lacked were forgotten, but not its word that it was current. With the liars, that could make the node `fresh` without them, until that member had been read again | No test restarted a member | Whenever rows are forgotten, the member's progress goes back to before them | `DecisionLaneTest.aMemberThatRestarts...` |
| A question for one row, from a cursor two changes old, had up to 16,384 rows scanned and was charged 2 bytes for it | The charge was worked out apart from the rule that chooses a scan. The cost fuzzer's table is small | Every scan is charged in full | `FreshnessTest.aPeerPaysForEveryScan...` |
| The fleet's odds of being misled passed 1 in 1,000 a year at 92 draws a node, by the sum over the seven sizes that a sample can take. And a node that was cut off drew anew every 5 s, and polled whichever draw it had when it was let back | The bound was tested for one size of one draw | One in ten billion for each size, and one draw for each start and set of seats. Only the probes' sample is drawn anew | `SampleTest.theFleetIsMisled...`, `ProbesTest.aNodeThatIsCutOff...` |
| The keepers' sample passed the same bound at 15 draws a node | Its odds were never multiplied by the fleet | [A bound 100 times tighter](three-copies.md), which takes 18 keepers for 15. `KeepersTest`'s limits on their number rose with that | `KeepersTest.theFleetIsMisled...` |

Sweeps of some 30,000 seeds on that day, and a tester with real processes who wrote none of it, found these.

| bug | why no check saw it sooner | fix | test |
|---|---|---|---|
| After a stall or restart of the whole mesh, liars topped up an old clear, and up to 22 of 29 nodes dropped a block for seconds, until its quiet accusers spoke. Real processes | A test demanded that a node which is not fresh wait for no lift. That was right while accusers told all. No seed stalls the mesh just as liars clear | Where accusers may be quiet, a lift always waits, waits anew when the tally starts again, and keeps the node from turning fresh. That cures the stall, and not always the restart: see below | `DecisionEngineTest.afterAStallOfTheWholeMesh...` |
| At the same moments, nodes said fresh before untold verdicts were told | One seed in 4,000 | A wait of 3.3 s only narrowed it. A tally now counts once 40% of the seats are through [two rounds of telling](rounds-of-telling.md) | `FreshnessTest.whereVerdictsAreHeldBack...` |
| When a cut healed, nodes took the far side's lift from their samples before their own quiet accusers had heard of the clears | The wait belonged to the own tally alone, which we thought was enough | An attested lift waits too | `DecisionLaneTest` |
| A new seat had its evidence before the others after an outage, and said fresh without a lift at 21.3%, which it leaves to them | One seed in 3,500 | A node that does not count turns fresh only by its sample | `FreshnessTest.aSeatThatDoesNotCountYet...` |
| Nodes that were still syncing found a quorum by a roster that they were about to learn was old, and spread it | The lane was tested with a roster that stood still | A node tallies only once it has the old decisions, and every poll brings the roster | seeds |
| After flooding liars were retired, a node that restarted found no quorum for itself, and did not say `repaired`, until their news had expired. Nobody could serve their logs, and those were more than the smaller roster has room for liars, so it took the fault for its own | It needs a flood, the retirement of the flooders and a restart: one scaled seed in 400. We took it for slow repair | Retired keys are not counted against the node | `MissingPagesTest.retiredKeys...` |
| A second liar, or the forker itself before its fork was known, could hand a wiped node another branch in place of pages that were acknowledged before the capture. From reading | Repair went by page numbers, and the simulator's forkers fork only at their end | Inventories name a hash. What a forked log has gained since the start is put to its holders' vote, and [replaced if it loses](custody.md#a-forkers-history) | `BranchCheckTest` |
| Two liars among a bare majority of witnesses forked a wiped author, at 27 seats (seed 21522 on `b9aefd8f`) | It was written down as a limit | Up to 32 seats a seal waits for most seats. Above that it is not mended | `LostDiskTest.upTo32Seats...` |
| A wiped node started from a roster of four, where one liar's notice carries a quorum. It sent its own notice once it knew of eight seats, and the mesh blocked an innocent prefix | One seed in 10,000 | A starting node carries nothing before it has the roster, and a change of seats drops unsent notices | `DecisionEngineTest.aNoticeThatWasWantedByAnOldRoster...` |
| A lone block that rested on a forker's old vote was neither followed nor withdrawn | One seed in 9,000 | Its holder judges it by the weights that the others use | `EdgeAgreementTest` |
| A reporter that could not write when a hold was to be renewed dropped the verdicts that earned it | It takes an outage as long as a life | They are told for as long as others can count them | seeds |
| A wiped node went back to a roster file of three founders: itself, a replaced key and a liar. It said fresh, and refused the links of all who knew better | The simulator captured under half of the founders, and forgot that the node itself and a replaced key are no help | The newest roster is kept beside the key too ([why](roster-in-force.md#a-roster-that-outlives-the-data)) | `OperatorTest.aNodeThatLosesItsData...`, `RosterInForceTest` |
| A node was cut off with three liars while the mesh grew from 10 seats to 16. By its roster their notices carried a quorum. When the cut healed, its word was the one that they lacked, and **every node blocked an innocent prefix**. From reading, then a directed test | The earlier fix covered only a node that had never been fresh. No episode captures seats behind a cut | Only a node that is fresh, or tallies, sends a notice or holds what notices carry | `RosterInForceTest.aNodeThatWasCutOff...` |
| One node blocked on a vote that a forker had shown to it alone. Its peers all backed the block, but an agreement took 7 notices, and only 6 seats could write | Notices travelled only in pages. The test of a node that cannot write had one such node | While too few write, the others send their notices over the links. Withdrawing the block would have needed no message, but only expiry or clears may lift one | `SeatsThatCannotWriteTest` |
| A node that had restarted blocked alone. We put it down to its weights, which were right. A liar's unwitnessed pages had left every node's memory, so this one stuck at page 8 of 82. The liar then gave it another page 9, and no proof of that fork can be made | Only a scaled mesh forgets news so soon, and the liar had to restart too | A log that a node has given up counts for nothing in its own tally, until it reaches the page that its sample had | `UnwitnessedPagesTest` |
| The same liar handed out those pages one by one, and two restarted nodes never tallied or said `repaired` | It lay behind the last, in the same seed | Once no more logs are missing than can be liars', only a finished log is progress | `UnwitnessedPagesTest` |
| After an outage in which nobody could renew a hold, nodes said fresh without the block until its quiet verdicts were told | It takes an outage as long as a life | The same rounds | `UntoldVerdictsTest.aHoldThatNobodyCouldRenew...` |
| In a large outage a node stayed `syncing` for good. It asked the silent seats of its first sample, and waited for answers from the one that it had drawn since | The two are the same until a sample is unlucky | It asks the one that it judges | `SilentSeatsTest.theSampleThatIsAsked...` |
| A node that had restarted behind a cut showed no block for over 10 s after the heal. Its lane doubled three times, 1.5 s apart, to find a bare majority, and it showed nothing until it was fresh | It takes a restart, a cut of 30 s and an outage together | The lane widens at once to what the poll of heads needed, and a stale node shows its blocks once it tallies | `LaneSampleTest.itWidensAtOnce...`, `FreshnessTest.aNodeThatGaveUpSyncing...` |
| A node turned fresh with a block whose deciding votes a power loss had taken, and withdrew it when one more peer came back to deny it | It takes a power loss within a second of the block, and then an outage | For a block of its last 5 s, a starting node needs only more deniers than can be liars. Our first try did that for any block, and dropped one that the whole mesh had held (`RestartKeepsBlocksTest`) | `DecisionCheckpointTest.withHalfThePeersAway...` |
| In a flood, a node that had only the lane stood still, since a member's quota was 0.3 s of it | The test of a flood had three members, who answered at once | [The quota grows with what the lane brings](decision-lane.md#room-in-a-flood) | `LaneInAFloodTest` |
| With a twentieth of a core, a node showed no block for over 30 s | The simulator pauses a node, but charges nothing for its work | [The lane is served first](starved-node.md) | the rig; `ChoresTest`, `PausedLinksTest`, `FreshnessTest` |

A mesh that started very short of CPU never came up. Its timers took slowness for failure, and the compilers had half of its CPU. No check saw it, since the simulator charges nothing for work. [Starting a mesh](cold-start.md) has the fixes.

Under real load the whole mesh went stale for good, and liars' clears could lift a block whose quiet accusers had just died. [Both are in one entry](late-mesh.md).

## Not mended

- **330 real nodes with half a core each break promise 2** when some machines are slow and a site fails: late blocks and lifts, and returning nodes that say `fresh` too soon ([the run](late-mesh.md#measured)).
- **In a very slow mesh, a block that rests on the cold verdicts of reporters that have just died comes late if they have left many,** at nodes that [say `stale` meanwhile](bugs/t5-fresh-while-a-block-waits.md).
- **A lift can come over 10 s late while a bare majority recovers from a stall,** at nodes that say `stale` meanwhile. Seed 1119 [was not reproduced](bugs/l8-late-after-a-stall-or-a-start.md), and a directed test takes 8 to 9 s.
- **A mesh that starts into full load with 0.16 core a node or less can be late,** by up to 5 s in two runs of three. [A start with still less CPU](cold-start.md) now comes up, in minutes.
- **Five of seven seats cannot write by themselves after all have crashed.** They [could fork](bugs/five-of-seven.md) if they did. An operator can [vouch for their disks](recovery-quorum.md).
- **A machine that is put back whole from a snapshot can still fork,** if nobody in reach knows a later page of its log ([why](bugs/k1-second-entry-one.md)).
- **A liar's vote can still decide at one node alone,** on signed verdicts of 21%. It is [withdrawn within 10 s](bugs/d7-vote-at-one-node.md), unless half the sample is away.
- **A block that a few nodes made as the roster changed can stay with them alone,** if half the seats cannot deny it ([L11](bugs/l11-nodes-that-stay-apart.md)).
- **Colluders can empty a dead seat's bucket of excerpts,** and so make a block late above 300 seats, if it shows under 20% without the dead. So can a mesh in which most seats cannot write ([L9](bugs/l9-empty-buckets.md)).
- **A restarted node drops a block that it alone holds,** if a liar's deciding vote is on no disk ([L12](bugs/l12-blocks-that-few-hold.md)).
- **An attack that few sites see is not blocked everywhere,** and above 300 seats a slow one is not even watched ([L20](bugs/l20-attacks-that-few-see.md)).
- **No run has shown the promises at 3,000 real nodes** ([L19](bugs/l19-not-shown-at-scale.md)).
- **Liars pay nothing for lies that enough fooled seats share,** and aimed bait sinks honest seats ([L17](bugs/l17-lies-that-cost-nothing.md)).
- **Seats that count before they have caught up lack older blocks and debts,** if the honest seats that hold those are under a fifth of the grown mesh. [No rule can mend that](bugs/l12-blocks-that-few-hold.md): so few may all be liars
  who made the block up, and promise 3 wins. `RosterInForceTest` shows the line, at 5 seats that become 25 or 26.
- **The lift that a replay once reported was never reproduced,** in [76 simulated runs](bugs/lift-in-a-replay.md). A narrower case of it is mended.

## Changes to existing tests

A reviewer who wrote none of them read each, and planted bugs to try the excuses.

| change | verdict |
|---|---|
| Custody checks skipped a seat once it was captured | Wrongly loosened: it hid the loss of a forker's acknowledged pages. Both are mended |
| `CONNECTED_NODES_AGREE` excuses a block that can neither spread nor be withdrawn | Too wide: a node that never lifts passed. Narrowed. It still covers any change of roster since the first vote |
| The new hold check let a block be withdrawn if one seat had lacked it | Too wide. Now only if at most half held it |
| A node is not connected while newcomers alone make its majority | Needed, but too wide. Narrowed to the count that the core needs |
| Long runs were cut to a sixth of their stories | No rule required it. Restored |
| A verdict is due late after a lost disk, a change of seats, or on an island with an old roster | Looser, since no majority can reach it |
| Seats that cannot write connect their peers; a block is due whatever weights nodes show; no confirmation is sealed unless fresh | Stricter |
| `AgreementTest`: blocks of an old roster are withdrawn. `RetirementsTest`: three tests deleted, others tightened | Reversed, as one roster and one sum require |
| `TrustTest`, `RosterChangeIT`, `SurveyTest`: no weight on probation | Required by the rule for new seats |
| `PoolTest`, `CabinetTest`: a higher weight blocks later | Looser in time, with a new assertion that a brief rise blocks nothing |
| `CustodyTest`, `LostDiskTest`: a small island seals, where it acknowledged | Required by promise 1. The waiting is as strict |
| `WitnessTest`: real items replace junk | Required by one valid encoding |
| `RecoveryTest`, the sensor's readers, the arena, the model | Stricter |

A second reviewer, who wrote none of them either, read the changes from `0b83726` to `e1eff5f`.

| change | verdict |
|---|---|
| A request stays excusable while its author is cut off from some seats (`VerdictReach`) | Needed, since a retirement can make the far side of a cut the majority. Too wide, from reading: it knew only who was in reach at the acknowledgement, so it could excuse seats that had long had the verdict. Narrowed |
| A confirmation is judged by its page's first seal (`FreshnessCheck`) | Sound. The core signs again only what a later draft names as sealed, and any other page in that place is a fork. A planted node that seals a recovered draft before it is fresh is still caught |
| A stranded block is not excused once its lift is due (`BlockCheck`) | Stricter. But a running node was held to a lift only if others differed. Now every connected node is |
| A block may be withdrawn only if at most half held it (`HoldCheck`) | Stricter, and still too wide: "held" meant for 10 s, and any stale node was excused. Narrowed to 3 s, and to a node that is starting |
| Newcomers wait only for as many founders as the core needs (`Reach`) | Stricter, but for one case: it excused a node that reached every honest founder, if a fifth of the founders lied. Both conditions now apply |
| A captured log is followed up to its last acknowledged page (`CustodyCheck`) | Stricter. But any page under the right number counted as a copy, also one of the forker's other branch. That now fails, so a seed that reaches the second liar's trick above will say so |
| Long runs have their load back | As before the episodes: the same odds, gaps and stories |
| `PoolTest`, `CabinetTest`: a rise blocks after 7 s, not 3 | Looser in time, and pinned from both sides to 0.1 s. Promise 3 wins, and 3 s are left of promise 2. The reason given, that a comparison takes less, holds only up to 32 seats with few blocks; [attested weights](attested-weights.md) came later. The simulator does not time a block that only a rise brings about |
| `RepairAfterGrowthTest`: `repaired` with a warning after 20 s, where it was unrepaired for 60 s | Looser in the word, and as safe: the runbook stops at either, and the test now looks every 50 ms |
| `HashTablesTest` lists two more classes and one fewer | Right: their keys are from the roster, and `Pulls` has only `int` keys |
| The sensor's `Read`, `RestartTest`, `DiskReplacementTest` | Stricter, or only new tests |
| `TwoFacedLogTest` writes `/32`; the custody tests pass a `ForkCheck` | No assertion changed. `lab/planted` and `model` did not change |

It then made the narrowings that the first had asked for. Each planted bug was run on the same seeds before and after (simulated):

| narrowing | planted bug | seeds that caught it, before | after |
|---|---|---|---|
| `ONLY_A_QUORUM_BLOCKS` checks every block, and bounds a quorum's time | Any accusation blocks a cleared prefix again (`block-again-on-one-accuser`) | 0 of 16 | 6 |
| | A lifted block comes back briefly as its clears expire | 0 of 16 | 9 |
| Every connected node must lift | A lift waits 14 s | 8 of 16 | 14 |
| Fewer blocks may be withdrawn | A change of roster drops blocks that are 4 to 9 s old | 1 of 20 | 2 |
| `REPAIRED_MEANS_ON_THE_DISK` looks again at what it excused | `repaired` comes early, with a warning that lasts 0.4 s | 2 of 34 | 15 |
| A replacement of disks waits for calm, and fails where it gave up | A node warns of its own log for ever | 0 of 34 | 1 |
| An island with an old roster is excused only as most of that roster, or where that roster has cells | none | | |
| The arena's `fooled` study demands a share of blocks | none. The limits are set just under what was measured at 30 and 100 seats | | |

The stricter checks found no bug: seeds 1..600 pass with the core of `e1eff5f`, and 601..1000 with that of `10f18a3`.
Still wide: a stranded block is excused by any change of roster since its first vote, and no story spreads a quorum's verdicts over
more than a life.

A third reviewer, who wrote none of them, read the tests that `86225e7` changed, and five changes to the checks.

| change | verdict |
|---|---|
| `CabinetTest`, `FolderTest`, `DocketTest`, `DossierTest` deleted | Right for what tested the scratch disk. Watches and floods are in `EvidenceStoreTest`, and what is sated in `RenewalTest`. But four tests also bounded how often claims, notices and verdicts have a prefix read, and a bug came in where one had been. Restored as `ReviewCostTest` |
| `SnapshotTest`, `DoubtsTest`, `ReprieveTest`, `CanvassTest` deleted | Each promise is in `DecisionLaneTest`, `DecisionCheckpointTest`, `EdgeAgreementTest` or `DecisionEngineTest`. One is weaker by design: a restored block that has lost its evidence stayed if one honest peer held it, and now needs more holders than can be liars once most peers deny it |
| `AlignmentTest`, `AnswersTest`, `CatchUpTest`, `ArrearsTest`, `LevellingTest` deleted | Stalled logs are in `MissingPagesTest`, and lag in `FreshnessTest`. Nothing tested that a poll counts each member once, and drops large and old answers. Restored as `SamplePollTest` |
| `StarvedNodeTest`: a cut leaves a node fresh for 6 s, where it was 25 s | Required, since fresh now means current within 10 s, and pinned from both sides. The price is that a cut of 8 s stops confirmations |
| `JunkSnapshotTest` lies about credibility, where it lied about blocks | As strict: the same count of comparisons, and blocks have no snapshots any more |
| `FalseSnapshots` | Stricter: it also claims to be current, and seconds overtaken quorums. It never dates a quorum back, drags a reading out or tells the truth slowly, which is where bugs were |
| `0ea48ac`: every block and lift is checked | Stricter. Its one new excuse, a block from a starting node's disk, ends when the node turns fresh, and is checked then |
| `218b346`: the `fooled` study demands blocks | Only adds demands |
| `be917cf`: a planted bug, and documents | No check changed |
| `654f73f`: the checks ask for witness groups, where they asked for cells | The same under the standard profile. `CellsTest` allows 6 or 7 members where it demanded 6, as joining 16 groups into 3 must, and a new property pins the rest |
| `d1eab18`: liars flood less above 128 seats, and the scenario `large` has 4 to 7 faults | No check changed, and no standard seed of the default sizes. A run with `--nodes` over 128 is a lighter test of floods than it was |

A fourth, who wrote none of them, read the changes to tests and checks that followed.

| change | verdict |
|---|---|
| `b4974be`: the rig waits for whole evidence before it checks `support` | Right after a kill or a throttle. But it gave any node three minutes, and went on if they ran out. Narrowed, and running out is a problem of the run |
| `96348cf`: `GapsTest` allows 2 s and 4 s, where it allowed 1 s and 2 s | Not needed. Restored |
| `2e59884`: a node with late ticks asks one holder, where it asked none | Required. But it no longer had to reach the end of the log. It must again, and takes two minutes among 62 false claims |
| `93ed209`: `FreshnessTest` allows 2 s, where it allowed 1 s | The wait for peers to level is new and intended, but 1.4 s is enough. Narrowed |
| `4355886`: a quiet minute ends earlier | Required by staggered renewals. It now ends 5 s before the earliest, not 15 s |
| `b70e10b`: a captured seat's log is read only as far as it was acknowledged | Right, and every acknowledged entry is still compared. What a client pays for it is now in the threat model |
| `1764617`: stale within 12 s of a cut, not 32 | Stricter. Its look at a node that is still fresh now comes too early to show much, but `StarvedNodeTest` pins that side |
| `5ee9da2`, `f173b99`, `6fe6aea`, and `PageTarget` in `77fbd62` | As strict, or stricter |

Another reviewer, who wrote none of them, asked of six more changes whether the old test was wrong and the new one as strict.

| change | verdict |
|---|---|
| `0389c0b`: the check of real processes has its lines at 20% and 21%, where they were at 21% and 22% | The check was wrong. Both prefixes that it called false blocks are near misses by their numbers, at up to 20.9%, and a liar's notice may have such a quorum agreed on. "Must" is now a point stricter, and "may" is the product's floor. The subtraction rounds to the right whole percent at every size under 70,000 seats |
| `7e489f7`: the simulated operator waits a second for a third seat to count | Right, and no check changed. The second covers the skew, which is under 0.3 s. A node whose clock is set wrong can still refuse the roster, which would fail the run and not excuse it |
| `c7c801c`: `SmallMesh.awaitFresh` also waits for whole evidence | Right: the tests behind it read tallies, which a fresh node may now lack. No assertion changed |
| `c7c801c`: `RepmeshNodeBehind` reads the lag, where it read the age of the news | Right, since old news no longer means late blocks, and `RepmeshEvidencePartial` covers that. But it is narrow: the lag must stay between 5 and 8 s for 2 minutes, and a node that goes back and forth between fresh and stale need fire neither this alert nor that for a stale node |
| `8ebd7ea`: `PlantedPagesTest` bounds searches, where it forbade them | A search is now needed, but the test was weaker: nothing bounded the first pull, or said who pays for it. Mended |
| `b078d3e`: `GapsTest` for `PullsTest` | The order, the cap and silent peers are kept. That small gaps are asked for at once was still true and no longer tested there. Restored |
| `925444b`: `RenewalTest` for the test of 41% | Right, since reporters now go quiet sooner by design, and stricter on times and on clears. It dropped the headroom of a blocked prefix. Restored |
| `1d43c25`, read by yet another: `BLOCKS_END` goes by the last accusation logged, not the last told | Right: a verdict counts from the stamp of the page that logged it, whoever tells it, so the old check forbade a lawful hold. Not as strict as it could be: it goes by the last accusation and not the last quorum, so it would pass a hold that a lone accuser renews. A bound by `Reference.mayBlock` raised no alarm in 52 mixed seeds, too few to adopt it. No planted bug aims at this check |

Another reviewer, who wrote none of them, read the changes from `d4c0b8cf` on, and three older ones.

| change | verdict |
|---|---|
| `1afdb2fe`: `VerdictReach` ignores a heal of 0 ms | Right. The excuse goes on only if the author is on an island again in that same millisecond |
| `325d4654`: `FreshnessTest` waits for rounds of telling, where it waited 3.3 s | Required, since the timer is gone. Stricter: not fresh for 20 s, fresh within 0.6 s, and stale again |
| `bd6ae60f`, `31d90518`: `UntoldVerdictsTest` | Only tests that were new in this range. The one with liars moved to `SilentReportersTest`. No test now heals a cut after a hold that nobody could renew; it restarts the mesh |
| `d36bbb18`: a simulated node may start from its copy of the roster | Narrow: only where it and the liars are most of its first roster. Kinder than a real node, whose copy is written in the background and can fail with a warning |
| `f986efa8`: `LostDiskTest` at 34 seats, where it had 20 | Right: no minority can seal at 20 any more. Sizes from 17 to 32 now face all the liars there can be, which is stricter |
| `85d09d85`: the model counts liars as witnesses | The same without liars. Its proof needs a start that counts all seats, which `RecoveryTest` now pins for real nodes. A scaled mesh does not have that |
| `8680b17d`: `wait-for-missed-lifts` dropped | Right for the simulator, since it costs only time. Planted again, it fails two tests of `DecisionEngineTest` |
| `b621a49e`: the rig also goes by its peers' weights | Right, and bounded: an honest seat stays at 0.98 or more, and no block is allowed that was not. But a low weight holds for the rest of the run, not only for that round. It had no test, and has two in `JudgeTest` |
| `e866647c`, `739d2900`: the rig's seats close silent links | Stricter than before, when they never did, and the same rule as a real peer's. `LinkTest` lacked one of its four cases. Added |
| `4b9c8580`: `SilentSeatsTest` waits before every seat is asked | Looser by 8.7 s, as intended, but it took that from the code under test. Pinned |
| `4b9c8580`: `KeepersTest` shuffles for itself | The same draws and assertions |
| `4b9c8580`: 80% of the sample ends a recovery | **Weaker than the count that it stood for,** in two ways, both mended. A cut of just over 30% let one start in 240 through, so it now takes eight ninths. And a seat added with the same time as the last drew another sample unnoticed. Nothing tested that a seal waits for that sample; `AuthorTest` does |
| `0c5a3783`: `GapsTest` times its own ticks | No assertion changed, but the test no longer shows that a node times them. `StarvedNodeTest` now does |
| `SwitchboardTest`, `HashTablesTest`, `LinkTest`'s loop, `PageTarget`, `MissingPagesTest`, `UnwitnessedPagesTest` | No assertion is weaker. `PausedLinks` is keyed by this process's own objects |
| `14a26e62`: `DecisionEngineTest` at 400 seats, and `large` from 301 | Right, and in proportion. But a test that landed beside it stayed at 200 seats, where nothing is held back. Moved to 400 |
| `16503e98`: `KeepersTest` allows 18 keepers, where it allowed 15 | Required by the fleet's odds, which it now checks in whole numbers. The limits on rounds are unchanged |
| `9e468184`: the cost fuzzer's recipe for `Excerpts` | Only adds. Its cap of 64 is the wire's own. No everyday case sent many small ones; two now do |
| `0d9ce0af`: the rig's `wrong_when_fresh` | Only adds, and is pinned at 10 s from both sides. It is narrow: one list for each outage, none if the node is stale again by then, and none for a throttled node |
| `0294941b`: `FreshnessTest` lets a node that is as late as its peers block, and `ColdVerdictsTest` lets it keep cold verdicts | Reversed on purpose: such a node now tallies on old weights, marked stale. Both old assertions stay for a node that is behind its peers. The new limit is pinned only loosely, between 8.5 and 30.5 s. No simulated liar says that it owes only wanted prefixes |
| `0294941b`: `ColdVerdictsTest` waits 2 s more before a restart | Needed, since the check of a cold verdict may now come later, and a restart tells all that may be unchecked. It errs towards telling |
| `0294941b`: `TellerTest` names what a page owes. `2f4b0c4e`: `RenewalTest` | Stricter. The spread of renewals is now also bounded for each minute, and the deadline before expiry is unchanged |

That reviewer changed one test itself, which **nobody else has read**. `db278d06`: `SeatsThatCannotWriteTest` left it to a race whether a forker's vote reached at most three nodes, and failed
when it reached four. A short cut now makes it exactly one. The deadline is the same, and it still fails without notices over the links.
