#!/usr/bin/env -S python3 -B
"""A honeypot downloads by passive FTP from an honest mirror. Its own port is 20000, as on the BSDs or behind a NAT, and the records show that it began.
In the control its port is 40000."""
from rig import CONTROL, Router, SESSION, drain, flow, listener, run


def main(folder):
    sensor = listener(folder, "--dry-run", "--honeypot", "203.0.113.66")
    port = 40000 if CONTROL else 20000
    Router().send([flow("203.0.113.66", port, "198.51.100.7", 50100, SESSION, 40, 2100, 2000), flow("198.51.100.7", 50100, "203.0.113.66", port, SESSION, 70, 98_000, 1900)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
