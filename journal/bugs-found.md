# Bugs found

*Status: deleted design. Subject: testing.*

## By the simulator

All are simulated. A seed belongs to the commit on which it failed: any change to the core or the
simulator reshuffles a run. The first 100 seeds with hostile peers passed 75; 19 of the 25 failures
were the simulator's own (see the end).

| bug | found by | fix |
|---|---|---|
| A lying sponsor gave one guest's place to two keys. Each half of the mesh took the other half's relays for forgeries and stopped listening to it, and a restarted node waited for ever for pages it could not verify. | `twin-guests`; `A_HEALED_MESH_CONVERGES` and missed blocks, in about 4% of seeds | A bad seal on a guest's page costs a signature check, not the ration. Catch-up does not wait for guests. |
| A node that was catching up counted news against an old roster, crossed a prefix at 86/300 that the mesh saw at 86/500, and kept the block alone. | wipe after a new seat; `CONNECTED_NODES_AGREE` | The pool finds no quorum by itself unless it is current. |
| The log of a rotated key was dropped at once. Nodes that had counted its last verdicts could reach a quorum that the others never could. | `CONNECTED_NODES_AGREE`, in about 0.7% of seeds | A retired key's log is followed as far as more than *f* peers have it, and every node asks after a retirement. |
| A wiped node with a roster so old that most of its seats were gone never learned the time, and papers were swapped only by nodes that knew the time. | `A_HEALED_MESH_CONVERGES` | Swaps start at once. |
| A liar's vote completed a quorum, the mesh lost power before most nodes had saved it, and the liar forked. One node kept the block or the lift, and the others had no way to check it. | power loss everywhere with `show-to-one`; `CONNECTED_NODES_AGREE` | After catching up, a node judges notices for a while as if each known forker had voted. |
| Repair took silence for "the log ends here", so a node that asked during a cut never fetched a retired seat's last page. | `LOST_COPIES_ARE_REPAIRED` | Only answers count, and a new roster asks again. |
| Repair skipped a gap that nobody in reach could fill, filled the next one, and never went back. | `LOST_COPIES_ARE_REPAIRED` | It starts over after every pass. |
| At 60 seats, liars who were most of one log's witnesses sent receipts for nothing, and sent them first. A page was acknowledged on 2 disks. | `store-nothing`; `ACKNOWLEDGED_MEANS_ON_THREE_DISKS`, in 1 of 6 seeds with that trick forced | Short of *f* + 3 receipts, the author waits for every linked witness, or 400 ms. This narrows the hole and does not close it. |
| With a verdict life under 10 minutes, a wiped node lost the credibility of the last 11: peers sent only older minutes, and the news was gone. It then blocked alone. | runs that outlast the life; `CONNECTED_NODES_AGREE` | News is kept for 11 minutes at least. |
| A replay weighs old confirmations by today's say, so a wiped node scored other claims than the mesh had, for good: 0.63 where the others had 0.52. | runs of 15 minutes; `CONNECTED_NODES_AGREE` | It takes the counts of the open minutes from peers. My first guess, that a replay only finds *fewer* claims, was wrong: taking the larger count changed nothing. |
| Opinions depended on the order in which confirmations arrived, and after a restart new ones queued for 30 s behind the replay. Nodes differed by up to 4 errors, a fifth of a weight. | the same seed | Confirmations are heard in the order of their stamps. In that run the spread fell to 1.1 errors. |
| All nodes showed a block, a seat was added, and the power failed within the 5 s between checkpoints. The replay no longer made a quorum, and one node kept the block alone. | `CONNECTED_NODES_AGREE` | Changed blocks are saved at once, up to 20 kB/s. |
| A holder that had missed a life's claim but held its draft silently dropped the drafts of a later life with a lower incarnation. The author never wrote again. | two old disks; `A_HEALED_MESH_CONVERGES` | The holder shows the draft, and the author claims above it. |
| A node that was paused or cut off for under 30 s, or could not write, missed the agreement on a block at the edge and never got it. | `CONNECTED_NODES_AGREE` | Meshes of up to 32 seats compare their blocks every 4 s, or less often if they are many. |
| A dead peer's last clock reading outvoted a live one, and a page was stamped 10 minutes ahead. | wrong clocks in turn; `A_FRESH_NODE_HOLDS_WHAT_IT_MISSED` | A reading is dropped with its link. |

Seen by reading, while writing the tricks or following a failure. No seed had shown them yet:

