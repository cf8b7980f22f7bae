#!/usr/bin/env -S python3 -B
"""One SSH connection, in which someone types a command every half minute. An exporter with no TCP flags ends a record after each, at its idle timeout.
The control exports the flags."""
from rig import ACK, CONTROL, PSH, Router, SYN, drain, flow, listener, run


def main(folder):
    sensor = listener(folder)
    router = Router(fields=Router.USUAL if CONTROL else Router.USUAL.replace(" flags", ""))
    for i in range(16):
        flags, age_ms = ACK | PSH | SYN * (i == 0), (15 - i) * 30_000 + 15_000
        router.send([flow("198.51.100.7", 50022, "203.0.113.5", 22, flags, 24 + i, 1700 + 71 * i, 4000, age_ms),
                     flow("203.0.113.5", 22, "198.51.100.7", 50022, flags, 15 + i, 3100 + 97 * i, 4000, age_ms)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
