# Whom a starting node waits for

*Status: deleted design. Subject: logs.*

## The problem

An island of 7 in 20 acknowledged an entry. Its author was wiped, started on the other side, and waited, since its disk was
behind. Gossip then put its own old pages on that disk. After one more restart the disk looked sound, and the node
acknowledged another entry under the same number (real processes). `LostDiskTest` then forked the old code in five more
ways (simulated): a copy from the moment of the cut, a log that nobody in reach had heard of, stand-ins cut away at the seal,
a roster grown from 5 to 30, and one shrunk from 9 to 5.

## Witnesses

| option | for | against |
|---|---|---|
| Save a mark when the disk is found behind | small | Mends the second restart only. A copy from the moment of the cut never looks behind |
| **Wait for most witnesses after every start** | no state, so nothing to forget | A sound node can have to wait too |

The price, by arithmetic, with seats down at random: at 16 cells, 0.003% of starts wait with 10% down, 0.4% with 20% and 4% with
29%; at 40 cells, 0.001% with 20% and 0.3% with 29%. Liars who are most of one log's witnesses can hold its author up after a start,
until an operator vouches for its disk. A witness with a link and no answer used to hold nothing up. It does now: a liar can as well
refuse the link, and an honest one may only be slow.

Whether the disk looks behind is still worked out, from its last draft, which gossip never writes. It can only add caution: a
longer grace, and a refusal of the operator's word.

## Stand-ins

| option | for | against |
|---|---|---|
| A round of probes before the seal (before) | no disk | Leaves nothing for a recovery to find |
| No seal on stand-ins | simplest | A node whose witnesses are dead or liars could not write |
| Send the sample an ordinary `Hold` | no new message | Each would want the page before, and after a minute repair the whole log |
| **Send the sample a copy of the draft** | up to 129 seats a majority has it, and the count of answers is a proof again | an fsync at up to 128 nodes for each such page; not measured on real machines |

Copies go out only when most witnesses have no link, or have let a round's patience pass, so that mere slowness adds little work.

A copy's holder may lack the page before, so a recovery waits for that page. At first it waited for the page's *seal*, and seed 246 at 3 nodes
waited for ever: the seal had been on the damaged disk alone. The later draft names that page, so its draft is now enough.

## Rosters

A majority of 5 is lost among 30. The count of answers is now met in every roster under which the node may have sealed. Rows say
when each seat joined, so those rosters can be rebuilt. Which was the last is saved at a seal, and an old or empty disk can only
understate that. A page's stamp would not do, since an island goes on sealing under an old roster. So a wiped founder depends on the other founders for good,
and a new seat, at its first start, on the seats before it.

Retired keys cannot answer. Waiting for them would stop the node for good, so the seats that are left must make up for them, as far as
silent liars cannot then stop it. That is not a proof: retiring a seat is like losing its disk.

## Five of seven

After a crash of all 7, five that come back cannot write. I looked for a safe way to let them, and there is none. Take seats A, L, three
others and two that stay away. Either all crashed together. Or the three crashed first; A, L and the two acknowledged a page; and A came back
with a copy of its disk from that moment, and L lies. A sees the same in both. Spin finds the fork in 33,814 states.

| option | against |
|---|---|
| Count the own disk as an answer | the fork above |
| Seal with 5 of 7 | With 3 down, a connected majority would stop blocking |
| Detect a copy by its files' inodes and times, or by a counter beside the key | A snapshot of the volume or the machine restores those too |
| **The operator vouches for the disk** (`repmesh recover`) | takes a person, and a false word can fork that one log |

With a true word no answer is needed at all, since every seal waits for the author's own disk. The word is not saved, or a copy would
carry it.

## A mesh of 3

*It now [seals only with all three](bugs/k3-gap-in-a-mesh-of-three.md).* Only there is a majority fewer than three copies. Sealing only with all three would stop all blocks while one is down. So the third
takes the pages that it missed in order, and its receipt then covers them. Two guesses were wrong:

- One page for each round trip was too slow: seed 133 at 3 nodes did not converge. They are now fetched in runs.
- Order alone left the third one page behind, with that page's news in hand, and two lost disks then ended the log. A seal now waits up to a
  round's patience for a third that has a link.

Letting a post with a key pass over a page that every seat denies was rejected: the page may survive as a draft, and the request would be logged twice.

## What is left

Since the [last seal is kept beside the key](bugs/k1-second-entry-one.md), all this guards only a machine that is put back whole. For that, above 16 seats, several [liars among an island's witnesses](lying-witnesses.md).
