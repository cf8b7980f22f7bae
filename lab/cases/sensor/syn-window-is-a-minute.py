#!/usr/bin/env -S python3 -B
"""Each /24 fails 5 connections a second at one host and port, for a minute: 150 in any 30 s, where a flood needs 250.
45.1.x: softflowd exports them. 45.2.x: IPFIX with exact times, in the order of a hash table. 45.3.0: IPFIX with no times, in one batch.
Control: all have times, and come in the order of those."""
import random
from exporters import FLOW, Ipfix, TIMED
from rig import CONTROL, SYN, drain, flow, listener, pcap, run, softflowd, time


def main(folder):
    sensor, lot, now = listener(folder), random.Random(1), time.time()
    tries = lambda net: [flow(f"{net}.{lot.randint(1, 250)}", 40000 + i, "203.0.113.5", 443, SYN, age_ms=60000 - i * 200) for i in range(300)]
    if not CONTROL:
        softflowd(pcap(folder / "tries", [(now - f["age_ms"] / 1000, f["src"], f["sport"], f["dst"], 443, 6, SYN, 0) for n in range(10) for f in tries(f"45.1.{n}")]), "-v", 9)
    router = Ipfix("127.0.0.2").template()
    for n in range(10):
        some = tries(f"45.2.{n}")
        CONTROL or lot.shuffle(some)
        router.send(some)
    Ipfix("127.0.0.3").template(TIMED if CONTROL else FLOW).send(tries("45.3.0"))
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main, "softflowd")
