# Answering why

*Status: partly replaced by [explaining](explaining.md). Subject: operating.*

**The problem.** A block is held for an hour after its verdicts have left the pool, and news is on disk
for only 12 minutes. A held block is a prefix and three times. Yet `why` must say who accused it, with
their signatures, also after a restart. At 3,000 seats a node holds up to 400,000 blocks of 630 accusers or
more, and has no CPU or memory to spare for a question that is seldom asked.

## Options

Only the last was built. The figures of the others are arithmetic, at 3,000 seats.

| option | cost to the main job | cost of a question |
|---|---|---|
| Save the accusers when a block begins or is renewed | 700 blocks a second × 630 accusers, with stamps: about 1.8 MB/s to disk. A wiped node has none | a fetch for each accuser |
| Keep 70 minutes of news instead of 12 | about 8 GB more on every disk. A wiped node has none, and news has no categories | scan 1.3 GB on one node |
| Fetch every log around the quorum's time, and scan it | none | 3 GB over the asker's link: 40 minutes at 10 Mbit/s |
| **Have the witnesses scan, and send back only the page** | none | below |

The quorum's time follows from the block's `until`, and its verdicts lie within one life from then. Each
log already has a witness in the asker's cell, so the scan is shared by 75 nodes that are linked anyway. The
price is two more messages in the protocol. While the verdicts are alive, the pool says which logs and which
second, so the same messages find one page each.

A witness reads about 128 KiB a tick for all askers together, and takes them in turn. An asker sends 32
searches a tick, and one at a time to each witness.

## What a question costs

**Simulated**, 3,000 seats at 150 verdicts a second, with the real pool, searcher and codec, no network
delay, pages made on demand and hashes for signatures. After `scripts/mvn -pl core test-compile` and one
`./repmesh --help`:

    java -cp 'core/target/test-classes:cli/target/lib/*' repmesh.core.inquiry.InquiryCost 3000 0.22

| accusers | verdicts | time | searches | read by 75 witnesses | sent to the asker |
|---|---|---|---|---|---|
| 660 | live | 1.2 s | 651 | 12 to 16 MB | 2.0 MB |
| 660 | expired | 44 s | 25,971 | 3,134 MB | 2.4 MB |
| 3,000 | live | 4.9 s | 2,958 | 64 to 103 MB | 9.2 MB |
| 3,000 | expired | 40 s | 23,664 | 2,768 MB | 9.5 MB |

The whole of the second row took 20 s of one thread, at a load average of 67 on 32 cores. That is 0.3 s for each
witness, or 0.6% of a core while it lasts. A real disk adds to it. Beginning a question holds the core's
thread for 2 to 3 ms once the code is warm, and for 14 to 113 ms on its first use. Beginning all the searches
at once took 5 to 45 ms warm, so they begin 128 to a tick. The rig's peers do not answer searches, so no real
node has been asked at this size.

**Real processes**, 8 nodes with default settings, after 25 minutes of `replay` of `trace steady --nodes 8
--liars 0`, with over 110,000 blocks. An expired quorum took 20 s to find, since a small mesh seals up to 40
pages a second and each is opened by itself. Then four replays of 40 s, two of them while one client asked
for that proof without a pause. The load average was 25 to 49 on 32 cores, so only a large effect could show.

| asking | p99, ms | ack p99, ms | cores | MiB |
|---|---|---|---|---|
| no | 71 | 51 | 0.279 | 293 |
| yes | 48 | 50 | 0.286 | 296 |
| yes | 118 | 98 | 0.261 | 296 |
| no | 48 | 48 | 0.260 | 296 |

No block was missing. The replays counted 210, 0, 10 and 44 false ones, most likely because they shared a
cluster and prefixes, so that verdicts of one were alive in the next. The first, long replay had none.
The audit [saw the same, and that cause explained all of it](bugs-found.md#by-the-audit).

On another cluster, of 6, a block was explained and its proof verified 39 minutes after it began, at a node
that had been wiped, and after several restarts of the whole mesh.

## The proof

The reporters' seals cannot show that a file is unaltered: a verdict can be dropped, or a credibility
changed, and every seal still holds. So the node signs the file's bytes too. That also spares a second
format, since the proof is the API's answer, streamed and hashed on the API's thread. `verify` does not
trust that signature for the verdicts: `WhyTest` has the maker sign its lies properly.

Pages are given whole, because a header commits to the body as one hash. A Merkle tree of entries would make
a proof perhaps five times smaller and tell nothing else of the log, but every page would pay for it.

## What went wrong

- The first version asked the *next* cell when a witness failed. Cells that are next to each other share a
  site, so with one site wiped, 4 logs of 40 had no good witness in four rounds. Rounds now stride across
  the cells.
- In the third replay above no answer was complete in 77 s, against 20 s in every other try. It did not happen
  again in 150 s of the same load, and left no trace. One lost answer is enough to do that, and a witness loses
  one by design when its link is congested. The search of that log was then begun anew, and of every log if the
  quorum needed it, and the second round of a small mesh read all 8 from the asker's own disk. **Simulated**, with
  8 seats and one answer dropped (`InquiriesTest.oneLostAnswer...`), a search of 12.1 s took 96.7 s that way.
  With the own disk as the last resort it took 24.2 s. Now a witness that has been answering is asked once more,
  from the same page, and it takes 12.1 s. That an answer was lost in the real run is not proven.
