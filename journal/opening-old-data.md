# Opening the second core's data

*Status: partly replaced by [converting-once](converting-once.md). Subject: upgrades.*

The rules that this page puts into the running mesh have since given way to [a conversion](converting-once.md).

## The problem

The third core refused every older folder, so an upgrade meant a new mesh. Two things do not carry over by decoding alone.
Old pages have no skip links and no final head, and their authors may never return to sign them again. And old blocks and debts were each node's own belief, which nobody signed.

## Old pages

Only the last option was built. The others were ruled out on paper.

| option | why not |
|---|---|
| Authors sign their logs again | An author may be gone, or wiped, or a thief |
| Every holder rewrites them in the new format, by a fixed rule | A new header depends on all before it, and holders have archived different volumes. It also rewrites the whole disk while the mesh is down |
| A first new page commits to a Merkle tree of the old ones | The same gaps, and again no author |
| Most witnesses vouch for a page | Above 80 seats they can all be liars |
| **They stay as they are, and a proof goes down their chain** | It is linear, so readers keep waypoints |

Repair goes up a log and proofs go down it, so without waypoints it is quadratic. A wiped holder of 4,300 old pages (0.75 MB), with one source, took 14.9 MB of proofs without them and 1.4 MB with them.

To tell an old record from a new one by parsing would let a liar write bytes that are both. So an upgrade changes the store's mark, which is one rename, and the mark of each record says which it is.

Old and new pages were first meant never to prove a fork together, so that an author could drop a last page that it had sealed and nobody had stored.
But a liar could then show each half of the mesh another page at no cost. So they do fork, and such an author gets the page back from its holders' drafts and puts its saved seal on it.

## Blocks and debts

A seat's old disk is its evidence. Three simpler ways fail, by argument:

- Treating a saved block like any found quorum stalls the mesh. Seats saved different times, only the (W − f)th newest can be certified, and the seats with newer ones hold their watermarks back. So a block is due only until some certificate covers it, and newer times are merely offered.
- Standing by a block for a fixed time drops it while the other old disks are still down. Standing by it until the mesh is fresh needs no timer.
- Waiting for debts to be certified would first tally the old verdicts with sunk liars at full weight. So the saved debts stand in at once.

Endorsing what over f seats have endorsed would need only f + 1 old disks, and not W − f. It breaks the rule that a seat never goes by another's word, and was not built.

In simulated time, 7 seats of which one is wiped, with other times on each disk, are fresh with 30,000 blocks after 4.3 s, and with 400,000 after 18.5 s.

## What tests and reading found later

- A page of the last hour that every seat had lost stopped its author for good, as it read its keys back.
- With the author gone and one holder wiped, the log seemed to end before a page that only a late holder had. The first fix had gossip tell the others of that page, and it never reached them. Checkpoints do.
- The first run on version 6, with one node wiped and one gone, took no verdicts. That is right: neither can say where a log ends. It takes an operator's word.

## Real processes

`scripts/upgrade`, one run each, on 8 to 12 shared cores of a machine whose load was 55 to 120 on 32. Each had a guest, a lift, a liar in debt and a fork; one seat was wiped, one late and one gone, and three were killed thrice during their first starts.

| from | seats | entries read back | archived | blocks | fresh after |
|---|---|---|---|---|---|
| 237feffb | 7 | 242,861 | 42,735 | 2,003 | 32 s |
| 651dea09, ended by SIGKILL | 7 | 260,225 | 42,741 | 2,003 | 49 s |
| 33831a28, before the fixes above | 7 | 298,790 | 42,663 | 2,003 | 76 s |
| 33831a28, grown by 2 seats | 11 | 83,617 | 0 | 20,003 | 34 s |

The times are from the start of a wide majority, JVMs included. The wiped node was needed for that majority, and fetches all the evidence first. In simulated time that takes 2.1 s for 21,000 pages, so the rest is probably lack of CPU. It was not timed on a quiet machine.

The fork's proof was made with the forker's key and put on one old node's disk, which spread it. The archives were made by the old code, without its rule that the last hour stays.
