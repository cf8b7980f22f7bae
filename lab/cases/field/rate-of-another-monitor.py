#!/usr/bin/env -S python3 -B
"""A router has two monitors. The records of one name its sampler, of 1 in 1,000. The other is not sampled, has its own template with no sampler, and sees a phone call.
The control has only the second."""
from rig import ACK, CONTROL, Router, drain, flow, listener, run, struct


def main(folder):
    sensor = listener(folder)
    router = Router()
    if not CONTROL:
        router.datagram(1, 1, struct.pack("!11H", 257, 4, 12, 1, 4, 48, 4, 49, 1, 50, 4))
        router.datagram(257, 1, struct.pack("!IIBI", 0, 1, 2, 1000))
        fields = [Router.FIELDS[name] for name in router.fields] + [(48, 4)]
        router.datagram(0, 1, struct.pack("!HH", 258, len(fields)) + b"".join(struct.pack("!HH", *field) for field in fields))
        router.datagram(258, 20, b"".join(router.record(flow("192.0.2.201", 50000 + i, "203.0.113.5", 443, ACK)) + struct.pack("!I", 1) for i in range(20)))
    router.send([flow("198.51.100.7", 16384, "203.0.113.9", 16386, 0, 3001, 600_200, 60_000, proto=17)])
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
