# Reading the changed tests again

*Status: a check. Subject: testing.*

**Problem.** A fault test may be replaced only by one as strict. A model that wrote none of the changes read those from `cc1d6dde` to `7880fe6c`, so every verdict here is model-labelled.
It read the changed tests, cases, judges, liars and planted bugs. It did not read the rig's code, nor the Promela models beyond their lists of checks.

## Tests that had become weaker

| test | what had happened | now |
|---|---|---|
| `SlowReplicationTest.anAuthorThatIsBehind…` | It read 400 answers a second, and failed at the old 320 | 320 frames and 8 s, as before. But a relay's batch is one frame, so that author is hardly behind. A second case charges for each tag, and needs 9 s. Fair as a pair |
| The liar that stores nothing | It no longer marked any head at once | It does again, through relays too. Its core may still keep a relayed page, which the judge counts as a disk |
| `record/check.py`, a block's end | Hostile runs skipped the rule, which left lists with no upper bound | No end may be later than if the captured seat always accused. Two records pass, with 10,619 rows. With the hold taken as 1 s less, 330 of one's 591 fail |
| `StolenKeyTest.seatsThatHaveLostTheirMarks…` | The seats kept their seals | It has both cases |
| `UpgradedLogsTest.aStolenKey…` | 12 seats in place of 11 | It has both, the 11 with merged heads |
| `SparseRightsTest` | Its bound on cost went with the pass that it counted | `WorkBudgetTest` checks the bucket. **Still weaker:** nothing checks that all work is charged to it |
| `bouncer-repeats-delay-blocks` and the bouncers' unit tests | They pass only with `lone_keys` | **Still weaker** on default settings. The two situations do look the same, and the limits now say so |

## Fair successors

`BusyHealTest`, `PostingTest`, `LateRetriesTest` and the two late-verdict cases follow the long tail. `DetoursTest`, `KeepersTest`, `HoldersTest`, `MarkReceiptsTest` and `BridgedGroupsTest` follow the relayed receipts. `UnsyncedPageTest` and `FileSpoolTest` follow the synced spool. `FloodTest`, `EvidenceStoreTest`, `LowerQuotaTest` and `ShownBlocksTest` follow their new tables and rules. The benchmark's judge only gained figures and a shortcut.

`burst-in-a-bare-majority` keeps the 60 s to recover, but its burst takes 270 s and not 60. `TestNode.cutPower` keeps all run files, which a real disk need not; the simulator and `EvidenceStoreTest` damage them.

## Chance

No new test sleeps or draws without a seed. `SpooledPagesTest` has real threads, and passed 40 seeds on a crowded machine. Its counts of syncs and files would be wrong only after a stall of 1 s between two calls, since the journal then commits unasked.

## Limits

The new limits on lost pages of an earlier key, a lost seal, hidden replicas and relays each name two situations that look the same.
"Memory is finite" does not. The dropped verdicts are still on disk, and a lower quota would fit. So evidence-fills is a known issue again, though the node says `partial`.

## A backdated claim

At `6df230b7`, `simulate --scenario slow-nodes --nodes 6 --seeds 1` breaks `ONLY_EXPIRY_OR_A_QUORUM_LIFTS`. A liar claimed a true quorum with a time 43 s too early, where a block lasts 49 s. Seats endorse any time up to that of a quorum which they have found (`FoundAttacks.bearsOut`). No honest claim was certified in time, so the state was `block` for 0.1 s and then `local`.

The seed passes since `71fd8438`, which only changed the timing. The cause was still there.

**Tried.** A found quorum vouches only for times at most a life earlier. All of `SeedSweepTest` then passed, on a commit before `71fd8438`. The other suites were not run to their end, so it was left out. A direct test passed without the cure too, so one that fails was still needed.

**Since then** it has [gone in, with such a test](bugs/backdated-claim.md).
