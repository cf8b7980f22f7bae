#!/usr/bin/env -S python3 -B
"""A firewall exports no TCP flags. A client holds idle connections to ten servers, and each sends a keep-alive of 52 bytes twice. The control has flags."""
from rig import ACK, CONTROL, Router, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    Router().send([flow("198.51.100.7", 50000 + h, f"203.0.113.{10 + h}", 993, ACK if CONTROL else 0, 1, 52, age_ms=age) for age in (120_000, 45_000) for h in range(10)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
