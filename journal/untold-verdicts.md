# The untold verdicts of a reporter that dies

*Status: deleted design. Subject: gossip.*

## The problem

A reporter logs every verdict, and has it witnessed, but tells the mesh only those that can matter: not
the cold ones, and not those on a prefix that is blocked already. Then it dies, or is cut off. Its verdicts
were acknowledged, and may be just what takes a prefix to 21% a few minutes later. Only the holders of its
log have them, and nobody is believed about what another said.

Two kinds are at stake.

- **Settled** verdicts have been held against the cell's rule, so under 12 points of any prefix are among
  them. They matter only once told support reaches 8%.
- **The last seconds** have not. A whole site can accuse at once, be acknowledged, and die before it has
  heard itself, with nothing told. No threshold finds these, since a witness holds only a few of the dead
  logs. We saw this while writing down why the 12% bound holds, not in a test.

## The arithmetic (model)

40% of 3,000 seats vanish, at 150 verdicts/s each and a life of 600 s: 1,200 logs and 108 million verdicts.
A survivor witnesses 16 of those logs, and is a keeper of about 6 more.

| design | each node receives | why not |
|---|---|---|
| pass on whole pages | 430 MB as news, twice that as bodies | too much |
| only the pages that hold a wanted verdict | 1.5 kB a verdict; everything, after some 4,000 warm prefixes | a liar's page is 80 kB, and all its cold verdicts come along |
| each page commits to a tree of all its reporter's untold verdicts | 500 B a verdict, less in bulk, and no signature to check | author and witness must keep the same tree of ten minutes, across restarts and gaps |
| **a tree over each page's entries** | 400 B and a signature for a lone verdict, 8 B for each more in its leaf | chosen |

With the last one, the last 5 s of all 1,200 logs are about 4,000 excerpts and 8 MB, once. After that a prefix that
warms costs at most 144 excerpts, or 60 kB.

Leaves have 8 entries. For a page of 256, a leaf and its path take 224 B with leaves of 4 or 8, and 256 B with
16. Eight needs half the hashing of four: 65 short hashes for that page, wherever it is read.

## How they travel

| way | what it would take |
|---|---|
| each cell's witness sends excerpts to its cell | a new message and its rations; a second source for when that witness lies; a way to spread what a liar shows to one node; a way to backfill |
| a node asks for a warm prefix's untold verdicts | all that, and 1,800 nodes asking 1,200 logs about each prefix |
| **a holder puts them into the news of its own log** | nothing new |

Gossip already makes sure that what one honest node counts, the others do too, in any order and after a restart.
The carrier's allowance and quota pay, so a lying witness cannot spend an honest seat's. Credibility reads the same
evidence, so a liar's accusation is scored everywhere however it came. The price is a page's delay, and that
holders must take turns.

## The rules

A log is *silent* when it has no page for a heartbeat and 1.5 s. A page may say that its reporter is *behind*,
as after a restart, and then does not count as a sign of life. So death, a cut, a full disk and a lost memory are
one case. Every holder of a silent log reads its pages, indexes them at 8 B a verdict, and owes the mesh:

- the accusations of the last 5 s before the silence, unless their prefix is blocked;
- any older one while its prefix is wanted, by the same test that a live reporter applies to itself. That covers
  a prefix that warms, a hold that needs renewing, and clears that contest a block.

For each part of a page the witnesses that still speak form a line. The first goes at once, the next three after 1 s,
and all other holders after 2 s, keepers too, since liars can be all of a log's witnesses. Each leaves out what
its own evidence has by then. That one test replaces all bookkeeping of what was told, by whom, and in which page.

At the target, silence takes 3.5 s to notice. With liars first in line twice over, once for the last seconds
and once for the prefix that those warm, the waves add 4 s and the pages about 2 s. That is 9.5 s, with little to
spare; with honest holders it is about 5 s (model).

| bound | at 3,000 seats |
|---|---|
| reading | 49,000 entries a tick, so 2 s for 22 logs, newest pages first. After that, about 5,000 a second for each log |
| index | 16 MB for 22 honest logs, and at most 16 MB or so for any one log |
| one holder, for one log | 130 lone excerpts at once, then one in 4 s. Renewals get a quarter of the burst, a warm prefix half as much again, and one near the threshold twice |
| all holders, for 1,200 logs | 7,000 to 10,000 lone excerpts a second for as long as it lasts: 3 to 4 MB/s and 0.3 core at each node |
| while all logs speak | one stamp noted for each page, and a look at 3,000 stamps five times a second |

