# When the whole mesh is late

*Status: deleted design. Subject: overload.*

## The problem

The second core's first run on real machines collapsed. 330 nodes on 20 machines went `stale` 12 s into the warm-up, at a fifth of the load, and never came back.
In three minutes a node made 70 blocks, where it owed thousands. Neither the rig nor the simulator could show it: the rig's peers are never slow, and the simulator charges nothing for work.

Every node was a few seconds late, most likely for its cold JVM. Each then did what is right for *one* late node among prompt ones:

| a late node | what that costs when all do it |
|---|---|
| gave up its tally | nobody blocks, so nobody goes quiet |
| told every verdict | 70,000 items a second, where 17,000 are usual |
| shed its logs, and pulled them from disks | holders as slow as itself read and hash every page |
| took every log for silent | holders passed on all cold verdicts, each excerpt with a signature to check. Their turns were a second apart, so many passed on the same |
| widened its lane | twice as many members to read, from the start |

## The rule

**A node gives up the evidence only while its sample is further than it is.** If most of the sample say that they are over 2 s late themselves, or are no further, it sheds nothing and goes on blocking,
for up to 30 s of lag. It says `stale` from 8 s as before, and from then its own tally lifts only [on the seats' own answers](bugs/b1-short-of-cpu.md). So a stale node can now block on weights that are up to 30 s old. No weight is over 1, so liars alone still cannot.

- A node that is behind keeps cold verdicts in its cell, unless its peers are current. Its pages say that it still keeps the cell's bound (`News.Owes`), so holders pass on only what is wanted.
- A log is silent only if the holder's own copy is old too. Holders' turns, notices and the lane allow for how late the news is.

## Measured

Real processes, one run each. 330 nodes on virtual machines of 8 cores, 10 to 30 ms apart. The tunnels and the driver took about a fifth of each machine, and some machines were half as fast as others.
The load climbs for 80 s. Rows 2 to 7 were drafts, and were not kept. Other changes, to compiler flags and CPU, came in between them, so no row shows one change alone.

    ./repmesh bench drive crash-at-peak --nodes 330 --seconds 180 ...     # on each host

| build | machines | most nodes stale after | then |
|---|---|---|---|
| `d4c0b8cf` | 20 | 12 s | no blocks; 70,000 items/s |
| with [stretched timers](cold-start.md) | 20 | 25 s | blocks stopped within two minutes |
| and a tally that goes on | 20 | 85 s | 100,000 items/s, much of it excerpts |
| and cold verdicts kept, and patience for notices | 20 | 110 s | 550 to 670 excerpts/s |
| and holders that go by their own copy, in slower turns | 20 | 95 s | 130 to 320 excerpts/s, but most nodes had given up as [starved](starved-node.md) |
| and starved nodes that hold on unless peers are prompt | 20 | 105 s | under 70,000 items/s |
| and nothing passed on that a living reporter will check | 20 | 115 s, at full load; some stayed fresh | blocks went on. The machines that we looked at were nearly all fresh 1.5 to 3 minutes after the load. Not judged |
| `194d8df9`, `--seconds 240` | 30 | never; some were for up to a minute | **broken**, below |

**With 0.3 core a node, this load is still too much.** The mesh now goes on blocking, and recovered once the load had ended. It does not keep promise 2.

**With 0.5 core it failed too.** The p50 was 3.4 s and the p99 9.1 s. Of 16,932 blocks none was missing and 101 were late. 88 of 120 lifts were late. Six times a returning node said `fresh` without a block
that was over 10 s old. One block counted as false: returning nodes first showed it just after its lift was due, while peers still held it. The sampled entries and the lengths of the logs showed no loss.
A node took 0.51 core on average, and 0.27 on the fastest machine. The first core passed with 0.9 s on 33 machines, on another day, so the two do not compare well. But nothing here shows the second to be as good.

What the record shows:

- **The pace hardly slowed.** Until the site failed the mesh sealed 1,200 to 1,700 pages a second, and a slow node that we watched shed its logs again and again. Such nodes live by the lane, which hurries only at 2.5 s of lag. We take that to be the p50.
- **A node that is behind is dear to all.** Holders passed on 700 excerpts a second for them, which weighed three times as much as all other news.
- **A slow node that still tallies lifts last,** up to 25 s after the others. From reading, it waits for answers even when its sample has lifted.

Next: let a lagging node take a lift from its sample at once; let one that is behind release what is wanted itself; hurry the lane at the first lag; and slow the pace when over a fifth of the sample is late, which liars alone cannot be.

## A lift waits for the dead

An outside tester found two wrong answers on the way, on 11 real nodes with the scaled profile.

| what happened | cause | now |
|---|---|---|
| Liars topped up old clears as the quiet accusers died, and every fresh node lifted for seconds | A lift waited 3 s, but holders speak only after a heartbeat and 1.5 s, or longer under load | It waits until the seats that have neither answered nor been spoken for are too few to outdo it |
| With every node throttled, the block stayed lifted for good | A node with late ticks never told for the dead, while its pages said that it did | It always does |
| Both again, with old honest clears of 19.8% | Our shortcut for lifts that liars cannot have tipped counted old clears. And a lifted prefix counted as cold | It counts the last 3 s. A lifted prefix is never cold |

Waiting for *every* seat (`0ade88a2`) made 13 of 2,000 scaled seeds lift late. Waiting only for those that matter (`92c47979`) left 9 failures. On `4b6b9dfb` six of those pass, and 511, 722 and 1509 do not. The sweep was not repeated.

## Wrong guesses

- That notices were the largest waste. We had no counter for them. By the time we had one, it was excerpts.
- That one more bit in a page would stop holders from passing on everything. They did so anyway, for each new page, until the queue knew of it too.
- That what saves one starved node could not hurt the mesh.
