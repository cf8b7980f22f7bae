#!/usr/bin/env -S python3 -B
"""Two relays on one host each pass on every datagram of a router, from a port of their own. The first is quicker with the templates, the second with the flows.
RepeatedDatagrams keeps only the quicker copy, so one port has the templates and the other the flows. Right (promise 202): the scan is found. control: the first is always quicker."""
from kit import CONTROL, Exporter, Held, Listener, PLAIN, SYN, flow, run, time


def main(folder):
    sensor, right = Listener(folder), []
    for version in 9, 10:
        router = Exporter(f"127.0.0.{version}", version)
        held = Held(router)
        links = [held.link, Exporter(f"127.0.0.{version}").link]
        router.template(256, PLAIN)
        router.send(256, [flow(f"198.19.{version}.7", 40000, "203.0.113.5", 1 + i, flags=SYN) for i in range(200)])
        for number, datagram in enumerate(held.datagrams):
            for link in links if CONTROL or number == 0 else links[::-1]:
                link.sendto(datagram, ("127.0.0.1", 2055))
                time.sleep(0.002)
        right.append(f"198.19.{version}.0/24 scan 0.7")
    got, said = sensor.finish()
    return right, f"{got}; warnings: {said}", sorted(got) == sorted(right)


run(main)
