#!/usr/bin/env -S python3 -B
"""A node is cut off, and nothing restarts. 40,000 prefixes visit its sensor's honeypot within 10 s. There is no lift anywhere. Right (the brief: a cut-off node "keeps making
local decisions"; promise 40: "`local` at 0.95 from the node's own sensor, acknowledged or not"): all become `local`. control: 2,000 prefixes."""
import time
from honeypots import Sensor, state
from rig import CONTROL, Mesh, need, prefixes, run, say, wait

HOSTS = [p[:-4] + "7" for p in prefixes(0, 2_000 if CONTROL else 40_000)]


def main(m: Mesh) -> list[str]:
    node = m.up(4)[0]
    sensor = Sensor(m, node)
    with m.cut([node]):
        need(wait(60, lambda: node.status().get("state") == "stale"), "not stale")
        for first in range(0, len(HOSTS), 4_000):
            sensor.visit(*HOSTS[first:first + 4_000])
            time.sleep(1)
        for _ in range(8):
            time.sleep(10)
            lacking = sum(state(node, host) != "local" for host in HOSTS[::len(HOSTS) // 100])
            say(lacking, "% have no block")
            if not lacking:
                break
        say(sensor.out.read_text())
    return [f"{lacking}% of the visitors have no block after 80 s"] * bool(lacking)


run(main)
