#!/usr/bin/env -S python3 -B
"""A flood's first 10 datagrams come in by one router. Then the route changes, and another router exports 50,000 a second, once a minute.
One flood lasts 3 minutes, and each record has its own start. Another lasts 9, and its records keep the first start, as Junos does.
In the control the first router exports nothing."""
from rig import CONTROL, Router, about, drain, flow, listener, run, time


def main(folder):
    sensor = listener(folder)
    first, second = Router("127.0.0.2"), Router("127.0.0.3")
    for source, minutes, keeps_start in ("198.51.100.7", 3, False), ("192.0.2.7", 9, True):
        if not CONTROL:
            first.send([flow(source, 45000, "203.0.113.5", 80, 0, 10, None, 1, 1000 + 59_000 * minutes, proto=17)])
        for minute in range(1, minutes + 1):
            second.send([flow(source, 45000, "203.0.113.5", 80, 0, 3_000_001, None, 59_000 * (minute if keeps_start else 1), 1000 + 59_000 * (minutes - minute), proto=17)])
            time.sleep(0.1)
    got, said = drain(sensor)
    return "ddos on 198.51.100.0/24 and 192.0.2.0/24", f"{got}; warnings: {said}", about("198.51.100.0/24", got) and about("192.0.2.0/24", got)


run(main)
