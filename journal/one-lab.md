# One lab, and why it still has three judges

*Status: stands. Subject: testing.*

## The problem

The lab has 35,000 lines, more than the core. The aim was one workload, one history and one judge, with the Python checker apart. **That aim is not met.**

| commands | workload | record | judge |
|---|---|---|---|
| `bench`, its rig and its central rivals, `replay` | a `Trace` | a `Recording` | `bench.judge`, on `reference` |
| `check` | `CheckWorkload` | a `CheckHistory` | `check.judge` |
| `simulate` | `sim.client` | none: it is judged as it runs | `sim.check` |

## Options

Only the last was built. The others were rejected by reading.

| option | why not |
|---|---|
| The benchmark writes the checker's history | That has lines for every request, and asks each node for its whole list every second. A recording has about two numbers for each block, so that hundreds of hosts can be judged together |
| The checker uses the benchmark's reference | That takes a weight's lower bound never to rise, and floors it at what an honest seat deserves. The checker's careless seats fall and rise on purpose. It would owe fewer blocks after a rise, and blocks that are not owed after a fall |
| The checker plays a trace | Its votes at the threshold are worked out from the credibility that nodes show at that moment. A trace is fixed beforehand, and the benchmark's must not change |
| The simulator is judged from a history | Its judge sees which bytes a disk has synced, all that liars have signed, and each roster in force. No client can record those |
| All judges take the promises' numbers from one class | Done: `reference.Promises`. The formula for f had stood 16 times |

I had expected copied code. A search for runs of six identical lines found, among its hundred largest pairs, one within the lab's main code: two wrappers of links. The judges state the same rules over different knowledge.

## What went

A scan of the compiled classes listed each method that no other main code calls. It found little: the rig's table of gauges, and a dozen methods.
Its first version hid every accessor whose name some other record shares, since it followed a call up to `java.lang.Record`.

Over sixty class names were used twice or more. Those of the checker, the sensor and the generator were changed first. The rest touch nearly every file of the simulator, the rig and the benchmark, and got a commit of their own.

## What is left

- `Trick` has the second core's 36 names, and `Move.of` maps them to what liars do now. Several are synonyms, some comments describe the old attack, and `twin-guests` does nothing. Seeds draw from that list, so to shorten it changes every recorded seed.
- The simulator's reference still allows for the second core's delays: 35 s for a fall of weight, 20 s for a rise, and a twelfth of the life. To tighten them needs a new sweep.
- Three liars each wrap `PeerLinks`. Only one passes the backlog on, so a shared wrapper would change what the others do.
- The benchmark and the checker each turn a fault into calls of `cluster.Faults`, and each read entries back to compare them.
- `Machine` in the simulator, and `RotatedFiles` and `RosterCommand` outside the lab, are still over 400 lines.
