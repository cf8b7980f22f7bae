#!/usr/bin/env -S python3 -B
"""A firewall (PAN-OS) exports a record of one SYN when a session is created, marked firewallEvent 1, and the whole when it ends.
A visitor opens two connections to each of ten servers and keeps them for a minute. The control has only the last records."""
from rig import ACK, CONTROL, Router, SESSION, SYN, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    router = Router(fields=Router.USUAL + " event")
    ends = [("198.51.100.7", 50000 + i, f"203.0.113.{10 + i // 2}", 443) for i in range(20)]
    if not CONTROL:
        router.send([one for a, p, b, q in ends for one in (flow(a, p, b, q, SYN, 1, 70, age_ms=60_000, event=1), flow(b, q, a, p, SYN | ACK, 1, 70, age_ms=60_000, event=1))])
    router.send([flow(*each, SESSION, 40, 9000, 59_000, event=2) for each in ends])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