| bug | fix |
|---|---|
| A liar could show a wiped node a page far past the end of its log. Only that node counted it, and no fork could be proved (`skip-pages`). | Stamps never fall along a log, so such a page and any recent one are a proof. |
| Votes shown to one node just before they grew too old to pass on could make a block there alone (`last-moment`). | A node finds only such quorums by itself as the others have time to check. |
| A guest counted itself toward the majority that keeps it fresh. | It does not. |

Still open: see the failing seeds in [docs/testing.md](second-core/testing.md#results). Saving blocks at
once made one of them likelier, since a block can now outlive a liar's page that nobody had synced.



### Where the simulator was wrong

- It blamed an honest node for a seal that a forger had signed in its name (10 of the first 25
  failures), and let a liar claim an incarnation that its own disk could not read back (9).
- It called a node cut off if it reached no majority *at once*. A node that reaches one minority and
  then another has had answers from a majority, and may be fresh. It now counts every seat reached in
  the last 30 s.
- It demanded five honest copies of a log whose witnesses were nearly all liars who did store it.
  Nobody could tell that anything was amiss. It now demands as many as there are honest witnesses, up
  to five.
- It counted a wiped node as able to write while its own last page was still out of reach, and gave
  the mesh only 10 s from then.
- It let a second clock go wrong while others still held the first one's last reading. In a mesh of
  3 that is a wrong majority, and a page was stamped 10 minutes ahead.
- It was too kind: what a dying process had sent always arrived, and no fault was aimed at a seal.
  The planted `skip-tail-recovery` passed 20 seeds until both were changed.
- It demanded entries that a retired key had sealed as it left and that were never acknowledged, and
  an acknowledgement within milliseconds of a heal, before any link was back.
- It held the majority to verdicts acknowledged on an island of 8 seats in 20. That such an island
  can acknowledge at all was a surprise: a holder counts for its whole cell. Its verdicts now fall due
  when it is back, and it [stops within seconds](custody.md#islands).

## By the last runs

| bug | shown by | fix |
|---|---|---|
| Liars who were all of a log's witnesses got a page acknowledged on two disks. | seed 8548 on `57ed41f`, which passes there with the fix | Private keepers ([custody](custody.md)) |
| A node took a peer's old clock reading for a majority after that peer had gone down. | seed 117 | Readings are dropped with the link |
| A node that restarted while cut off began to replay its disk only after the heal, and took up to 15.5 s to be fresh. | the checker, on a starved machine | It replays at once if its disk vouches for its clock |
| Six of 10,000 seeds on `ba7d1fc`. | [testing](second-core/testing.md#results) | [Below](#the-last-of-the-10000-seeds) |
| A new node never finished syncing. A liar stamped its pages 2 s ahead, and the simulated disk dropped each one 11 minutes after it came, just before it ceased to matter. So every peer's copy of that log began with a gap, and none served it. Real nodes already kept news a minute longer, but nothing said that they must. | seed 3373 on `a2081f5` | The core says how long a disk must keep news: 5 s longer. The simulated disk keeps exactly that, and a real one as long as before (`WorldTest`) |
| An author died as it sealed a page, and its key was rotated. The seal got out with the news but reached no witness, so every node had heard of entries that existed only as drafts, and any read to the end of that log failed for good. They were never acknowledged, and nothing that was had been lost. | seed 2166 on `a2081f5`, which passes there with the fix | Repair joins a witness's draft to the seal in the news (`RepairTest`). A draft that only brief stand-ins hold is still not found. |
| **Open:** a node that is short of CPU can lag by tens of seconds and still say fresh, and then shows late blocks and ones that were lifted. | [300 nodes on too few cores](second-core/real-machines.md), and long runs of the rig | |

## The last of the 10,000 seeds

All simulated. The first three are from `ba7d1fc`, and the others from sweeps after their fixes. Each
test was seen to fail with its fix taken out.

| bug | seed | fix | test |
|---|---|---|---|
| After a key was rotated and the power failed everywhere, two nodes still had the old key's last page. They counted it from their own disks. The others took it only on the word of more than *f*, so never. | 873, 6203 | A retired key's page counts if it is stamped before the next key's first page, whoever has it. | `RetirementsTest` |
| A seat was retired just after its deciding vote had reached one node, which blocked. With no next key, the others took that page only on the word of more than *f*, so they could not check the call. | 8738 on `a2081f5` | For 10 s after it hears that a seat has left, a node takes that seat's earlier pages from anyone. | `RetirementsTest` |
| Two flooders in 11 seats are nearly a quorum, so every prefix of the flood looked warm on the disk. Each got a case and a reading of its whole bucket, and a restarted node waited for them all. | 3143 | Overdue cases share one reading of their bucket. For 4,000 prefixes that is under 40,200 chunks instead of 997,163, and the seed's node was fresh 5.2 s after its start. | `CabinetTest` |
| Credibility counted the verdicts that it found as its work, and not the reading that found them. Liars who confirmed their own flood made a tick take thousands of readings. It was no loop. | 2192, which did not end | Readings count, and a tick that overspends is paid for by the next. With the first form of these fixes the seed passed, in 22 minutes of CPU: it has 99 nodes and 19 flooders. | `TrustTest` |
| A liar called the prefixes of a flood, and a real call waited 10 s behind 167 of those. | 11153 on `ea60e2f`, not replayed with the fix | The same shared reading. | `CabinetTest` |
| The mesh had no majority for 78 s, longer than a life of 45 s and the 35 s in which an ended quorum was still looked for. No node ever found that block. | `--nodes 6 --seeds 46`, just before `d85dc5f` | A quorum is looked for until 25 s before its evidence goes. With the usual life that is the same time as before. | `PoolTest` |

**The retired key.** A count of who has the page cannot work: liars can make up the count at one node
and not at the next. The time at which a node heard of the roster differs between nodes, and is late at
a wiped one. The time of signing may be days before the old key stops. The next key's first page is
the one moment that all see alike. The price: a thief can backdate votes until one verdict life after
that page, and not just after the roster. Pages stamped later still need more than *f* peers.

A seat that leaves has no next key, so there each node goes by when it heard of the roster. That is
enough, because the page weighs nothing by then and only lets a call be checked by the old roster. A thief
gains no more than if the roster had come 10 s later. Granting the seat a certain verdict, as for a
forker, was not built: it may be honest, and *f* liars and one such verdict reach 20%.

**The flood.** My first fix read a bucket only to tighten the bounds of its suspects, and dismissed each
when its turn came. The liars' repeats had loosened the bounds again by then, and 3143 still failed.
Dismissing them at once passed (`ea60e2f`), but could not dismiss a prefix that had been called. Reviewing
them all from one reading is less code and covers both.

Left as it is: under such a flood a node with its evidence on the disk spends its whole budget for
reviews, and hears confirmations late. And a quorum is still never found if no node is fresh until its
evidence is gone, 11 minutes later.

Two checks changed:

- Seed 10801 on `ea60e2f` called a node cut off from the start of a cut that stopped only what came in.
  A cut the other way followed, and questions asked until 2.5 s later were really answered. A silence
  is now timed from the last question that got out, if the link lasted until the answer could come in.
- The test of votes shown at the last moment used a life of 60 s. Since evidence came to be kept for
  11 minutes, its moments were nine minutes from the last. It now uses the usual life, with the same
  five times and the same answers.

**The simulator's speed.** Its profile is flat. Pages in arrays instead of trees saved 8% of the CPU on
60 seeds of 11 nodes, with the same digests (one run each, at a load average over 50, together with a
change to the scratch that was not kept). Another garbage collector saved nothing. Credibility heard
every case again in every tick, which was a third of the time with evidence on the disk; it now does so
five times a second, which is a tenth.

## At the edge of the threshold

[That page](edge-of-the-threshold.md) has the figures.

| bug | shown by | fix |
|---|---|---|
| Reviews went by strict priority, and the loose bounds of a flood's prefixes got them into the first lane. A node with little memory did not review a called quorum for 10 s. | seeds 3216 and 9147 on `ef00eb2` | The lanes take turns, and the first is only for prefixes that have had a quorum. |
| A notice up to 3 s later than one already heard was dropped as an echo. If a clear quorum then turned up between the two times, some nodes lifted and others did not, for 32 s in the run that showed it. | `AgreementTest`, seed 401 | Only a notice that is no later is dropped. |
| Opposite quorums came faster than an agreement took, so one split ran into the next. | `AgreementTest`, 14 of 1,500 seeds | Nobody waits to speak on a contested prefix. |
| An accuser could lift a block by forking, at any node that had heard no call within 7 s. | reading | The rule is gone. A node that cannot call tells its sample. |
| A restarted node took its peers' counts, and ended its replay while the confirmers' say was just short of a quorum. When the say rose it scored 88 claims again, weighed a seat at 0.79 where the others had 0.58, and blocked alone. | seed 318 on `de2fbac`; `RestartTest` | It remembers how many of the peers' counts it has not found, and old confirmations use those up first. |
| Nodes' scores of closed minutes were never compared, so their differences added up. | runs of 15 minutes | Fresh nodes take their sample's median. |
| After a power loss everywhere, a node took the counts of peers that were still replaying, and they overruled three errors that its own replay had found. The peers then found them too. Open minutes were never compared again, so 5 minutes later it weighed a seat at 0.77 where the others had 0.64. It blocked at 21.2%, and they, at 19.7%, could not second. | seed 2376 on `e52352c`, 1 of 4,800; `RestartTest` | Up to 32 seats, a fresh node takes the median for open minutes too, [where a difference lasts](edge-of-the-threshold.md#open-minutes). |

## By a review

From reading custody, gossip and sync as an attacker, by someone who had not written them.

| bug | shown by | fix |
|---|---|---|
| Pulls were served by one search over followed news and the vault together. A liar can leave a page with any number and stamp in any vault, which misleads the search. Honest nodes then could not hand on its real pages, so a catch-up would wait for ever. | `GossipTest`, which failed before the fix | The two are searched apart, followed news first. |
| A wiped node with an old roster file asked only the old seats for its tail. Its last draft was with two seats added since, and **it forked**. | `simulate --nodes 3 --seeds 157`, on e31d962 with `CLOCK_READING_MILLIS` at 0 | A tail names its roster, and counts only once the asker has that one (`RecoveryTest`, `CustodyTest`). [One assumption is left](custody.md#an-old-roster). |
| A witness kept every reporter's draft on the heap, at up to 1.1 MB each. | reading | Drafts over 8 KiB stay on the disk (`WitnessTest`). |
| The bound on how fast a log fills a vault counted entries, so pages of junk news were nearly free. | reading | It counts bytes too (`WitnessTest`). |
| A head about to age out was attested to a node catching up, which could then not pull it. A liar could time one for every try. | reading | Heads within 10 s of that are left out. |
| A node's own lag was estimated per page, so a flood of backdated pages passed for lag, and withheld pages were not pulled for 6 s. | reading | One sample per seat in 250 ms, and none from guests. |

Mended later. Each of these tests was seen to fail with its fix taken out.

| bug | fix | test |
|---|---|---|
| An invitation was returned before it was on disk, so a sponsor could give one place away twice. | It waits for the sync, and so does a new roster. | `CustodyTest` |
| An island with a member in most cells acknowledged for as long as it lasted. | [It stops within seconds.](custody.md#islands) | `CustodyTest` |
| Whoever had a seat's retired key could fork the old log, and take the seat's weight for good. | [A fork is held against the key.](custody.md#a-stolen-key) | `JudgementTest` |
| Rations were per seat, with no total, so a few seats could keep the core busy with signatures. | All refill from 16 MB/s, shared fairly. Each peer still gets 64 kB/s, so 600 flooders get 38 MB/s where they had 4,800: more than a core can check. | `RationsTest` |
| A liar that kept a pull open, and answered just before the cell's relay, got honest sources passed over. | A source is late only if it has not brought that very page a moment after the pull. | `SourcesTest` |

### The changes to fault tests, judged

Every change made to a check, limit, workload or seed after it was first committed, up to e31d962.

| commit | change | verdict |
|---|---|---|
| 0491dfa | A seal counts only if the author's own key made it. | The test was wrong. |
| 2a24f5d | A flooder's claim is half as large. | The test was wrong: it harmed only the liar's own node. |
| d312cf2 | Cut off means that the *same* majority has been silent for 30 s. | Narrower, and right: a node that hears two minorities in turn has heard a majority. |
| fa1b934 | Five honest copies became as many as there are honest witnesses. | The old demand could not be met, but the new one could fall to none. It now also demands three disks of any kind. |
| 68754d9 | A wiped node is no writer until it has its last page. | The test was wrong. The end of each run still demands that every node writes. |
| 68754d9 | A roster file that names no honest peer is replaced. | **Weaker**, and replaced. The first test could not be met while links are pinned to known keys. Now no file is ever replaced: the node starts with the old one, every invariant holds while it is stranded, and within 10 s the operator hands it the roster. `CustodyTest` strands one for 60 s. |
| 68754d9, c4342ea | Runs that outlast the news fell from 1 seed in 8 to about 1 in 200, when the news came to be kept for 11 minutes. | **Weaker**, and restored to 1 seed in 8, also with evidence on the disk. They are all of up to 12 seats, since one of 24 takes minutes; `--scenario long-random` runs any size. |
| af364ba | Meshes of over 30 seats fell from 1 seed in 100 to 1 in 200. | **Weaker**, and restored. |
| d772aee | A wrong clock counts as wrong for 11 s after it is set right. | **Weaker**, and restored. It hid a real fault: an old reading of one clock and a new one of another made a majority. The time now jumps only when two rounds of readings agree (`ProbesTest`). |
| e944e14 | A retired key's unacknowledged last pages need not be readable. | The test was wrong, and the demand for repair became stricter. |
| 57ed41f | The last attack comes 3 s after the heal at the earliest. | The test was wrong: no promise covers an acknowledgement before links are back. The 20 s and the 10 s stand. |
| fb86296 | Verdicts acknowledged on a minority island fall due when it is back. | Right in that nobody else can know them, and a limit of promise 2. It also excused meshes where no island may acknowledge, and no longer does. |
| fb86296 | The everyday `late-wipe` went from 20 seats to 6, and `rolling-restart` from 8 to 20. | For time. `late-wipe` at 20 passes with the same seed. |
| 287aa48 | The checker's audit leaves out liars' copies. | Stricter for copies, and a liar's altered copy is no fault of the mesh. |
| 287aa48, af101fc | Careless sensors are more and err less; one liar falls silent. | As strict: the limits are the same, and each reaches a case that the old load did not. |
| fc08807 | The benchmark's warm-up climbs and lasts up to 100 s, after a cold mesh of 100 collapsed. | **Weaker**, and restored in part. `--warmup 20` is the first load again, and is the default up to 20 nodes. At 100 the default still climbs, to stay comparable with the [baseline](baseline.md), and it has not been shown that a cold mesh of 100 passes. Blocks in the warm-up were never timed. |
| b75ecd7 | The test of a watch on the disk went from a life of 60 s with 19 s to spare, to 10 minutes with 74 s. A property beside it went from 60 tries to 30. | **Weaker**, and restored. The first test failed: with a short life a watch lasted about twice as long. Estimates now age at least six times in a life. The longer test stays too. |
| dd36b8e | The benchmark's judge looks at one view for a prefix that was never allowed or shown. | The same result. |
| bcba704 | `ClusterCommandIT` numbers its sensors without a gap. | A gap is now refused, as in a trace. No check changed. |

The other changes add checks or faults, or change only the form.

## By a second review

From reading every change to `core` since `ef00eb2` as an attacker, by someone who had written none of
it. Each test failed before its fix. None of the four gave a wrong answer: each let liars cost time.

| bug | fix | test |
|---|---|---|
| A page that came after a pull had brought it was timed, unchecked and as often as its source sent it. By repeating one old page, a liar could make a node think that it was behind, and leave withheld pages unpulled for 6 s. | Each page is timed once at most. | `SourcesTest` |
| At 3,000 seats a liar's log had eight times the say of an idle honest one in that estimate. With half of the honest logs held up as well, it went the same way. | The gap between a log's samples grows with the mesh, from 250 ms at 500 seats to 1.5 s at 3,000. | `LatenessTest` |
| Flooders shrink every ration from 32 MiB to 4. An honest peer that had taken what it was offered was then far over, and not heard at all until it had paid that off. | It is heard up to half a ration beyond where it was last offered more. | `RationsTest` |
| A claim in a direct question sent the node to its disk like a notice, but with no ration: 22,016 readings in 50 s from one liar. | Claims are rationed like notices. It is now under 1,000. | `CabinetTest` |

Nothing was found in the moves between cellar and folder, but no test would have: `CabinetTest` passed
with a cooled folder's marks thrown away. `FolderTest` fails on that, and passed 600 seeds without it.

Left as it is, and from reading only:

- Liars who are the source of most of a node's logs, as in a captured site, can still pass for its own
  lag by delivering every page late. Pulls then wait for up to 6 s.
- A guest whose sponsor forks gets no more space, so lost copies of its log are not repaired.
- Of two invitations for one key the first to arrive wins, and that can differ between nodes. A guest
  weighs nothing, so no block depends on it.

### The later changes to tests, judged

| commit | change | verdict |
|---|---|---|
| 5f0bb07 | A silence is timed from the last question that got out. | As strict. It moves the start by 4 s at most, and only when a one-way cut turns round. A node that goes stale at 31 s is still caught, by seed 5 of `--nodes 5 --seeds 1..30`. |
| d85dc5f | Votes shown at the last moment use the usual life. | As strict, and now at the real edge: with no time left for checking, three of the five cases fail. |
| bbd363d | No roster file is replaced; the operator hands a stranded node the roster. | Stricter. The node now starts with the useless file, and every invariant applies meanwhile. |
| bbd363d | Long runs have up to 12 seats. | Stricter than `ef00eb2`: 1 seed in 8 for 1 in 200, 12 seats for 7, and evidence on the disk too. No sweep draws a larger one. `--scenario long-random --nodes 20 --seeds 1..4` passed. |
| f28f5ba | The warm-up's last 20 s are at the full rate. | Stricter below 100 nodes, where the standard trace grew from 107,812 events to 130,858, and the same from there up. |
| 4161b64 | `believe-any-snapshot` and `never-repair` got other arguments for the checker. | As strict: no limit changed, nor the simulator's arguments. Both tools caught both bugs again. It shows that an aimed run finds them, not that the default one does. |
| 4161b64 | Every other false snapshot was one row, which blocked the innocent. | **Weaker** for false lifts, which were told half as often and still mostly dropped unread. Every other lie now has both kinds, in the reader's order. |
| ecd66e2 | The test that a fork takes an uncalled block back became its opposite. | The test was wrong: only expiry or a quorum of clears may lift a block. `DoubtsTest` covers the split that the old rule was for. |
| 436b10a | The test of tokens' scopes leaves out `/v1/decisions`. | Right, since they take no token, but **weaker**: the look-up passed `ApiTest` and `EnforcingApiTest` with its check of the key taken out. The second now fails on that. |
| 33389d7 | `GossipTest` polls after a relay. | As strict. Relayed pages now wait for a poll, so without one the test of a smuggled page could not fail. |
| 2a0990d | More large meshes, and a clock counts as right once it is set right. | Stricter. |

## By the audit

[Its runs under faults](second-core/promises.md#a-the-audits) found no wrong answer. These came from reading the
code as an attacker, and from trying the commands on real processes.

| bug | fix | test |
|---|---|---|
| Any seat could sign an invitation for another seat's guest, and the lower number won at every node. The guest's log was then not found by its id, and a restart would have begun another. Found by reading. | A key stays with its first invitation. Having the guest countersign would close [what is left](../docs/threats.md#captured-seats), but changes the invitation's format. | `DirectoryTest` |
| 4,000 TLS clients with no token asked for the console's largest file and did not read it. The node's peak went from 246 to 541 MiB. | They wait in a lobby, as peers do. The same clients, from one address and then from 4,000, now take it from 182 to 218 MiB. | `OperatorTest` |
| With nftables, a block or a `local` of 127.0.0.1 would drop the operator's way to `allow add`. A sensor's token is enough for that. Found by reading. | The machine's own packets from 127.0.0.1 and ::1 pass. | `NftablesIT` |
| Two forged SYNs and their answers counted as a conversation, so a Suricata alert on them got 0.9. Found by reading. | The server must have sent data, or a protocol been recognised. | `EveReaderTest` |
| A real nmap scan was found in every layout of nfdump but `line`, which has no flags. | Bare packets in quick succession are an aborted connection. | `NfdumpReaderTest` |
| A byte order mark made a log's first line a bad one. | It is skipped. | `SensorTest` |
| `replay` called it a false block when others had posted on a prefix of the trace, as an earlier replay on the same cluster does. | It reads the logs, and leaves such prefixes out. Of three replays on one cluster of 6, two seemed to break a promise, and neither did without 7,404 and 26 such prefixes. | `BenchIT` |
| A command that failed with `--json` printed no object. `report` called a mistyped prefix an unknown argument. | Both say what was wrong. | `OperatorTest` |
| A guest's place could be spent on a key that can sign nothing. | 400. | `ApiTest` |

One test was wrong. `CaptureIT` failed once, since softflowd dates packets from before its own start 49 days
ahead, and its start fell within the scan. It now runs with `-a`, and demands the same verdicts.

## By the checker

Real processes: `./repmesh check --nodes 50 --liars 7 --seconds 3600 --seed 1` on 287aa48, stopped after
35 minutes. It found no wrong answer, in this run or in those of [promises.md](second-core/promises.md).

| bug | found by | fix |
|---|---|---|
| A node that was started during a cut took 12 to 15 s to turn fresh after it, at a load average of 170 to 520. It began to replay its own disk only once it had reached the mesh. | `returns`, 5 times | It replays at once if its disk vouches for the clock (b8255e6, d44bb84). The next run had no miss, but its machine was also less loaded. |
| Witnesses went on storing a flooder's pages for good, even after its fork was proved: 366 MiB of one 482 MiB vault after 28 minutes, against 6 MiB for an honest log. No promise was broken, but the disk would have filled. | the size of the run's folder | A proven forker and its guests get no more space (`WitnessTest`). A flooder that never forks can still write four times its allowance. |

### Where the checker was wrong

- It excused a block on any prefix of the background load. Only the 100 hot ones can reach a quorum,
  so a block on any other is now a false block.
- Its audit waited out a timeout at every liar and every destroyed machine, for each entry it looked
  for. It now asks only the honest nodes that are still there. With
  one of 6 processes stopped for good, the audit of `check load` took 33 s, one timeout in all.
- It missed two planted bugs. A missing sync needs a loss of power, and a node that skips recovery
  still learns its sealed pages by gossip, so it forks only if its last seal has reached nobody in
  reach. Random faults did not make that happen; [two drills](details/lab.md#two-drills) aim at it.
- Two more were caught only by luck, and a second run missed them. The liar's false snapshot was in
  another order than a reader takes, so most of it was dropped unread; every other lie is now one row.
  And random faults wiped too few of five nodes to show a lack of repair; that run now wipes one of three.
- Its careless sensors erred by the clock, and would have sunk to nothing within minutes, after which
  no weight moves. They now err only while they are above 0.5.

## By a third reader, of the last changes to tests

| change | verdict | what was done |
|---|---|---|
| The simulated disk keeps news 5 s longer (seed 3373) | The old model was harsher than any real disk, and this one still is by 55 s | Kept. A log whose oldest needed page no peer holds could still stall a new node, [until later](#the-leftovers) |
| `CaptureIT` passes `-a` to softflowd | As strict; the fixture was wrong | Kept |
| `replay` leaves out prefixes that others posted on | Weaker: it could pass while judging nothing, and dropped what it had found | It keeps those findings, and fails if most prefixes are left out. `BenchIT` tests both. An entry logged twice still looks like another's |
| `ApiTest` took any documented status, and any route marked open | Weaker | The open routes and the unusual statuses are listed in the test |

A fourth reader found both changes stricter than what they replaced, and `ApiTest` as strict as it was at first.
`replay` still excuses whatever happens to a prefix that others posted on, up to half of all prefixes.

## By the second audit

[Its runs](second-core/promises.md#what-the-audits-left-open) found one fault, and reading found two.

| bug | fix | test |
|---|---|---|
| A liar could give a guest an honest seat's name and fork the guest's log. Every node would then log that the seat of that name had forked, which tells operators to retire it. | Such a guest is shown as `guest-of-SPONSOR`. | `DirectoryTest` |
| One lost answer made `why` [search a whole log again](why.md#what-went-wrong). | It asks once more, from the same page. | `InquiriesTest` |
| In a mesh of 3, pages are acknowledged while an earlier one is on two disks. Losing those two leaves a gap, and posts with a key then wait for it. | None yet. A page could wait until those before it have 3 copies. | |

## By the second hour

A node that turned fresh after a long cut or pause showed a block that had been lifted meanwhile, 34 times
in the hour on 50 real processes. All 34 were of that kind, 22 to 61 s after the clears.

A lift waits 3 s, counted from when a node *finds* the quorum. The wait was skipped only if a peer's snapshot
brought the quorum as news. A node that found it any other way while it caught up began a wait, and said
fresh during it: from a sample asked about a doubt, from seconds, or by its own count as it settled. The
history does not say which way each of the 34 took.

The first fix, `1fd4d34`, was a guess, and too narrow: it skipped the wait if the snapshots showed no block.

| it still failed | because |
|---|---|
| in the outage drill on 50 real processes, once | The peers that had been cut off with the node still reported the block, and they were more than can be liars. |
| in the rig at 3,000 seats, with 2 blocks lifted 12 and 18 s before the node said fresh | It had adopted them as blocks, the clears came afterwards, and it first reviewed them as it opened. No snapshot could have helped. |

The rule is now about the node and not about the source: **as it turns fresh, it waits for no lift.** It still
takes a leading quorum of clears. The price is that a returning node may lift a contested block up to 7 s before
the others, and block it again if the accusers answer in that time. Snapshots, the disk and answers to doubts
all go through `Adoption`, which also ends a wait once more peers have lifted than can be liars.

Looking for other ways turned up one more. A node that is behind puts off a review once for each prefix, and took
the mark for "renewed" to mean that it had. If a block's first evidence had expired and one new accusation came,
replayed clears called for no review, and only a snapshot or the sweep would lift it. It now has a mark of its
own. `SnapshotTest` has all these cases.

**Why 10,000 seeds missed it.** The simulator never asked whether a block was lifted, only whether connected nodes
differed for 10 s, and it excused any prefix that might have been cleared. It now knows which quorum is surely the newer,
demands the lift at the first fresh answer, and demands a block that comes back. One story in six is a plain lift.
With the first fix taken out, 2 of `--seeds 1..150` failed; with the new one, `1..440` pass, in three parts on
three successive commits. `long-cut` began its cut before the node held any block, and so missed the bug even
then. It now runs 20 s first, and catches it: `scripts/planted simulate wait-for-missed-lifts`.

## The leftovers

What earlier reviews had noted and left. Each test was seen to fail before its fix, and its figures are simulated.

| bug | fix | test |
|---|---|---|
| An island acknowledged for 6 s. If the author then lost its disk and started on the other side, it forked and those entries were lost. | [Two rules](custody.md#islands), for stand-ins and for witnesses. | `CustodyTest`, `RecoveryTest` |
| A node never finished catching up if more than *f* peers claimed a log that none could serve. No seed shows it any more; it takes a liar's log and a damaged or full disk at each honest node that has it. | After three samples in a row it goes on without that log, for at most *f* logs. | `CatchUpTest` |
| A wiped node was slow to acknowledge requests with keys, since it first reads back an hour of its log. It stayed with a witness however slowly that answered, and left one whose answer was merely full, for dead seats and seats that hold nothing. | It stays with a witness that is whole and prompt, and goes round the witnesses alone while any is of use. For 8,000 pages, 28.8 s and 18.8 s became under 3 s. | `RequestKeysTest` |
| Witnesses stored a flooder's pages at 4 times its allowance. | 1.25 times. Repair has a bound of its own, which that figure had left out. It stays at 4 times, or a repair would hardly gain on a busy author. | `WitnessTest` |
| A node that knew a liar's guest by its twin key pulled that log at every swap, and threw it away. | A peer is not asked again for a guest's log once its seal has failed. | `GossipTest` |

**The 12.4 s in the second hour** had nothing to do with the fault that it was counted against. The node had been wiped,
and gave its first acknowledgement 24.7 s after its start. The checker counts a node among "the rest" 10 s after
its own fault. The only other node to wait over 1.5 s had just been wiped too. Over the 33 wipes that time grew with the
log, from about 4 s to about 9 s, with six between 11 and 25 s. The history does not show which of the two flaws
above made those six. The growth is left: an hour of pages must be fetched and checked before a retry can be told
from a new request.

**The slow seed** is 2192 again, with its 99 nodes and 19 flooders. A profile of 8 s shows counting votes and reading
evidence back, and no pulls. It is no loop.

**Left:** liars can still draw a notice from every seat for a block at the edge. [No option](edge-of-the-threshold.md#what-an-agreement-costs)
does better than a fixed share of the seats.

**The outage drill** was repeated on `edd62c9`: `./repmesh check --nodes 50 --faults outages --seconds 130 --seed 4`, real
processes, at a load average of up to 285 from other work. The rest were acknowledged again within 1.8 s. But it broke
`catches_up` once: after the cut, a node turned fresh with a block that had been lifted a minute before. So the fix
after the second hour had not been enough. On `7f69042`, where a node that turns fresh waits for no lift, the same
command passed, with acknowledgements back within 0.74 s.

## By the last audit

| bug | fix | test |
|---|---|---|
| An archive folder whose name the machine cannot encode got a 500, and a stack trace in the log. | It gets a 400. | `ApiTest` |
| A node with almost no CPU [says `fresh` for too long](second-core/promises.md#what-the-audits-left-open). By reading: it judges its arrears by the median log, only as that moves, and starts over after 3 s without a move. | In part: its own pauses no longer count toward those 3 s. It still goes by the median log. Going by the slowest fifth would let a returning site make every node stale, so we did not try it. | `ArrearsTest` |

| change to a test since `edd62c9` | verdict |
|---|---|
| `FaultPlayer` counts a slow node as out until it is fresh | As strict: the run still fails, for the slowness. But its missing blocks and its p99 now leave that node out, so they must not be quoted alone |
| `AnswersTest` has inputs of half the size | As strict: the limit that they are measured against was halved, and the liars' inputs and the assertions are the same |
| `TellerTest` lets decoys cost 11 pages over the budget in 100 s, and not 4 | Looser, by the new credit of 6 s. The bound on the delay is the same |
| `TellerTest` posts an urgent verdict 700 ms after a page, and not 500 | Looser: inside the budget's gap a verdict now waits a little. Two cases of the old pace went with it, and four are new |
| The simulator's long cut begins 20 s later, and a node that turns fresh is held to lifts | Stricter. It also demands a block that follows a lift, which it used to excuse. The older stories are drawn a sixth less often |
| `SnapshotTest` splits its case of a lift that peers have made | Stricter: either rule alone would have passed the old one |

## By a loss of power

| bug | fix | test |
|---|---|---|
| The launcher replaced `cluster.json` without a sync, so after a loss of power it was empty and no node could be started. Roster, invitation and proof files were written the same way. | They are synced before they replace the old file. | None in the suite. [The same faults](second-core/real-machines.md) then passed |

## From outside

What outside tests found in `52a0110`, why each was missed, and what reviews then found in the fixes, has [a page of its own](bugs-found-from-outside.md).
