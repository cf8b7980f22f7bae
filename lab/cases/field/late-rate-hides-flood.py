#!/usr/bin/env -S python3 -B
"""A sensor starts during a flood of 100,000 datagrams a second, which a router samples at 1 in 1,000. One record comes before the router next states its rate,
and eight more after it, a minute apart. They keep the flow's first start, as Junos does. In the control the first record is lost."""
from rig import CONTROL, Router, about, drain, flow, listener, run, time


def main(folder):
    sensor = listener(folder)
    router = Router()
    for minute in range(1, 10):
        if minute == 2:
            router.state_rate(1000)
        if minute > 1 or not CONTROL:
            router.send([flow("198.51.100.7", 45000, "203.0.113.5", 80, 0, 6_001, None, 60_000 * minute, 1000 + 60_000 * (9 - minute), proto=17)])
        time.sleep(0.1)
    got, said = drain(sensor)
    return "ddos on 198.51.100.0/24", f"{got}; warnings: {said}", about("198.51.100.0/24", got)


run(main)
