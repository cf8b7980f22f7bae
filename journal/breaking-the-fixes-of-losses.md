# Breaking the fixes of losses, liars and pauses

*Status: a check. Subject: testing.*

Three tested `2ad66f08` on real processes, and found 18 bugs that were not known. Five more each read some fixes and tried to break them, for 20 to 40 minutes. Every one of them succeeded.

| fixes | finds | what became of them |
|---|--:|---|
| Power cuts, lifts, the archive | 1 | [A loss in the archive's fix](bugs/retention-deletes-unarchived.md). Fixed. Sixteen rounds of power cuts lost no block |
| Closings | 3 | All with forced rosters, and fixed. Their tests showed [two more](bugs/force-with-a-lagging-survivor.md), which are open |
| Pauses and weights | 5 | Fixed, but for a variant of [the full room](bugs/full-room-scores-only-errors.md) and one of the drafted lift |
| The sensor | 9 | Two came from [the fix of repeats](bugs/sflow-repeats-count-twice.md), and are fixed. Seven are open |
| The time, the heap, thin links | 3 | All about restarts [in a cut](bugs/reboot-in-a-cut-drops-renewal.md) or [of all](bugs/start-of-all-keeps-slow-time.md). Fixed |

Nobody has yet tried to break the fixes that those finds led to, or those of the enforcers and bouncers.

## Causes of the open ones, by reading

The first seven have been fixed since: see [lifts at the sensor](lifts-at-the-sensor.md) and [syslog](syslog-delivery.md).

| case | cause |
|---|---|
| returning-nodes-undo-a-lift | No event tells of the end, and the sensor recalls no lift from after its own start |
| late-sessions-undo-a-lift | `EveFlows` dates a session by when it was logged |
| stopped-sensors-undo-lift-since | The sensor applies a `--since` only to what it reads again |
| lift-since-mutes-an-unblocked-attack | No block ends, and a running sensor does not read the policy's lifts |
| use-window-forgets | The hour runs from the first call, and then all hosts are forgotten |
| syslog-takes-slower-proxy-for-idle, syslog-repeats-for-ever | `SyslogSender` guesses from the time of a close whether lines arrived |

## Changed tests

Others than their authors read the changed tests, and ran none.

- **Seed 5 among six nodes** failed, since the judge began a node's 20 s while the script still dropped its pages. The first mending counted no seat as reached meanwhile, which also stopped the other judges. Now only `FreshnessCheck` waits. That mesh took 10 s from the end of the loss.
- **Restored:** the tests of wrong clocks after a plain restart, `OutboxTest`'s count of bytes, and the order of states in `InterventionsTest`.
- **Still weaker than before:** `WeightRuleTest` leaves out partly confirmed verdicts. `ConfirmationTableTest` has the same margin in four times the room, and fails with four times the margin. `HistoryFilesTest` supplies its own cutoff. No test has a node fall back to an older slot of certificates. A late lift may show `local` for a moment.
- **Not read:** `BouncersTest.aRenewalIsNotRepeatedForSoLong`, and `WeightRuleTest`'s repayment after 60 s.
