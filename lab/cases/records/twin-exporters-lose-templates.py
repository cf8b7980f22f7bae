#!/usr/bin/env -S python3 -B
"""Two IPFIX exporters on one host, one for each interface, start in the same second, each at its own port. Their template datagrams have the same bytes,
so RepeatedDatagrams drops the second's, and all its flows are lost until a refresh that differs. Right (promise 202): both scans are found. control: they start 1.1 s apart."""
from kit import CONTROL, Exporter, Listener, PLAIN, SYN, flow, run, time


def main(folder):
    sensor, twins = Listener(folder), [Exporter(), Exporter()]
    time.sleep(1.05 - time.time() % 1)
    for twin in twins:
        twin.template(256, PLAIN)
        time.sleep(1.1 * CONTROL)
    for number, twin in enumerate(twins):
        twin.send(256, [flow("192.0.2.9", 30000 + 100 * number + i, "203.0.113.9", 443, flags=0x1b, packets=20, octets=4000, ms=500) for i in range(13 + 24 * number)])
    for number, twin in enumerate(twins):
        twin.send(256, [flow(f"198.19.{number}.7", 40000, "203.0.113.5", 1 + i, flags=SYN) for i in range(200)])
    got, said = sensor.finish()
    right = ["198.19.0.0/24 scan 0.7", "198.19.1.0/24 scan 0.7"]
    return right, f"{got}; warnings: {said}", sorted(got) == right


run(main)
