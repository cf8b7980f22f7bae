# Getting every page to every node

*Status: partly replaced by [cheaper-catching-up](cheaper-catching-up.md) and [slow-refill](slow-refill.md). Subject: gossip.*

## The problem

The third core assumes that whatever one honest node has tallied, all have within 2 s. Witnesses may withhold, partners may offer what they
never serve, and a node keeps only seconds of pages. The second core failed at just this ([D7](bugs/d7-vote-at-one-node.md)): it followed each
log in order, so a liar could make a page count at one node and be unusable at the rest.

## What was chosen

- **Pages count in any order.** A header states the stretch of each allowance bucket that it spends, as it already did for time. So a page is
  admitted or refused by itself, and two pages either fit on one line or are a fork proof, however far apart. With only the buckets' ends in the
  header, a liar could give page 10 to one node and an overlapping page 20 to another, and nothing would prove it.
- **A sweep follows arrivals, not heads.** Every 250 ms a node asks each partner what it has taken since a cursor. Heads cannot show a page
  that fills a hole, or one past a gap. An unknown cursor gets a list of where all logs stand, and the refill does the rest.
- **Six drawn partners, each of which sweeps back.** While seats are silent, other linked peers are asked for their heartbeats. That finds a
  lone bridge, and frees a node whose partners all lie.
- **A flood is refused, and evicts nothing.** A page stays 10 s, or 3 s under pressure. When the cache is full, only logs over their share wait.
- **A witness keeps in memory what its disk lacks,** until the horizon. Otherwise a vote that a liar gave to no disk is gone after a rolling restart.
  While authors are honest and disks whole, that is nothing.
- **The author says which pages not to wait for:** those that it cannot serve, or all if its last has expired.

## Method

`SpreadTrial`, among the tests of `mesh`, runs the real gossip code in simulated time: 50 ms between sites, 1 ms within one, and no cost
for CPU, bandwidth or dialling. Honest seats write 150 entries a second. f seats, placed at random, offer everything, and relay and serve
nothing. Twenty times a second they hand a page to one honest node. *Spread* runs from that node hearing it until the last honest one has.
Bytes are frames into the mean honest node. The mesh's clock was still a stub that read the simulator's.

    java -cp TEST_CLASSPATH repmesh.core.gossip.SpreadTrial SEATS SITES LIAR_PERCENT SECONDS SEED

## Results, at `f7134e74`

| seats | seeds × pages | spread: median / worst, ms | `sweptMillis` trails: median / worst, ms | offers, kbit/s | pulled, kbit/s |
|---|---|---|---|---|---|
| 16 | 3 × 400 | 735 / 1,058 | 651 / 1,176 | 41 | 35 |
| 100 | 3 × 100 | 844 / 1,286 | 716 / 1,471 | 354 | 350 |
| 200 | 1 × 20 | 893 / 994 | 741 / 1,447 | 1,194 | 682 |
| 200, after 9 s of warm-up | 1 × 20 | 1,063 / 1,297 | 741 / 1,497 | 624 | 628 |
| 400 | 1 × 40 | 900 / 1,002 | 888 / 1,498 | 2,533 | 1,372 |
| 1,000 | 1 × 20 | 875 / 982 | 930 / 1,499 | 4,556 | 2,729 |

Of three seeds the table has the middle one's figures, and the worst of all. The run of 1,000 lacks a two-line change to the list of all logs.

**The short runs flatter the time and overstate the bytes.** The trial begins 2 s after the first sweep, while partners that were drawn again
still linger, and a node has about twice as many. The two rows of 200 seats show the difference.

**3,000 seats were not run.** From 16 to 200 seats the worst case grows by under 100 ms for each doubling, which gives about 1.7 s. That leaves
little room for CPU, or for round trips over 100 ms. Settled offers take 112 bytes for each item, so 4 to 5 Mbit/s at 4,500 items a second.
With no liar, at 100 seats, nothing is pulled, and sweeps trail by 425 ms.

## Options

Each changes one thing. 100 seats, 19 liars, 100 pages, one seed, so differences of about 100 ms mean nothing.

