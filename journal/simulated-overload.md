# The simulator starves seats of CPU and of bandwidth

*Status: stands. Subject: overload.*

## The problem

No random seed ever made a node late. So the code for overload had never met a cut, a wipe or a liar, and two meshes that jammed thin links were found only on real nodes.

## The model

| | |
|---|---|
| prices | 50 µs a frame, sent or received, and 50 ns a byte, which stands for its verdicts too. 45 µs a signature, 20 µs for filing a page, and 20 µs a poll. They are rounded from [earlier ones](congestion.md), and were not fitted again |
| CPU | Work is always counted, and takes time only at a slowed machine |
| links | A machine's links share its bandwidth evenly. Frames wait in the node's own `SendQueue`, behind a socket of 32 kB |
| load | What a member has needed on average so far, over what the starved one has: 0.7 to 3, for 5 to 40 s |
| the worker | It runs its tasks only in `finish`. No seed has shown a forgotten one |

It leaves out packet loss, a full receive buffer, garbage collection and a cold compiler. The seeds' traffic has no bursts, so those are in `ThinLinksTest`.

A starved seat may be late without limit. So the judge holds it to no deadline, and counts it as out of reach for a lift. A first judge counted it as in reach, and demanded lifts that rightly waited for its pages.

To draw overload from a seed's own numbers would have changed every seed, also those that once found a bug. So the seed's last digit decides.

## What it found

Seed 14 found [a start behind a queue](bugs/start-behind-a-queue.md). After that fix, 531 seeds ran from 7900000 on, with `--scenario overload` and 3 + seed % 5 founders. 13 failed:

| seeds, less 7900000 | what | cause |
|---|---|---|
| 20, 40, 95, 195, 255, 380, 421 | A roster waits, or nodes cannot write | reboot-in-a-change, which needs no overload. Only the first four were traced |
| 181 | After a suspension of 2 s, a block outlasts its hold by 6 s. It is marked `stale` | The doubt includes the delay of the keepers' answers, which was 4.5 s. A node cannot tell on which way they waited, and takes the reading that keeps the block. The judge excuses only the suspension |
| 352 | A `stale` node drops a certified block, while rosters change | [late-certificate-dropped](bugs/late-certificate-dropped.md) |
| 431 | Most nodes' time is 16 s behind. One that kept the time is `stale`, and lifts late | [A slow clock](bugs/slow-clock-leads-a-start.md). Fixed |
| 339, 443, 471 | A 503, a node that is `stale` 20 s after the heal, and a roster that waits | Not traced |

Of 151 seeds from 8100000 on, with 5 founders on `514f5c06`, four failed:

| seed, less 8100000 | what | cause |
|---|---|---|
| 14 | A node keeps a lifted block for 10 s after its thin link is healed. It says `stale` | It asks once for certificates, and then for nothing. Why is not shown |
| 50 | A retired key's log is read without its last page | The page was signed as the key was retired, and never acknowledged. The judge demands it, since it spread to three disks after the seal |
| 68 | A roster waits | Not traced |
| 121 | A node that starts enforces a quorum whose accuser has been retired. It says `stale` | It had vouched for it just before, so another node may have its certificate. The judge knows nothing of [recalled votes](../docs/protocol/certificates.md) |

After the fixes of the time, the first 130 of those ran again, on other paths. One failed, by late-certificate-dropped.

Without overload, `--scenario long-sleep --nodes 5` fails seeds 8200014 and 8200019, before those fixes and after. In both the only keepers were suspended unawares for over 10 minutes, and the mesh goes on by their time. A `fresh` node then shows as `local` a block whose certificate is overdue by the real time, or one that has ended by it. By reading, that is [the limit of unreported suspensions](../docs/limits.md#time-and-rosters), which the judge does not excuse there. That reading was [half wrong](bugs/local-after-a-long-sleep.md).

In an earlier form of the scenario, two connected nodes of 76 differed on a lift for 10 s. That run was not kept.

## A later sweep

400 new seeds of `--scenario overload` ran with 3 to 7 founders, under the judge that [holds `stale` nodes to the promises](stale-is-no-excuse.md). Six failed, and none by a `fresh` node's lists. 200 ran near `5bc3797e`, 160 on a draft of `3f60bccd`, and 40 on `2a5a2c42`. The aim of 1,000 that pass is not met.

| seed | founders | what | at `2a5a2c42` |
|---|--:|---|---|
| 9300278 | 3 | A new key on a link of 2.5 kB/s, with two of five seats away, begins a block 30 s after its lift. It holds only old claims, and no seat names newer ones to it within [its wait](bugs/far-behind-blocks.md) | Fails likewise |
| 9400037 | 3 | A block begins again after its end. By reading that is the judge: a new accusation was being retried, and its page was on no disk yet | Fails |
| 9300000 | 5 | A roster waits for seats that lost power during the change, and all are `stale` | Fails |
| 9300195 | 7 | A roster waits for over 40 s after two new seats, a full disk and an outage. Not traced | Not run |
| 9300123 | 4 | All turn `stale` while one of three seats is cut off and two are scheduled. Not traced | Passes, which may be by another path |
| 9300243 | 3 | A node is `stale` after 20 s, while one seat of three is starved. Not traced | Fails |

Seeds 7900339 and 7900471 still fail there, by a 503 and by a roster that waits. Neither is traced.
