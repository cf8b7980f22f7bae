# One thread for the API, and what its clients may cost

*Status: stands. Subject: operating.*

**The problem.** The API sits at both ends of the time to block: a verdict comes in through it, and
the block leaves through it. It also renders the biggest things a node ever says, such as 400,000
blocks, and it must fit in a node's 512 MiB beside the pool.

## Choices

These were made by reasoning. Only the chosen one of each was built.

| question | chosen | rejected, and why |
|---|---|---|
| Library | Netty's HTTP codec, which the peer links load anyway | A web framework: more to load in each of 100 processes on one machine, for 13 routes |
| Thread | One of its own, handing calls to the core | The core's: a long answer would stop drafts and gossip |
| Pipelining | POSTs run at once and are answered in order; a GET waits its turn | One at a time: an answer waits for a page, so a connection would carry about 15 requests a second |
| Events | One ring for all clients, each with a position; 10 bytes a change, 13 MB when full | A queue per client: memory grows with slow readers, and nothing is left to resume from |
| An id that is too old | Resend the current state, and say so in a header | Skip ahead: the client silently misses blocks. A `reset` event: it breaks clients that expect a prefix in every event |

## Figures

Real processes, from `./repmesh cluster up DIR --nodes 5 --sites 5`, driven by a throwaway client:
single verdicts at 150 a second on 50 connections, then 400,000 prefixes to each of two nodes in
requests of 5,000, then `curl $API/v1/blocks` four times while another client polled `/v1/status`,
then `/v1/events` with `Last-Event-ID: 0`. CPU is the API thread's, from `/proc`. Each was run once
on a busy machine (load 20 to 30 on 32 cores, and up to 300 in the second run), so these are orders
of magnitude.

| | first run | second run |
|---|---|---|
| single verdicts, the first 15 s | 0.06 core | |
| single verdicts, from 45 s to 60 s | | 0.02 core |
| taking 400,000 verdicts | 2.3 s of CPU, with as many again refused as 429 | 0.6 s of CPU |
| block events that reached a third node's client | all 400,000 | all 400,000 |
| `/v1/blocks`, 39 MB | 0.3 to 0.5 s | 1.8 to 4.1 s |
| `/v1/status` answers during the four | about 25 | 354 |
| peak memory of that node: after the burst, and after the reads | 375 and 486 MiB | 386 and 500 MiB |

## What went wrong

- **A long answer starved the other clients.** Each piece queued a task for the next, on the guess
  that the loop would read its sockets in between. It does not while its queue keeps filling: in the
  first run a status request waited up to 437 ms, as long as a whole list took. The next piece is now
  scheduled instead, as in the second run. `aLongReplayLetsOtherRequestsIn` holds it.
- **A 413 could hang its client.** After the last answer the output is shut, which makes the channel
  unwritable, which had stopped reading, so a client still sending its body never got to the answer.
  Input is now drained after the last request.

## Left open

Memory after a burst is close to the budget. The live heap was 136 MiB, nearly all of it the pool's,
in an old generation of 331 MiB (`jcmd PID GC.heap_info`). Each list of 400,000 outlives the young
generation, and so touches more of the old one before the next full collection.
