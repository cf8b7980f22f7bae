# Y1: an acknowledged quorum expired untallied

Who found it was not recorded.

**How it showed.** 7 of 16 seats were away for 12 minutes. Three liars gave receipts and did nothing else, so the 6 honest seats that were left acknowledged verdicts, but said `stale` and found no quorum.
When the others were back, all turned `fresh` without the block, or without the lift, for as long as the hold. An outage of half a minute is enough, if the quorum's first verdict is about to expire.

**Cause.** Acknowledging takes less than deciding does, and nothing counted a verdict that was over 11 minutes old. [T6](t6-hold-ends-early.md) and [Y2](y2-too-few-holders.md) had the same cause.

**Fix.** A node knows up to when it has missed no quorum (`CountedUntil`), and is not fresh with a gap after that. If its peers cannot close the gap, it [recounts](../second-core/decisions.md#recounts) the sealed pages.

| what could steer a recount | why it does not |
|---|---|
| Old weights | It runs only while the node tallies, on the same weights, and on none that have [risen since](n1-expired-verdicts-gained-weight.md) |
| An old roster | Only keys that count now are read. Verdicts that expired before the roster shrank must reach the bar of the larger one, and a seat's verdicts count from a life before it joined |
| Pages that a liar shows to some nodes | A find is only backed with a notice, and is held once that is carried |
| A holder that hides a page | Pages must make one chain, and every holder is asked where it ends. It lifts nothing that the logs which may go on could outdo ([R4](r4-pages-that-liars-hid.md)) |
| Topped-up clears | Accusations are read up to the present, held-back ones too. Clears of the last 10 minutes are left to the tally |
| Back-dated votes | It reads no time that more members than can be liars have counted, but for the life before the gap. So liars get no quorum that voting during the gap would not have given them |

**Tests.** `FreshButWrongTest.aQuorumThatWasAcknowledgedInALongOutageBlocksOnceThatIsOver`, `RecountTest`. The simulator's long outages may now leave liars in the majority that stays.

**Cost.** `repmesh/15`: two messages, and 7 bytes in `Changes`. A small value on the disk every 10 s.
After 25 s in which no wide majority was current, as in most restarts of the whole mesh, nodes say `stale` until they have read whole pages of every log: 10 minutes' worth, and the gap, at most a life and a hold.
That takes up to 512 MiB, beyond which it reads them again for a part of the prefixes at a time. At 3,000 seats and 150 verdicts/s, 10 minutes are over 2 GB for each node and each of several parts, so expect [up to an hour](r6-what-a-recount-costs.md).
Nodes block and lift meanwhile, and take no confirmations.

**Left.**

- Nobody who was away can tell a vote from the gap from one that a liar has dated into it. Neither is scored ([L17](l17-lies-that-cost-nothing.md)).
- A quorum is missed if it needs a key that has since been retired, a weight that has since fallen, or the smaller roster of its time. Promise 3 wins there.
- So is one that needs a page which no witness in reach holds, or which has been archived within the hour.
- A node that takes its count from fresh peers misses what they missed ([D9](d9-both-sides-fresh.md)).
