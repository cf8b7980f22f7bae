# Recounting what the evidence had no room for

*Status: stands. Subject: evidence.*

## The problem

**evidence-fills.** [Refusing posts](refusing-before-dropping.md) leaves two cases in which every node's memory overflows: a cut, and two floods. The nodes then dropped their oldest verdicts, and said `stale` until those were past their life.
That was taken for a delay. But a block is held for an hour, so the nodes turned `fresh` without it. The old test watched for 20 s. Watched for longer, ten seats were wrong from second 656 on, and so they were of a lift.

## One pass cannot do it

Let all seats but one short of a quorum accuse a set of prefixes, and then one more seat accuse any prefix x. The block is due just if x is in the set. So a node that has heard the first part can tell any two sets apart, and needs at least the set's bits.
The quotas admit about five times what the memory holds. So some verdicts must be read a second time, or the quota must fall.

## The options

| option | outcome |
|---|---|
| A quota that fits all seats at once | Not built. With 17 GiB it is about 350 a second among 3,000, and the busiest sensors post 600 |
| Drop the prefixes with the fewest verdicts first | Not built. It loses fewer blocks, but still those that barely cross |
| Stop filing, and take the pages later | Not built. A quorum takes a whole life of verdicts at once, which is what does not fit |
| Stay `stale` for a life and a hold | Not built. It marks the answer for 70 minutes, and the block still never comes |
| One pass over the sorted runs on disk | Not built, though it would be the quickest. A run lacks the pages that came after their minute was dropped |
| **Tally the saved pages again, a slice of the prefixes at a time** | Built, as `Recount` |

It needs no message, since the rest was there. While the watermarks stand still, so does the horizon: the pages stay on the disk, and an old quorum can still be certified.

1. A drop matters unless everything up to a life after it has raised its alerts. The node's tallied time then stands still, which replaces the old rule that it states no watermark.
2. A life after the last such drop, the node reads the saved pages into a second store, which gets an eighth of the evidence's memory. Whenever that fills, the slice of prefixes is halved.
3. Of a prefix with a quorum that neither the evidence nor a certificate shows, all verdicts go back into the evidence. A bit in their row exempts them from being dropped. Claims, lifts and weights then work as ever.

A node that alone was full does none of this, since the others' watermarks pass the time first.

## What it costs

Nothing until the memory overflows. Then each slice reads all saved pages of the last 21 minutes, on the core's thread and in steps, and the mesh stays `stale` meanwhile.
Five real nodes on three crowded cores, built with 16 MiB for evidence and a life of 90 s, got a million verdicts between the two halves of 200 quorums. They read 32 slices in 11 s, had every block, and were `fresh` a second later. One run.
A store that overflowed with the dearest verdicts takes 16 to 128 slices. Among 3,000 seats that would be many minutes, by arithmetic. No large mesh has run it.

## What is left

- A page that is no longer on the disk is [fetched again](bugs/evidence-fills.md) for each slice.
- A recounted lift still counts the logs that lost verdicts as out of reach. Its block can stay, and then says `stale`.
- Weights that rise after the recount do not begin another.

## Wrong guesses

- That it was enough to hold the watermark during the recount. A quorum that is found holds it back only to the tallied time before the find, so that time must stand still too.
- That only verdicts within their life matter. After a long cut older ones still make blocks.
