#!/usr/bin/env -S python3 -B
"""A firewall tells of each connection that it denied, as an ASA does: event 3, with no counts and no flags. 200 are of one scanner. In the control each has a count and a SYN."""
from kit import CONTROL, COUNTS, Exporter, Listener, SERVICE, SYN, V4, flow, run


def main(folder):
    sensor, firewall = Listener(folder), Exporter(version=9)
    firewall.template(261, V4 + (SERVICE + COUNTS if CONTROL else SERVICE[:3]) + [("event", 233, 1), ("end", 323, 8)])
    firewall.send(261, [flow("198.51.100.7", 40000 + i, f"203.0.113.{i + 1}", 23, flags=SYN, event=3) for i in range(200)])
    got, said = sensor.finish()
    return "198.51.100.0/24 scan 0.7", f"{got}; warnings: {said}", got == ["198.51.100.0/24 scan 0.7"]


run(main)
