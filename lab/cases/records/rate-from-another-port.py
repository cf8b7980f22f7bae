#!/usr/bin/env -S python3 -B
"""A router states its rate of 1:1,000 from one source port, and sends the same domain's flows from another. A flood of 500,000 packets a second passes it.
The manual says that a rate holds for one port, so a warning is enough. In the control both come from one port."""
from kit import CONTROL, Exporter, Listener, PLAIN, flow, run


def main(folder):
    sensor, flows = Listener(folder), Exporter()
    options = flows if CONTROL else Exporter()
    options.template(512, [("process", 144, 4), ("rate", 34, 4)], scopes=1)
    options.send(512, [dict(process=2, rate=1000)])
    flows.template(256, PLAIN)
    flows.send(256, [flow("198.51.100.7", 40000, "203.0.113.5", 80, 17, packets=10_000, octets=2_000_000, ms=20_000)])
    got, said = sensor.finish()
    return "198.51.100.0/24 ddos 0.6, or a warning that the rate is not applied", f"{got}; warnings: {said}", got or said


run(main)
