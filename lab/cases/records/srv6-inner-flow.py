#!/usr/bin/env -S python3 -B
"""On an SRv6 core, a record has the outer IPv6 header's fields and then the inner packet's, as IOS XR and Huawei export them. The outer protocol is 4.
It shows a scan and a flood. In the control the outer fields are left out."""
from kit import CONTROL, COUNTS, Exporter, Listener, SERVICE, SYN, TIMES, V4, flow, run


def main(folder):
    sensor, router = Listener(folder), Exporter()
    outer = [("from", 27, 16), ("to", 28, 16), ("none", 7, 2), ("none", 11, 2), ("carries", 4, 1), ("none", 6, 1)]
    router.template(340, COUNTS + TIMES + ([] if CONTROL else outer) + V4 + SERVICE)
    tunnel = {"from": "2001:db8:aaaa::1", "to": "2001:db8:aaaa:e000::", "carries": 4}
    router.send(340, [flow("198.51.100.7", 40000 + i, f"203.0.113.{i + 1}", 23, flags=SYN, octets=100, **tunnel) for i in range(100)])
    router.send(340, [flow("192.0.2.7", 40000, "203.0.113.5", 80, 17, packets=2_000_000, octets=480_000_000, ms=20_000, **tunnel)])
    got, said = sensor.finish()
    return "a scan by 198.51.100.0/24 and a flood by 192.0.2.0/24, or a warning that the records are passed over", f"{got}; warnings: {said}", len(got) == 2 or (said and not got)


run(main)
