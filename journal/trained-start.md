# Trained profiles for every node

*Status: stands. Subject: speed.*

## The problem

Large runs used [a cache with a busy node's profiles](cost-of-a-page.md#profiles-in-the-class-cache), `./repmesh` a cache without, and the package none. So nobody ran what was measured.
And the trained cache had only been timed from an idle start. Among 500 real nodes its optimising compiler (C2) took 0.22 core in the first 20 s of load, beside 0.26 for the core's thread.

## How it was measured

On four cores of a Xeon that eight others kept busy. Two runs of the same code differed by a third, which hid every effect at first. **So variants ran side by side,** two nodes each in one real mesh of eight, or in two rigs at once. Figures are CPU seconds from each thread's `schedstat`, one run for each table.

## Profiles move the compiling forward, and do not shrink it

Eight real nodes, 20 posts a second each, all killed after 80 s and started again under load.

| cache; when C2 takes a trained method | idle start, 15 s | load, first 20 s | seconds 50 to 80 | restart, first 30 s |
|---|--:|--:|--:|--:|
| no profiles | 6.1 | 6.8 | 9.0 | 11.2 |
| the rig's; at its first calls, as large runs had it | 9.2 | 8.1 | 7.4 | 18.9 |
| *another run:* no profiles | 5.0 | 5.7 | 8.6 | 10.1 |
| the rehearsal's; at its first calls | 9.8 | 8.0 | 6.7 | 18.1 |
| the rehearsal's; after 2,048 calls | 6.0 | 9.5 | 7.3 | 15.7 |
| *another:* no profiles | 6.7 | 7.4 | 9.4 | 11.3 |
| the rehearsal's; after 8,192 calls | 6.6 | 9.5 | 10.0 | 16.6 |
| the rehearsal's; after 32,768 calls | 6.1 | 8.0 | 9.0 | 16.3 |

C2 takes about 10 s for all the trained methods, and they then save a fifth. A small mesh gets that back after over two minutes. Worse, `SkipTier2IfPossible` leaves a method in the interpreter until C2 gets to it: 1.2 s of interpreting in the first 10 s, against 0.5.

`bench rig --nodes 300 --rate 40 --restart-at 55`, two at a time:

| | CPU in 20 s from an idle start | in 70 s | the core's thread, seconds 50 to 70 | restart to `fresh`; to whole, s |
|---|--:|--:|--:|--:|
| no profiles | 13.6 | 38.5 | 6.0 | 14.6; 20.7 |
| the rehearsal's, after 8,192 calls, C2 yields | 15.7 | 41.3 | 4.9 | 11.3; 17.6 |
| *another pair:* the rig's, at the first calls | 19.3 | 37.2 | 4.2 | 17.6; 30.2, and `stale` twice |
| the rehearsal's, after 16,384 calls, C2 yields (**chosen**) | 12.7 | 35.3 | 4.7 | 12.3; 18.3 |

The chosen one starts as cheaply as no profiles, and is a tenth short of the eager one after a minute. A count of calls also follows the mesh's size by itself: among 1,000 the path of an item is due after 7 s.

**C2 runs at a niceness of 10** (`CompilerPriority`). On full cores it then took 0.9 s of a restart's first 20, where it took 2.3, and caught up afterwards. A gain in time to `fresh` was not shown by itself. Among 100 nodes on 32 cores, one run with a niceness of 19 had a p99 of 1.7 s, against 2.3. It does nothing under a CPU quota. The JVM's own flag would lower the quick compiler too.

## The rehearsal

A JVM records one process, and the rig's node meets no real peer, guest or wipe. Now the recorded process is a whole mesh: seven seats and three guests, under the benchmark's traffic, with a stall, a wipe and a restart of all. The guests are there since only they get relayed bundles in so small a mesh.

| training | seconds on four busy cores | its profiles |
|---|--:|---|
| three nodes, no profiles | 27 | |
| the rig of 300 | 102 | see above |
| 32 seats in one process | 56 | Poor: the mesh took 17 to 21 s to be `fresh`, and starved C2 |
| 7 seats and 3 guests (**chosen**) | 47 | As good as the rig's among eight. Within a tenth in the rig |

On half a core of a full machine it took 120 s, and still made a cache. `./repmesh demo` no longer makes a cache, since its nodes optimise nothing. Tests start their nodes without one, as before, but for the package's.

The JVM compares the class path in order, and expands `lib/*` in the file system's. So both launchers sort it. Otherwise a copied checkout or an installed package could lose its cache.

Among 500 real nodes, with others' changes too, C2 then took 0.13 core in the first 30 s of load and 0.03 later.

## What failed

- **Compiling after 512 calls** saved 0.4 s of the quick compiler at a start, and cost the core's thread a quarter more under load. 128 cost nothing that we could see, and 64 is the compromise with nodes that have no cache.
- **Less inlining in the quick compiler** saved 0.4 s, and cost the core's thread a tenth.
- **A wrong guess:** that profiles would shorten a restart by themselves. With the flags of the large runs they lengthened it.

## What stands in the way

The quick compiler takes 3 to 6 s of a start, for about 10,000 methods, and a fifth of that is the JVM's walk of its own queue. Only machine code in the cache would end that. JDK 25 cannot store it, and processors differ.
