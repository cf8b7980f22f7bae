# Starting a hundred JVMs on one machine

*Status: partly replaced by [cost-of-a-page](cost-of-a-page.md). Subject: speed.*

**The problem.** A node took 4.2 s of CPU to turn fresh, and 114 MiB of private memory. Tests and
benchmarks start up to a hundred at once.

Real processes: 5 nodes from `./repmesh cluster up DIR --nodes 5 --sites 2`, started again on empty
data with `node.flags` and the flags below. Each figure is the mean of the 5 in a single run, after one
verdict each, from `/proc/PID/stat` and `smaps_rollup`. The machine had a load average near 20.

| | all fresh, s | CPU, s | resident, MiB | of that private |
|---|---|---|---|---|
| SerialGC, compact headers | 2.4 | 4.2 | 142 | 114 |
| `-XX:AOTCache` | 1.7 | 3.2 | 139 | 106 |
| and `-XX:ArchiveRelocationMode=0` | 1.7 | 3.1 | 138 | 86 |
| and the signatures stripped from two libraries' jars | 1.4 | 2.6 | 133 | 82 |
| and `-XX:-AOTReplayTraining` | 1.4 | 2.1 | 124 | 73 |

**Wrong guesses.** We expected the cache to be shared between processes as it is, but the JVM moves
it to a random address, and each process then has its own copy of much of it. We expected its method
profiles to help, but they had the optimising compiler work twice as long during start-up.

**Chosen.** The cache, at a fixed address, without profiles. As shipped, 5 nodes showed 77 MiB private
each. The jars stay as their makers signed them, which costs half a second of CPU. The fixed address
gives up the random placement of the JVM's class data; `-XX:ArchiveRelocationMode=1` brings it back.

The cache takes about 7 s to make, so `./repmesh` makes it once per build, and only for commands
that start many nodes. It uses it only while it is newer than every jar.
