# What it costs to store a page

*Status: partly replaced by [receipts-through-the-relay](receipts-through-the-relay.md). Subject: logs.*

**The problem.** [At 100 real nodes](pages-a-second.md) the third core had twice the second's traffic and five times its disk writes.
A profile of 16 real nodes gave, of 330 thousandths of a core: 30 to the threads that sync, 18 to repair proving its own disk, 9 to the list of receipts, 8 to the boot marker and 6 to reading each page's neighbour.

## The floor

An acknowledgement needs the copies sent, and one word from most of the sample. Receipts never had a signature. At 100 seats that is 22 copies and 51 receipts for a page, or 183 frames a second for a node.
A node sent 280. On the disk the floor is a block of the journal and one beside the key for each batch, since the two must be in different folders.

## What each change gained

Frames are for one of 100 nodes on simulated time, each signing a page every 400 ms, over 33 pages, one run each.

| | before | after |
|---|--:|--:|
| copies a second | 55 | 55 |
| questions for a mark | 85 | 2.6 |
| receipts | 140 | 140 |
| all frames, with gossip | 572 | 489 |
| acknowledgement, median and p99, ms | 97, 138 | 149, 239 |

- **A question stands for 32 more pages.** That is all of the gain in frames. By arithmetic it is 170 a second from 256 seats on. A question to the whole sample, after a timeout, does not stand, or one slow moment would double the receipts for 20 s. Seats to which a link is up are asked first; the links saved were not counted.
- **A holder syncs twice in a page's gap, and at least every 200 ms,** where it was four times. That halves the syncs up to 100 seats, and saves a fifth from 160 on (arithmetic). It is the likely cause of the slower acknowledgements. No block waits for those.
- **Repair reads no page that the mark has stepped over.** Each step has checked the link and the disk. Only after a jump, a fork or a start are pages proved by reading. A holder skips the neighbour's check on the same ground.
- The boot marker is overwritten in place, and a line's recent hashes are in a ring, where they were in a tree.

The last two items answer the profile. Their gain in CPU was not measured.

## Repair under overload

At 300 real nodes that were short of CPU, proofs grew to 0.7 MB/s a node. By reading: a search asked ever more holders each 375 ms, and all of them answered. Searches for pages now wait twice what answers have lately taken, up to 2 s,
and a node that is behind begins no round of repair. It still repairs while merely stale, since a bare majority must. This was not run again on real nodes.

## Not built

| option | against it |
|---|---|
| Witnesses gather their cells' receipts, each with a MAC for the author | About a quarter fewer frames at 300 seats (arithmetic). It needs a key for each pair of seats, shows the private sample to the witnesses, and adds a hop |
| Receipts in heartbeats | [A second round of gossip](majority-of-marks.md#options) |
| Append marks, and do not rewrite the list | On this ext4, replacing 17 kB wrote 25 kB in 0.32 ms of CPU, and appending 1 kB wrote 5 kB in 0.37 ms. So it saves 0.1 MB/s and no CPU, and a damaged end would read as an earlier list |

## Wrong guesses

I expected the list of receipts to explain the 4 to 5 MB/s. By the sizes above, the list and the journal came to about 0.3 MB/s at 100 seats. **The rest was not traced, nor reproduced.**
After these changes one of 5 real nodes, at 150 verdicts/s in 10 posts, wrote 0.6 MB/s: 0.42 beside the key and 0.19 to the journal.
