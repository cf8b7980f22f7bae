# The sensor: posting once, counting tries, and staying small

*Status: stands. Subject: sensors.*

## Posting once

A crash can fall between reading a line, posting its verdict and hearing the answer. The options were
compared by reasoning.

| option | what goes wrong |
|---|---|
| derive the key from the place in the log | the same lines give other entries after a restart, since second looks and batching depend on time; the node answers 422 |
| one request at a time, saved first | a node that is cut off acknowledges nothing, so it would hear of one attack and make no further local decision |
| **save the bookmark and all open requests together, then send each by itself** | an fsync before each batch |

The detectors' tables are not saved. A restart reads the last 32 MiB again with the output off, which
restores both the tries in progress and what was already told. `SenseIT` kills the sensor four times with a
request unanswered, across rotations, and counts the log.

## Counting tries

Twenty refused tries are a scan, but a client that retries one dead service is refused far more often. So
one host and port counts twice at most. The one public capture of nmap that we had makes only 17 tries, of
which 3 hang up on an open port. Ordinary clients hardly do that, so it counts double. That rule was
chosen with the capture in hand, and the capture is no independent test of it.

nfdump gives each direction by itself, and a forger can set any flags on its own half. So only the
server's data counts as proof of a handshake, and only that trips a honeypot. `CaptureIT` has such a forger.

Damaging good lines at random found one bug: a stray `{` made nfdump's reader swallow the next 16 KiB as
a JSON object.

## Speed and memory

The real command, pinned to one core of a busy machine. Single runs, so trust only the large differences.

    ./repmesh bench sense [--flows N]

| flows a second | million flows | load | `flows` | `eve` | peak MiB |
|---|---|---|---|---|---|
| every JSON value into a map, `f1bf245` | 2 | 44 to 52 | 265,000 | 137,000 | 241 |
| only the wanted values decoded, and a smaller heap, `d0fd764` | 2 | 61 | 305,000 | 159,000 | 219 |
| less inlining, `c5828b7` | 4 | 32 to 46 | 448,000 | 185,000 | 199 |

The JVM's start is about 1.3 s of each run, which is part of the last row's gain. Half of the samples for
EVE are in walking the JSON's names. Jackson's byte parser was 6% faster, which is within the noise, and we
left it. A parser of our own might reach 200,000, but this is the code that reads what attackers wrote.

**A wrong guess.** The benchmark said 219 MiB, and we took the heap for the whole story. A real run that
posted to a mesh, on many cores, with every table full of IPv6 prefixes, took 349 MiB and then 312. Native
memory tracking showed the optimising compiler's arenas peaking at 96 MB. With two compiler threads, less
inlining and trimming of the native heap, the same run took 217 MiB, of which 78 are live objects. That
worst case reads about 100,000 flows a second.