| option | spread: median / worst, ms | offers | pulled, kbit/s | |
|---|---|---|---|---|
| as chosen | 831 / 1,170 | 360 | 358 | |
| pull from everyone who offers | 794 / 1,052 | 362 | 1,450 | four times the bytes |
| keep asking first a partner that failed to serve (as in `e4650640`) | 854 / 1,065 | 364 | 756 | twice the bytes |
| offer relayed items at once | 632 / 852 | 306 | 348 | see below |
| wait 250 ms with pulled items too | 1,242 / 1,503 | 344 | 336 | pays the wait at each hop |
| a sweep each 125 ms | 726 / 928 | 393 | 329 | twice the messages, in an idle mesh too |
| a sweep each 500 ms | 1,137 / 1,428 | 341 | 307 | sweeps trail by up to 2 s |
| three drawn partners | 948 / 1,276 | 233 | 339 | all three lie at one node in 125 |
| partners do not sweep back | 1,068 / 1,507 | 172 | 331 | a page is stuck at a node that no honest one drew: about 1% of nodes, by arithmetic |

Offering at once looks best here, since a bundle waits only 20 ms at 100 seats. With bundles of 120 ms, about those of 3,000 seats, and no
liar, it pulled 431 kbit/s of what was in flight, a third on top of the relay. With the wait it pulled nothing.

## Wrong guesses

- "Pull from one, and if that is late from all" should have cost little, since it bounds the delay of any number of liars to one wait. But a
  fifth of first pulls go to a liar, and each then became a pull from every partner.
- A new partner's list of all logs included what was in flight, so a healthy mesh pulled at each change of partner. A test found it.
- "More than f logs are short, so an honest one is, so wait" is true and unsafe. Liars need only one seat that they alone reach, and can then
  dribble its pages. The wait is now without limit only while more than N − W logs are short, when the node is out of touch anyway. Found by reading.
- Partners drawn during a cut are all on one side, and after it nobody is silent, so nothing looked for a bridge. They are now drawn
  again when reach has grown by half. Found by reading.

## What is left

- **On the side that stayed in touch,** the refill after a cut holds `sweptMillis` back for only about three timeouts (1.7 s at a round trip of 100 ms).
  A longer refill goes on after the node has said that it swept. So does a pull from a partner that is much slower than most.
- A page that is on no disk outlives the caches only at its acting witnesses, in 64 MiB. If all of them lie, or its author floods them, a node that starts later lacks it.
- A refill checks each page's signature. At 3,000 seats that is three million, or over two minutes of a core, by arithmetic.
- If all 599 liars are greedy, a peer's budget falls to 64 kB/s. That fits a witness with no refund (`PeerRateLimiterTest`). It does not fit
  a partner, so drawn partners get 4 MiB/s besides. The opposite direction has only its burst. No run had liars who both flood and withhold.
- A liar's isolated pages each cost a remembered header until the horizon. Only its allowance bounds them, and a refill asks for the newest 64 gaps.

## The second core's bugs

| bug | now |
|---|---|
| D7, W4 | `GossipedVotesTest`; `SweepsTest.soDoPagesPastAGap*`, `aFloodAfterAPage*`, `anIslandOfAnySizeSweeps`; `PageCacheTest` |
| D1, F1, F2, J1, R1 | `RefillTest.liarsWhoseLogsKeepGrowingHolesHoldUpNoSweep`, `norDoThoseWhoAlsoDribble*`. No log is ever left out of a tally |
| R2 | `RefillTest.holdersThatAreBusyAreAskedAgain` |
| R4, H6 | `RefillTest.afterAnOutageOfAll*`, `anAuthorThatHasLostPagesIsHeardButNotComplete`; `GossipedVotesTest.theVotesOfTheDead*` |
| Y3 | `RefillTest.heartbeatsWithoutTheirPagesDoNotCountAsHeard`, `bothSidesOfACutCatchUp` |
| Y6 | `SweepsTest.aNodeThatCannotSendSweepsNothing` |
| One guest cut off its seat's others | `PeerRateLimiterTest.guestsShareABucketButCannotCutEachOtherOff` |
| L9, X2 | cannot arise: there are no excerpts |
