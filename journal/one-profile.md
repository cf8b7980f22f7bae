# One profile, and small meshes that work as large ones do

*Status: deleted design. Subject: testing.*

**The problem.** The simulator drew at most 100 seats, and 88% of its meshes had under 13. Sampling begins above 129 seats and holding
back at 200, and up to 32 nodes compare all their blocks every 4 s, which mends whatever else goes wrong. So 10,000 passing seeds said little
of what a mesh of 3,000 runs. All figures here are simulated.

## Options

| option | cost | what it misses |
|---|---|---|
| Only more seats | 330 seats for 48 simulated seconds took 8 minutes of CPU, and 300 held 5.5 GB | A sweep can afford a few such seeds, and the bugs below came in one seed of fifty |
| Small samples, with looser odds on their liars | not built | Some samples would then mislead their node, as the odds allow, and a check would have to excuse it |
| **Small samples of over 2*f*, with the real odds** | about 5 s a seed | Only what is said under "Not reached" |

We took the last, and a few seeds of the first. The numbers are in one record, `Profile`. With tens of seats the bound on a sample's liars comes
out as all *f* of them. So nothing rests on luck, liars may be aimed, and no check had to change. The price is that a mesh may grow only
while its sample stays over 2*f*. [testing.md](second-core/testing.md#small-meshes-that-work-as-large-ones-do) says what is drawn.

## A wrong guess: that cells scale like the rest

The first draw had 3 to 8 cells, and so as many witnesses. 20 of 60 seeds failed, and in 19 a node could not write, most of them from its first start. A starting
node allows for one lying witness, and with 3 cells that one and its own are a majority. To get past *f* silent liars too takes about 2*f* + 4 cells, which
leaves two members in each. But a rule such as "tell the mesh once 12% of the cell accuse" leaves nothing untold in a cell of under 9.

So 16 witnesses are a number that safety rests on, and no matter of scale. A scaled cell is now several *witness groups* joined. Its first in line for a log is also first
in its own group, so the relay is still a witness. For real nodes the groups are the cells. Of the next 80 seeds, 78 passed.

## What it found

`./repmesh simulate --profile scaled --seeds 1..1200` on `d1eab18`: 1,174 pass, 25 fail, and one was stopped. With nothing changed but that a sample is every seat, all 25 pass. That reshuffles a run's
timing, so it is evidence and no proof. We read the traces of six failing seeds on `10f18a3`, and sorted the rest by their invariant.

| seeds | invariant | cause | with a sample of 128 (arithmetic) |
|---|---|---|---|
| 11 | `A_CUT_OFF_NODE_IS_STALE` | A node takes a bare majority of its sample for one of the mesh, and draws again until it has one | One draw in seven, on an island of 45% |
| 8 | `A_CONNECTED_NODE_IS_FRESH` | The reverse, in an outage of just under half | One draw in nine, with 55% in reach |
| 4 | `CONNECTED_NODES_AGREE` | After a growth, most of a new seat's sample is new too. Their empty answers count, too few attest an old block, and it says fresh without it | Possible, when a mesh doubles at once |
| 2 | `A_QUORUM_BLOCKS_WITHIN_TEN_SECONDS` | A stale node needs 2*b* + 1 answers, widens its sample only after 8 s, and finds no quorum meanwhile | 111 of 128 must answer, so whenever a fifth is away |

All are in `sync`, and none was in custody or gossip. They were not fixed with this change, so it did not make scaled seeds the default (`ProfileChoice.USUAL`).

The one that was stopped, after 14 minutes of CPU, appears to be seed 1138, which alone reaches only 30 simulated seconds in 100. Five liars flood prefixes, and the nodes with little memory keep reading their
evidence back from the disk. Whether it ends is not known. Seeds 1 to 3 of `--scenario large` pass, the last two on `6a92b23`.

The scaled seeds can also catch what no standard seed reaches. With a reporter that never tells what it has held back, 3 of seeds 15..70 break
`ONLY_EXPIRY_OR_A_QUORUM_LIFTS`, and pass without that bug. At first they hardly could have: nothing is held back unless a verdict lives over 40 s, and the short
lives were 24 to 48 s. A test that demands an untold verdict showed it. Scaled seeds now draw up to 79 s, and have attacks that outlast their block.

## The modes of size

| where | at | outcome |
|---|---|---|
| Whom to ask for a log | 16 | Gone. The author, the witnesses, then the other seats. Above 16 seats each witness was asked twice |
| Witnesses of an earlier roster, in a recovery | 16 | Gone. Where all are witnesses, the count of answers implies the test. 120 seeds of 6 seats gave the same totals |
| One seat is a quorum; liars can be all the witnesses | 5; 80 | No modes, but what follows from 20% |
| Pages' pace, bundles, how far `why` looks back | none | Formulas, fed by `Profile.loadOf` |
| A third copy is waited for, and missed pages are taken in order | 3 | Kept. To seal only on three disks would silence two nodes whose third is down |
| A long search for `why` is spread over all cells | 200 | Kept. Always spreading dials 3,000 seats for one question. Never doing so has a small mesh read every log from one disk: [97 s for 12](why.md#what-went-wrong) |
| Comparing all the time; holding back; evidence on the disk | 32; 200, now over 300; 300 | In the profile, for as long as their mechanisms last |

## Not reached

- Up to 16 seats, a scaled node still witnesses every log, so it does not depend on its cell's relay. Two scaled seeds in three have more.
- Keepers are needed from about 70 seats, which one standard seed in 225 has, and the large ones.
- A sample of 128 nearly always holds far fewer liars than its bound, and mirrors an outage closely. A scaled one is harsher, so its rates of failure are not a large mesh's.
- A scaled seed that lasts a quarter of an hour has at most 12 founders.
