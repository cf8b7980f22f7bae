# Trying for a wrong block after spare turns and sorted runs

*Status: a check. Subject: blocks.*

A model that wrote none of that code tried for 25 minutes, on real processes at `7880fe6c`, to get a false, missing or revived block at a node that says `fresh`. **It found none.**
All runs shared four busy cores, so the times say little. Each ran once.

## What held

| run | nodes | faults | what was judged |
|---|--:|---|---|
| `check --nodes 11 --liars 2 --rate 40 --life 60 --hold 60 --seconds 150 --seed 4101` | 11 | 13 mixed. The liars drew their tricks | Every promise that it tested was kept |
| The same with `--seconds 110 --gap 7 --seed 4102`, and the ten tricks below | 11 | 12 mixed | The same |
| Restarts, with a life of 200 s | 7 | Ten kills of all | 8,800 blocks, 2,000 lifts and 4,200 prefixes short of a quorum, in 1,810 fresh lists and 4,635 tallies |
| The same with batches of 6,000 | 7 | Two kills of all, one with damage at four nodes. Two wipes | 72,000 blocks and 18,000 lifts, in 905 lists and 2,839 tallies |
| The same with lost folders | 7 | One seat loses `last-seal`, another both folders. Then damage at three | 6,000 blocks and 1,500 lifts, in 780 lists and 1,834 tallies |
| Two guests refill, beside a liar that forges and hides | 9 | They join, and restart with and without their spools, before and after they have runs | 207 lists and 8,092 tallies. Each refill proved 77 pages by their chain |
| The cases `record/fresh-flags.py`, `record/restart-gives-old-until.py` and `decisions/many-lifts-late` | 7 | Their own | All held |

The ten tricks were `false-quorums`, `drip-certificates`, `short-drip`, `vote-drip`, `pad-certificates`, `replay-old-votes`, `last-moment`, `hide-decisions`, `smear` and `whitewash`.

## The restarts

Each kill came as a round's file appeared at one node. Then files of runs were flipped, cut short, deleted, swapped, taken from another node, or replaced by old ones. Spools were deleted, flipped or put back. Old data folders were put back too.
Before each kill some prefixes were one vote short, and got that vote after this start or the next. All were blocked. Others got a second vote that made only 19.7%, and 200 got theirs after the first had expired. None of those was blocked.
Throughout, each node's fresh list was compared with what had been acknowledged, and sampled supports with their exact values.

With batches of 6,000, one check that all seven listed the new blocks took 16.8 s. No list that was read lacked a block whose quorum was 10 s old. But the client was slow with lists of that size, so this run does not show the 10 s.

## Not shown

- The scripts of the restarts and the guests are not kept, and were not tried against a planted bug.
- The run with batches of 6,000 was stopped for time after three of its five steps.
- Up to 16 seats, each holds every log. So only guests refilled by chains, and nothing shows that the liar served any of their pages.
- No count shows that spare turns were used, or that a ballot closed early.
- Kills dropped no unsynced writes. No roster changed, so no seat lost a seal that it had signed. No confirmations were posted around the damaged runs.
- The other cases of the group `blocks` did not run to their end, or at all.
