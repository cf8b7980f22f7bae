# A seat syncs before it vouches

*Status: stands. Subject: blocks.*

## The problem

A node showed `block` as soon as it had counted W endorsements, which could all rest on pages in memory. With slow disks, [a power cut took certified blocks](bugs/power-cut-loses-certified-block.md), and brought lifted ones back.
The aim: what any node has shown as certified is at every fresh node afterwards, whichever W seats come back.

## The options

All were weighed by argument, and only the last was built.

| option | why not |
|---|---|
| Show a certificate once this node has synced it | That node may be the one that stays down. And from 100 seats on, certificates are so large that a node saves one only every 5 s |
| Show it once W seats name it as synced | It is the only option that needs no evidence afterwards. But it costs a round of heartbeats, 0.4 to 0.75 s, besides those 5 s |
| Endorse only what rests on synced pages | The pages are not marked yet, so nothing makes a watermark wait for them. And seats endorse at 20% what they find only at 21% |
| **Sync the pages and a note of the vote, and stand by the note after a start** | Chosen |

## Why it holds

A certificate has W − f vouchers at least, so any W seats include one. That seat has the pages, and knows from its note that a certificate may exist. It states no ceiling time, and a fresh node needs those of W seats. It claims the quorum, and the others fetch its pages and endorse.

It could hold out until too few seats are left for there to have been a certificate. But with seats away, or liars that abstain, that may never be known, and the mesh would be stale until the block's end. So a seat that is whole lets go of what its own evidence no longer bears out.

## What went wrong on the way

- At first a seat with a failed data folder could not vote. `SeatsThatCannotWriteTest` demands that full disks stop no block, so there the note is enough.
- At first a timer let go of everything after 10 s. A slow fetch outlasts any timer, so it now spares what the evidence bears out.
- That kept a mesh stale in 2 of 8 seeds: one seat recalled a newer clear of a prefix that was lifted already, for which nobody claims a wait. Such a clear changes no answer, and is let go.
- The first scenario passed with the bug planted again. A slow simulated disk still had quick syncs, and a power cut left it some unsynced writes. Without either, 4 of 12 seeds catch it.
- One value for all notes would be written whole for each claim: half a megabyte, several times a second, in a burst. So each claim has a value of its own, which is used again.

## What is left

- Liars may be the only vouchers that come back, if a certificate was made of counts and not of whole endorsements. Honest seats that counted it have notes, but may lack the pages.
  No rule brings that block back: one honest note and f liars' look like f + 1 votes for a quorum that never had a certificate. The seat could only stay silent about ceilings, and so keep the mesh `stale` until the seats that are down return or the block would have ended. Liars that fork before a restart of all could then cause that too. It was not built.
- A lift that took the word of seats which now stay down may be marked as waiting, until they are back or W − f seats recall it.
- A node that restarts alone is `stale`. It enforces as `local` the blocks that it vouched for, and may show a block again whose lift it had not saved.

## Cost

One sync in each folder, at the same time, between a claim and the heartbeat that endorses it. The block is enforced as `local` meanwhile, and a lift is later by as much. A note is as large as its claim's new quorums.

Seven cores in simulated time, 100 blocks each, from the posts until all say `block`. No large mesh has been timed.

| a sync takes, ms | 2 | 20 | 200 | 500 |
|---|--:|--:|--:|--:|
| before, mean / worst | 516 / 810 | 531 / 830 | 658 / 1,020 | 973 / 1,260 |
| after | 516 / 810 | 531 / 850 | 973 / 1,360 | 1,461 / 1,770 |

A vote that misses a heartbeat waits for the next, so the mean can rise by more than the sync.
