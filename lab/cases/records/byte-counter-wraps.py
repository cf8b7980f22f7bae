#!/usr/bin/env -S python3 -B
"""A stream of full-size datagrams fills a gigabit link: 80,000 packets a second to a high port, well under the manual's 200,000 for such streams.
The router's counter of bytes has 32 bits, as RouterOS's has, and wraps once within its timeout of a minute. In the control it has 64."""
from kit import CONTROL, Exporter, Listener, SERVICE, UPTIMES, V4, flow, run


def main(folder):
    sensor, router, size = Listener(folder), Exporter(version=9), 8 if CONTROL else 4
    router.template(256, V4 + SERVICE + [("packets", 2, 4), ("octets", 1, size)] + UPTIMES)
    router.send(256, [flow("198.51.100.7", 40000, "203.0.113.5", 33001, 17, packets=4_800_000, octets=4_800_000 * 1500 % 256**size, ms=60_000)])
    got, said = sensor.finish()
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
