# What counts as proof of a handshake, and what may crowd the sensor's queues

*Status: stands. Subject: sensors.*

**The problem.** One nfdump record with SYN, ACK and PSH, from a honeypot's address, gave a verdict of 0.95 and a
confirmation against any prefix. The reader took a lower port and those flags for a server's half. The tests had
a forger, but he sent only the client's packets, and a test of the reader asserted the very rule.

## Proof

Asking of each reader "who sent the bytes that it believes?" found four more cases. They come from reading, and are
tested on written records; neither Zeek nor Suricata was run.

| believed | why it is no proof |
|---|---|
| Zeek's `resp_bytes` | it is worked out from sequence numbers, which the forger's ACK moves |
| a Zeek notice on a request | Zeek parses requests that the server never accepted |
| an alert's `app_proto`; bytes to the client when the *server* is accused | both are the accused's own packets |
| a completed connection between two strangers | on a transit link both directions can be forged |

| option for nfdump | one forged record | both directions forged | a real visit |
|---|---|---|---|
| ask more of the server's half (packets, bytes) | passes, with a few more packets | passes | found |
| never take flow records as proof | stopped | stopped | missed |
| compare the two halves' input interfaces | stopped | stopped | missed where there is one mirror port, or no interface in the layout |
| **join both halves of one connection** | stopped | passes | found |

We chose the last. Whoever forges both directions fools Zeek and Suricata too, since he picks both sequence
numbers. Only a filter at the border stops him, and [the sensor's page](../docs/sensor.md#forged-packets) now demands one.
The price of the stricter rule for alerts: a real exploit that is seen before the server has answered gets 0.72, not 0.9.

## Queues

Partners were confirmed in order of arrival, 10 a second. Behind 9,999 watches of single addresses, which three lying
sites can make, the partner's /24 waited 980 s (the real class, on a simulated clock).

| option | what liars can still do |
|---|---|
| a larger budget | spend the node's allowance instead |
| widest prefix first | starve a narrow one for good, in IPv6 |
| **lengths take turns, and blocks have their own queue** | delay or crowd out a watch of the same length, which harms nobody until it is a block |

Two siblings turned up. A partner confirmed for a watch was not confirmed again for five minutes, so a block in
that time stood: only newer clears lift one. And forged scans, 20 packets each, could fill the outbox, which paused
the log and all confirmations. Weak verdicts now give way, and a live log drops the oldest.
