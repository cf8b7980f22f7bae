# Links: dialling, silence and hostile peers

*Status: stands. Subject: gossip.*

The core wants `send(peer, message)`, and nothing about sockets. All figures here are single runs on
a shared 32-core machine with a load average of 190 to 260, so the times are pessimistic.

## Which of two dials survives

When a mesh starts, nodes dial each other at the same moment, each with messages queued. A restarted
peer also dials while its dead link still looks alive. "The lower number's dial wins" would make that
peer wait out the silence. "The newest wins" lets each end keep the connection that the other closes.

So the acceptor decides, and says so with an empty frame. Until then the dialler sends nothing, and
loses nothing. The newest wins, unless both handshakes have finished, and then the lower number does.
This costs a round trip per link. TLS 1.3 needed it anyway: a client finishes before the server has
looked at its key. The protocol's version and the mesh's id ride in ALPN, at no cost.

## Calling every seat

After each start a node sends to every seat. Handshake arithmetic runs off the core's thread, that
call has its own lane, and a dial that has heard nothing for 250 to 500 ms gives up its place.

Rig: one cold process dials 2,999 seats played by another, of which 600 accept and never answer.

    scripts/mvn -Dquick -pl node -am test -Dtest=CallEverySeatBench -Dsurefire.failIfNoSpecifiedTests=false

| dials at once | sockets in flight | all 2,399 links | an urgent link, asked for last | CPU | heap a link |
|---|---|---|---|---|---|
| 32 (commit 5ccdfd5) | 512 | 14.0 s | 0.43 s | 13 s | 11 KiB |
| **64** | **1,024** | 7.2 s | 0.70 s | 11 s | 11 KiB |

The first guess was too timid: 600 silent seats at 375 ms each, 32 at a time, are 7 s by themselves.
The load differed between the runs, so not all of the gain need be real. We stopped at 64 because
urgent dials share the handshake thread.

## Silence

Ages count ticks of 250 ms, not time. A node that was paused has had one tick, so it reads before it
judges. A dial gives up after 1 s, since TCP's own retries at 1 s and 3 s find a healed cut late.

Real processes, 6 nodes, one of them cut off by `Faults.cut` and `Faults.cutOneWay` three times each,
while its `repmesh_links` in `/metrics` was polled by a throwaway script:

| cut | all 5 links down after | all 5 up again, after healing |
|---|---|---|
| both ways | 4.1 to 4.2 s | 0.37 to 0.84 s |
| one way | 4.7 to 5.2 s | 0.67 to 0.93 s |

## Hostile peers

- **Floods of messages.** A limit on bytes per read is not enough, since 64 KiB holds hundreds of
  signatures. Frames wait in a fair queue, which charges each peer the time that the core spent on it.
- **Memory.** 4 MiB may be queued for a peer, and 32 MiB each way for all. Past that, the link with
  the greatest bytes times age is closed. By bytes alone, many small hoarders would evict an honest
  snapshot.
- **A mistake.** The first version (commit 5ccdfd5) used Netty's cumulating decoder and counted unread
  bytes. Reading it again showed that a peer could send 8 MiB and then always leave one byte unread,
  pinning the whole buffer uncounted. `Intake` now copies into arrays, and counts their size.
- **Floods of connections.** There are 256 places for handshakes, and the most crowded address pays.

**Left open.** Decrypting is outside the fair queue. A seat that sends a stream of tiny TLS records or
key updates is limited only to two reads of 64 KiB in each pass over the sockets; this was not
measured. An attacker with hundreds of addresses, as any IPv6 network has, can keep the 256 places
busy and delay new inbound links, though not dials or links that are up.
