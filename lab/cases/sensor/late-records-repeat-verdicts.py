#!/usr/bin/env -S python3 -B
"""One scan shows at two routers, of which one exports 330 s after a flow's end. In 10 s the verdict is repeated at each change of router.
Control: that router is 60 s late."""
from rig import CONTROL, Router, SYN, drain, flow, listener, run, time


def main(folder):
    sensor, routers = listener(folder), (Router("127.0.0.2"), Router("127.0.0.3"))
    for i in range(50):
        routers[i % 2].send([flow("45.0.1.7", 40000, f"203.0.113.{i + 1}", 100 + k, SYN, age_ms=1000 + i % 2 * (60_000 if CONTROL else 330_000)) for k in range(25)])
        time.sleep(0.2)
    got = drain(sensor)[0]
    return "one verdict", f"{len(got)} of {set(got)}", len(got) == 1


run(main)
