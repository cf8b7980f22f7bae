#!/usr/bin/env -S python3 -B
"""A replicator, such as nfacctd's tee without tee_transparent, passes on two routers' IPFIX from one socket. Both have domain 0 and the same template, and each sees a scan.
Their sequence numbers are far apart, which the sensor takes for a restart at every other datagram. In the control they are near."""
from kit import CONTROL, Exporter, Listener, PLAIN, SYN, flow, run


def main(folder):
    sensor, one, other = Listener(folder), Exporter(domain=0), Exporter(domain=0)
    other.link, one.sequence, other.sequence = one.link, 5100 if CONTROL else 9_000_000, 5000
    one.template(256, PLAIN), other.template(256, PLAIN)
    for at in range(0, 100, 10):
        for router, scanner in ((one, "198.51.100.7"), (other, "192.0.2.7")):
            router.send(256, [flow(scanner, 40000 + i, f"203.0.113.{i + 1}", 23, flags=SYN) for i in range(at, at + 10)])
    got, said = sensor.finish()
    return "a scan by each of 198.51.100.0/24 and 192.0.2.0/24", f"{got}; warnings: {said[-1:]}", len(got) == 2


run(main)
