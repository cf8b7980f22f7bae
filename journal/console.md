# A console that the core does not feel

*Status: partly replaced by [console-age](console-age.md). Subject: operating.*

**The problem.** A node may hold 400,000 blocks and know 3,000 reporters, and one thread decides
everything. A page that shows them must not stop that thread. And a hundred nodes share a machine in our
benchmarks, so a console that nobody opens must cost nothing.

## How the page gets its blocks

Two ways existed, and we built a third. Three real nodes in one process held 400,000 blocks. While one
request ran, another client asked for `/v1/status` again and again, and we took its longest wait. Five
rounds, at a load average of about 40 on 32 cores:

    scripts/mvn -q -pl node -am test -Dquick -Dtest=ConsoleBench -Dsurefire.failIfNoSpecifiedTests=false

| the page asks for | others wait, ms | the page holds |
|---|---|---|
| the events, from id 0 | 230 to 364 | every block |
| `/v1/blocks` | 74 to 124 | every block |
| `/v1/blocks/newest`, and then only new events | 2 to 4 | 100 |

The third reads the pool in 64 steps, and the API's thread keeps the newest of each. It is chosen. The price
is that the list is not of one moment, and that nobody can scroll through all the blocks: one names a network
instead. Reading the ring of events backwards would not touch the core at all, but it was not built, since the
ring has no times and forgets blocks that are still held.

In the same run, in headless Chromium. The times include the driver's typing and polling, and up to 250 ms for
which the list waits to be drawn.

| | |
|---|---|
| from navigation to the list, of 400,000 blocks | 504 to 576 ms |
| narrowing them to a /16 | 226 to 299 ms |
| a search, to the decision | 158 to 167 ms |
| the page, after it had followed all 400,000 live | 629 elements, 11 MiB of script heap |
| from navigation to 3,000 reporters, on a lone node with that roster | 162 to 220 ms |
| that node's median answer: `/v1/mesh`, `/metrics`, `/v1/reporters` | 0.2, 2.1 and 3.8 ms |

## Who keeps the past

A history kept by the page is free, but is empty just when someone opens it to see what happened. So the node
surveys the seats every 2 s, whether or not anyone looks, and keeps 900 points by site: about 0.3 MB at 40
sites (arithmetic). It keeps none by reporter, which would be 5 MB at 3,000. The same survey feeds the log, the
metrics and the probes. So the probes can do without a token: a stranger who calls them never reaches the core.

**With no console open.** Real processes, `./repmesh cluster up DIR --nodes 5 --sites 2`, before and at the
commit "Survey the mesh for metrics, probes and the log", in turn. The page's files came later, but are read only
when asked for. Each figure is the mean of 5 nodes, from `/proc`, at a load average of 23 to 32.

| | CPU until fresh, s | CPU in the next 20 s | private memory, MiB |
|---|---|---|---|
| before | 2.48, 2.25, 2.26 | 1.51, 1.56, 1.51 | 99.5, 98.6, 98.7 |
| after | 2.27, 2.26, 2.41 | 1.55, 1.53, 1.51 | 99.8, 99.1, 99.8 |

**With one open.** The rig, in turn, at a load average of 26 to 51, which moves these more than the console
does. No block was missing. The rig's peers do not search their logs, so this leaves out what a search costs
the witnesses.

    ./repmesh bench rig --nodes 600 --rate 50 --warmup 10 --seconds 30 [--console] --json

| | p50, ms | p99, ms | cores | MiB |
|---|---|---|---|---|
| closed | 104, 114 | 170, 185 | 0.60, 0.58 | 337, 331 |
| open | 110, 110 | 204, 174 | 0.61, 0.57 | 339, 337 |

## Choices made by reasoning

| question | chosen | rejected, and why |
|---|---|---|
| The page | Plain modules, and uPlot for the chart | A framework: a second toolchain in the build, for one page |
| Its test | Selenium with Debian's Chromium and its driver | Playwright: it brings a Node runtime of its own |
| A benchmark's console | The same requests, from the driver | A browser: it would take the nodes' CPU. The two must be kept alike by hand |
| Alerts on the mesh | The median of the nodes' views | Any node's view: 3,000 alerts for one site, and one liar can page everyone |
| Flooding the log | A bound for each kind of line | One bound for all: a rude peer would hide a failed disk |

## With a console open, on real processes

`./repmesh bench burst --nodes 30 --seconds 40 --json`, with and without `--console`, on 16 idle cores; each half of
a 32-core machine ran one of each, in opposite orders. The p99 was 71 and 70 ms without, and 70 and 70 ms with.
A node took 0.22 to 0.23 core either way, and every promise was kept.

## What went wrong

- The live list held still while the pointer was over it, so that a row could be clicked. The browser test left
  its pointer there, and the list never moved again. A forgotten mouse would have done the same. It now holds
  only while the pointer moves.
- A counter did not exist until it first counted, so `increase()` could not have seen a first forgery. Counters
  now start at 0, and a test checks that the code still counts each of them.

## Left open

- `/v1/blocks` and a resend of events still stop the core for as long as the first table says.
- The dashboard's queries run against a real Prometheus, but Grafana itself has never drawn it.