The bucket is for each log, because one for each holder would let the liars' logs starve a dead reporter's.

## What was measured

| what | result |
|---|---|
| simulated, `--profile scaled --seeds 1..40`, with nobody passing anything on | 7 seeds miss a block |
| the same, as built | none does |
| rig, `--nodes 600 --seconds 90 --warmup 30 --traffic crash-at-peak`, on three cores of a busy machine | 5,763 blocks, none missing or late, p99 0.8 s, longest 1.3 s. The node counted about 4,700 excerpts |
| the cost fuzzer, in steps for each byte paid (the limit is 400) | 46 for pages full of excerpts; 181 to 274 for a liar's log that leaves all untold |

Nothing has been measured at 3,000 seats, nor with 40% away: the rig's site is at most a quarter, it is dead for 15 s, and its
simulated witnesses never carry an excerpt twice. The figures for the target above are arithmetic.

**A wrong guess:** that the simulator's ordinary faults would cover this. With the mechanism taken out, 100 scaled seeds missed no
block, since chance hardly ever loses just the reporters whose verdicts decide. It took an episode of its own, *accusers lost*.

## When nobody can write

After a power loss during an outage, the survivors are fresh but may not write. Excerpts travelled only in pages, so nothing was passed on.
On `eec40ba1`, mixed seed 4251 missed a block that way, and seed 8817 ended a hold 11 s early (simulated).

| way | outcome |
|---|---|
| Such nodes call themselves stale | Not built. It refuses every answer for the sake of a few prefixes |
| Each seat names its own untold verdicts when it is asked where its log ends | Not built. Nobody speaks for the dead, and a liar could tell each node something else |
| A holder sends to every seat | Not built. One copy each, but a liar can show an excerpt to the holders alone, who then keep quiet |
| **Each node sends what has added to its evidence to 16 linked seats** | Chosen. No turns and no record of what was sent, at 16 times the bytes |

A node takes part only while its own log and most others are silent. What may complete a quorum goes first. The holder also puts the
excerpt into a page once it can write, for those who were out of reach. Both seeds pass on that commit with this change, and
`UntoldVerdictsTest` has both cases.

Seed 8817 then showed a fault in `BLOCKS_END`. It timed a block from the last accusation that its own author had told, and so forbade a hold that
another check demands. It now goes by the last one that was logged.

This has run only in the simulator, at up to 34 seats, and not under the cost fuzzer. By arithmetic it moves about 450 lone excerpts a second for 4 MB/s
at each node. At 3,000 seats that is three prefixes a second at worst, so blocks can take a minute or more, and most holds cannot be renewed.
Liars can fill the queue. A node does not count what it has no room to send on, so nodes can then differ in their evidence.

## What is left

- **Holds can be short after a large loss.** To renew every block whose quorum rested on the lost 40% may take
  millions of excerpts, about as many as the buckets allow in a life. A hold that misses its renewal ends up to one
  life early, at all nodes alike.
- **While every node is stale, nobody renews a hold,** neither reporter nor holder, since both go by a current tally. If that outlasts the hold
  that was told, stale nodes drop the block. It is back [before any is fresh](rounds-of-telling.md), unless its quiet verdicts are by then over a life old and can no longer be told.
  The hold is then short by up to a life, at all nodes alike. A reporter could tell its quiet verdicts whenever its own table's hold is due for renewal, current or not. But an overloaded mesh
  tallies no renewal, and would then be told every quiet verdict. That needs measuring on the rig first.
- **Colluders can make prefixes warm** while many seats are away, and so empty the buckets of honest logs. A real
  attack that needs those logs' verdicts then waits its turn, possibly for more than 10 s ([L9](bugs/l9-empty-buckets.md)).
- **A carrier that forks** may have shown its excerpts to one node only, and the fork does not cost the quoted seats
  their weight. So a node keeps the last 10 s of excerpts, and carries a forker's again. That memory is 8 MB, and
  liars that flood it can push their own out. The quorum that one node then sees alone is a real one.
- **An excerpt is not compared with the log.** A liar can sign a page that is in no log, and have a friend quote it.
  All nodes count it and score it, so it gains no more than by telling it. But the fork goes unproved, and `why` shows
  that verdict as unsigned. Comparing would let 80 items of allowance make a witness read 80 kB.
- A key that is retired while its verdicts are untold loses them, since a retired key can sign any past.
