# Repair, and knowing when it is done

*Status: deleted design. Subject: logs.*

## The problem

An operator who replaced the disks of five nodes one by one, as the runbook said, lost 1,180,000 of 2,005,000
acknowledged entries (real processes). Each node was fresh, took verdicts and showed the start of its own log
within seconds, and nothing said that it still lacked most of the history. The simulator never saw it: it waited
for repair by looking at the disks, which no operator can, and its logs were short enough to come back at once.

Repair was also slow. Every log was held to four times its allowance, since a liar can seal any amount of made-up
history. And it asked blindly, one source after another, so it knew neither how many copies a page had nor how
much was left.

## What was chosen

A node asks the others for an *inventory* of a log: the first page held, the last, and how far there is no gap.
That one answer gives the end of a silent log, whom to ask, what to fetch first, and whether a log has too few copies.

- Pages that more seats claim than can be liars are *vouched for*. An honest disk has already taken them within the
  allowance, so they are fetched without that limit, from all holders at once, and waited for however long it takes.
- Other pages may be a last copy or made up, and nothing can tell which. They keep the old limit, have fetches of
  their own, and are waited for while they keep coming, for an hour at most. Then the log is named in a warning.
- A live log without gaps takes no message: the news says where it ends. A few new pages are asked of their author.
  So a healthy mesh only pays for each author counting its own copies.

## Options

Only the chosen one was built. The others were weighed on paper.

| option | against |
|---|---|
| Only add `repaired`, and keep the limit | A month of one busy log takes a week, with one copy less all that time. |
| Drop the limit | One liar fills its witnesses' disks as fast as they write, and they are never repaired. |
| Limit a log by its allowance times its age | A liar chooses its own first stamp. Going by the mesh's age leaves it terabytes after a year. |
| Believe only what chains back from the head | A liar chains its made-up pages too, and a retired log has no head. |
| Inventories that list every run of pages | Liars choose how many runs there are. Three numbers cost the same for any log; a holder with one gap counts as a source, though not as a copy, of what follows. |
| A ration of its own for repair, at the source | Any peer could use it. Repair stays under the ordinary one, 6 of 8 MB/s, and gets its speed from many sources. |
| Witnesses count copies too, all the time | 40 logs with 40 witnesses each is 1,200 more links at 3,000 seats. The author has those links already. |
| `/readyz` waits for repair | It chooses nodes to ask for decisions. After a restart in a wide outage none would be ready, though all decide. |
| Read every page at each start | 80 GiB at every upgrade. The scrub finds rot in full volumes, within about a day. |

## Figures

Real processes: five nodes on four cores of a busy machine, one log of about 1.6 million entries, three nodes wiped in turn.
The time is from fresh until the node showed every sampled entry.

| | seconds | entries a second |
|---|---|---|
| before | 28.6, 28.3, 28.2 | 57,000 |
| now | 0.85, 0.74, 0.90 | about 2 million |

The nodes were polled every 0.1 s, so the second row is rough. Replacing all five disks, each once the last node had no
warning, then lost none of 1,612,500 entries, and every sampled entry was back on five disks before each step.

Up to five seats one claim vouches, so this is the best case. No larger mesh was timed, and no log of mostly empty
pages, for which checking seals is the limit.

## What went wrong

- The first version waited for its own fetches to be synced, and said `repaired` while pages that the author had
  read back for its idempotency keys were not. It now syncs once after the last check, whoever put the pages.
- When patience with an endless log ran out, it said `repaired` with no warning for up to 20 minutes, since there was
  no gap below the highest page held.
- In 6 of 10,000 seeds a new seat said `repaired` with nothing of an old log. The mesh had grown threefold or more, the old seats
  in reach had not yet got the roster and so admitted no new key, and the new seats were enough answers by themselves. The count must
  now be met in each earlier roster too. The first version waited an hour for the old seats, and a seed in which two of six founders
  lied kept a whole mesh from saying `repaired`. It now waits 20 s, and then warns of the log.
- An answer was opened whole, and refunded whole, before anything asked whether its pages were wanted. Now it ends at the first
  page out of order, a page is opened only once it is paid for, and only what is stored is refunded.
- Pages too old to be followed were stored without being compared with anything, so a liar could have each node serve other entries
  under one number. Chaining every read to the head was rejected: a read of an old entry would fetch the whole log after it. Pages
  are compared as they come, and a read that cannot be chained on this disk is spot-checked at a witness.
- Two liars' logs with many gaps that nobody could fill kept a restarted node from saying `repaired` for over 75 s (simulated, standard
  seed 4616 at `b70e10bb`). Every holder must deny every gap, at a round trip each, and only four were asked at a time. They also skipped
  gaps asked of each other, and a denial out of order is wasted. Mending that alone left 70 s. Holders whose last answer was empty now
  go side by side too, which leaves under 46 s. A fetch that names many gaps would be quicker still, but needs a new version of the wire.

## What is left

The search of a log with gaps that nobody can fill takes a round trip to the farthest holder for each gap, and a liar chooses how many
there are. Only the hour of patience bounds that.

Above 80 seats a log has fewer witnesses than there can be liars, so most of its witnesses must do for vouching.
That is [bounded by the age of the mesh](lying-witnesses.md#made-up-history). A claim is not proved, so liars can also
hide that a log is short of copies.

A liar can leave pages on any node, not only on its witnesses. Keepers are drawn in private and any member of a cell can stand in, so
the receiver cannot tell, and one budget for all such pages would let a liar use up that of honest authors. It can also have four times its
allowance repaired through made-up gaps. Those look just like the last copy of an honest log, which must gain on an author at full speed.
