# Against what one would use instead

100 reporters and 100 subscribers to the blocks, on one machine, with the traffic and the judge of
[the benchmark](../../docs/benchmark.md). How many verdicts a second does each contender take with the p99 time
to block everywhere within 1 s, and what does a verdict cost?

    git worktree add ../baseline a9f2c44
    scripts/compare results --baseline ../baseline     # about an hour, on an idle machine

The script unpacks the rivals' Debian packages and runs them with no network. It runs the contenders
in turn, bisects a ladder of rates, and repeats the highest that held until it has three runs. One run
by hand is `./repmesh bench central crowdsec|nats --nodes 100 --rate R --root UNPACKED`.

## Results

Real processes over loopback, all in turn on one 32-core AMD EPYC virtual machine; this version is `91620d6`.
**Its host was busy** for all but the last two runs. A mesh fills the machine, so its p99 follows the host's other tenants.

    scripts/compare results --baseline ../baseline --rates mesh=150,200,300 --rates baseline=150,200,300 \
        --rates crowdsec=20,30 --rates nats=4800,9600

| | verdicts/s | held | p99 of each run, ms | cores | CPU per verdict, median | at the next rate |
|---|---|---|---|---|---|---|
| a scorer on NATS 2.9.10 | 960,000 | 3 of 3 | 93, 177, 53 | 8 | 8 µs | not tried |
| this version | 15,000 | 2 of 3 | 2,235, 583, 331 | 25 | 1,660 µs | 20,000: 2,491 ms |
| `baseline` | 15,000 | 1 of 3 | 9,321 with 6 late blocks, 5,464, 393 | 29 | 1,940 µs | 20,000: 10,450 ms, with 41 late blocks |
| CrowdSec 1.4.6 | 2,000 | 2 of 3 | 1,020, 737, 698 | 1.9 | 970 µs | 3,000: 1,131 ms, in an earlier run |

Later, on a quiet host, the two meshes took turns at 20,000 a second
(`./repmesh bench steady --nodes 100 --sybils 0 --rate 200 --seconds 20 --seed 2`). Both kept every promise. No higher rate was tried.

| | held | p99 of each run, ms | cores | CPU per verdict, median |
|---|---|---|---|---|
| this version (`8f4efe5`) | 3 of 3 | 341, 280, 303 | 25 | 1,240 µs |
| `baseline` | 2 of 3 | 2,871, 384, 407 | 30 | 1,470 µs |

- **NATS wins on rate, delay and cost, by far.** It does the work once. Each of the 100 nodes does all
  of it, and here they share one machine, which is nearly full at 15,000 a second.
- **The aim of 100 times CrowdSec's rate is missed.** This shows 10 times on a quiet host, on 13 times the cores.
  CrowdSec's verdicts cost less, too.
- By the script's rule, that one failed run fails a rate, only NATS held any on the busy host. This version kept
  every promise in every run.
- One machine is the mesh's worst case, since in use each node brings its own. [The rig](rig.md) measures
  what one node can follow. It is a different measurement, and is not part of this comparison.

[The journal](../rivals.md) has the earlier runs.

## What the rivals do not do

| | the mesh | the scorer on NATS | CrowdSec's API server |
|---|---|---|---|
| an acknowledged verdict is | synced on 3 nodes or more | written on one, and synced later | written on one, and synced later |
| who decides | each node, from signed verdicts | the scorer, on its word alone | any one reporter |
| one captured host can | block nothing | block anything, if it is the server or scorer | block anything |
| a reporter that lies | loses its weight | keeps it | keeps it |
| a dead server, or a cut | the majority goes on; the rest mark answers stale | nothing new is blocked | nothing new is blocked |
| a subscriber that missed a block | catches up | never learns of it | gets it at its next full pull |
| in this test, links are | mutual TLS between nodes | plain, with no login | plain, with tokens |

That is as they were run. NATS can be clustered and can replay a stream, CrowdSec can use a replicated
database, and both can use TLS. That would cost more, and would still leave a centre to be believed.

## Where they win

- **Cost, and delay.** Whoever can trust one server should run a broker.
- **Small subscribers.** A bouncer needs a socket. A node needs a JVM, a disk and a quarter of a GiB.
- **Small deployments.** CrowdSec is useful on one host, with no roster and no quorum.
- **Everything around the server.** CrowdSec has years of use, log parsers, bouncers for most
  firewalls, and a community's blocklist.

## How the rivals were set up

Cost is the CPU time of the servers, or of all nodes, from the kernel. Clients are not counted for
anyone. All 100 seats report and subscribe, and the 90 honest ones are timed. A mesh must keep every
promise to pass. A rival need only meet the p99 and acknowledge every honest verdict.

**NATS.** One server. Reporters publish binary batches every 5 ms to a stream on disk, which
acknowledges them. One Java process keeps the tallies, with equal weights and no expiry, and publishes
the blocks. At these rates the driver, on the same machine, may be what fails first.

**CrowdSec** has no quorum, so it was helped:

- The driver keeps the score, at no cost to the server. Every verdict is a bare alert, and only the
  deciding one carries a decision. Otherwise every verdict would be a ban, sent to 100 bouncers.
- Bouncers poll every 550 ms instead of 10 s, with `dedup=false`. Reporters send every 150 ms.
- SQLite runs with WAL, 12 connections and immediate transactions. Logging, metrics, flushing and the
  central API are off. Both rivals run with `GOGC=400`.
- The server now and then leaves a decision out of a bouncer's stream: 981, 456 and 56 times in the
  runs above. The driver counts it as delivered with the next one, and reports `forgiven_blocks`.

PostgreSQL and later versions of CrowdSec were not tried.
