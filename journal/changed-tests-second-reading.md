# A second reading of changed tests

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
