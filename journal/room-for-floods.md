# Room for a flood

*Status: partly replaced by [sorted-runs](sorted-runs.md) and [memory-sets-the-quota](memory-sets-the-quota.md). Subject: evidence.*

## The problem

Liars within their quota could [fill the evidence](bugs/flood.md), and a block that needed a dropped verdict never came. [No rule drops only their verdicts](cost-at-3000-seats.md#floods-no-rule-costs-only-the-flooder), so the cure is room.
Among 3,000 seats, 599 liars can write 391 million verdicts in the 12 minutes for which evidence is kept. A prefix's first verdict took 144 bytes, which makes 56 GB.

## The options

| option | numbers | outcome |
|---|---|---|
| Slabs in memory-mapped files | The flood is 540,000 random writes a second. In a small C program with a file of 512 MiB, one run, such a write took 3.5 µs once its page had been written back, and 120 µs once it was evicted | Not built. That is 2 to 65 cores on one thread. A hung disk would also stop decisions, and a full one kill the process |
| Sorted runs on disk, read back for prefixes near a watch | Liars can bring every prefix there | Not built |
| A fingerprint in place of a rare prefix | 16 bytes a slot, not 24 | Not built. A smaller roster can make two old verdicts a quorum, and the block needs its prefix |
| A slot with its whole key for each of a prefix's first verdicts, and a heap that follows the machine | 35 bytes a verdict | Built |

A prefix gets its record at its fifth verdict, or once so many could be a watch or a quorum at full weight, or when it is tallied. So loose verdicts need no alerts, and a change of weights need not visit them.
While records take under a thirty-second of the room, each prefix gets one at once, which is quicker.

Freed blocks served only their own size, so floods of several shapes in turn could outgrow the heap. Empty slabs are now given back. The bound also counts the index and the watches, which it had left out.

**The rule that drops stays,** for a machine that is too small. Without it that node would crash, and again at each replay.

## Measured

The store alone, with a node's flags and the heap of a 32 GiB machine, on crowded cores. 599 liars each named 906 new prefixes a second, and the other 2,401 seats 150 of 2 million. One run.
After 14 minutes it held 15.9 GB of its 18.7, in a heap of 21.3, and had dropped nothing. Filing and tallying all of that took 0.6 to 0.9 s a second. The other columns of [the sizing](../docs/sizing.md#floods) are by arithmetic.

The liars then named each prefix five times, for 14 minutes more. The heap reached 22.9 GB of its 25, again with no loss, and the slowest second took 5 s.

Five quiet nodes with the larger limit of the heap took 217 to 220 MiB after 75 s, and five beside them with the old one 213 to 216.

## Wrong guesses

- **That tables could simply be copied to grow.** With 3.5 GB of verdicts the heap was 17.6 GB, and first touches of memory took 38% of the time. That run also lacked `HeapTrim`. Tables now hand their pages on.
- **That the evidence was all that a flood fills.** Among 100 seats three verdicts make a watch. As the set of watches passed 8 and 16 million, one second's work took 15 and 35 s. It now grows a small part at a time.

## Left

- One long-lived record keeps its slab, so after a flood up to 64 bytes for each of its prefixes can stay in the heap, uncounted.
- A listing of the watches, and each round of the early tier, copies them all on the core's thread.
- No whole node has been run at the full flood for a life.
