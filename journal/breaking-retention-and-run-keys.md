# An independent test of retention and run keys

*Status: a check. Subject: logs.*

**The problem.** [Retention](retention.md) deletes logs, and [run keys](page-keys.md) changed how every page is signed and stored. Only their authors had tried them. This test had the source and the liars' keys, and half an hour.

## What broke

| bug | how it was shown | the cure |
|---|---|---|
| **Two fast clocks deleted every log.** Seven nodes start together, two with clocks 900 days ahead and five an hour behind, so the mesh takes the fast time. All clocks are put right two minutes later. Under a retention of 30 days, every holder then deleted entries that were minutes old | In simulated time. `ExpiryTest.aTimeThatFastClocksGaveTheMeshDeletesNothingWhileMostDenyIt` | Entries expire only by a time that the node's own clock and most others have reached |
| **A node that had been away took an outcome for an expired time,** which the others refused. It was `fresh` up to 10 s before it learned of the expiry. Liars could then show the pages with a seat's errors, and not those with its right verdicts | On six real processes. `ExpiryTest.aSeatThatWasAwayTakesNoOutcomeForATimeThatExpiredMeanwhile` | Under a retention, a node takes no outcome unless it was `fresh` at its last review |

The first had a guard: an outage that is in doubt does not count. But the doubt is forgotten when the history's floor passes the outage, and that same floor is what holds deletion back. So the guard ended just as it was needed.

To keep the doubt longer would not do, since the jump is also forgotten once W clocks have agreed with it for a moment. The node's own clock alone would not either: the two fast nodes are over f, and others take their word on what has expired. The price of the cure is that a mesh whose time is ahead keeps new entries that much longer.

## What is left

All of this has [since been mended](counted-time.md).

- **A retention that is taken back in time still loses entries.** It was shortened, and lifted 20 s later. Nothing was deleted, and every read gave all. But the time of expiry had moved, so repair passed over those pages, and they were gone once each disk had been replaced. `status` had said `expired_before` throughout. The manual now says so.
- `lab/cases/logs/retention.py` failed its last check once on `8bc13765`, and passed once on its parent. A spool file of the node that had been away still had expired entries. The check does not wait, but the cause was not shown.
- Found by reading, and not run:
  - A renewal of an outcome is not checked against the expiry. So one that a roster has voided can be revived after its pages have gone.
  - A node that was away while a retention was both set and lifted takes outcomes for the time that expired, until a search shows it the gap.
  - A volume in which no page can be read any more is not deleted.

## What held

| tried | result |
|---|---|
| All clocks step 900 days while the mesh runs, with and without a rolling restart. Four fast clocks of seven start first, or with the rest | Nothing deleted |
| An author loses power with four unacknowledged pages, and returns after the expiry with an empty disk | Each retry got its number |
| 900 reads at a node in the minute after its return; reads of a log that was retired meanwhile | None gave a short answer |
| Eight random half hours of seven cores: retentions set, shortened, lengthened and lifted, wipes, absences, power cuts of all and a fast clock | 2,248 reads gave the whole log or a true expiry. Every unexpired entry had three synced copies at each step |
| 200 random runs of a store on real files: mixed run keys, expiry, restarts, flipped bits, and files cut short or deleted under it | 416,000 reads. No page was altered, lost without damage, or missing without counting as a gap |
| Six real processes: four run keys in one log, the spool deleted under one node, and all killed. Ten key records flipped at two nodes, and the files of one cut short | All repaired in 14 s, and all gave the 56 entries that were kept. `verify` passed a new proof, and nobody was taken for forked |
| Seven liars of 36 sign each item for each witness under a new run key, 6,272 in all, with signatures that carry other bytes than the page's. They also name another's key for tags, or mix in their own Ed25519 key | Blocks took 0.75 s at most, and every honest post was acknowledged. Nobody turned stale or was blamed, and all agreed on the end of the one liar's log that was compared |

The last row has simulated signatures, so it says nothing of CPU. Malformed moduli and proofs of forks were only read, beside `RunKeyTest` and `CompactItemsTest`. So was archiving beside an expiry.

## Pauses, lifts and promotions

These were only read. No way was found for a node to cause one, or for one key to lift, promote or end another's pause.

A key chooses its pause's date, and that may be in the past. So a stolen key can stop the enforcement of blocks that began in the last 30 minutes, for what is left of those. Around midnight in UTC it has two days' minutes. If a longer pause ended within that time, it can continue that one. The manual now says so.
