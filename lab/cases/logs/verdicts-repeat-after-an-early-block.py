#!/usr/bin/env -S python3 -B
"""One prefix floods a site for 45 s. Three other sites' weak verdicts make it `early` there, and that runs out while the flood goes on (a hold of 15 s, to be quick).
Right (sensor.md: a lasting attack is renewed every 5 minutes, and once after a block's end): a few verdicts. control: no early tier."""
import json, time
from honeypots import Sensor, net, state
from rig import CONTROL, Mesh, need, run, say, wait

HOST = "45.1.1.7"


def main(m: Mesh) -> list[str]:
    nodes = m.up(8, *["early.sites=3", "early.hold_seconds=15", "early.site_share=0.1"] * (not CONTROL))
    sensor = Sensor(m, nodes[7])
    for node in nodes[:3]:
        need(node.call("/v1/verdicts", json.dumps([dict(prefix=net(HOST), stance="attack", category="scan", confidence=0.3)]).encode())[0] == 200, "no 200")
    need(wait(10, lambda: state(nodes[7], HOST) == ("watch" if CONTROL else "early")), "not watched")
    for _ in range(450):
        sensor.flood(HOST, 30)
        time.sleep(0.1)
    count = len(sensor.said(HOST))
    need(count, "no verdict")
    say(count, "verdicts")
    return [f"one flood of 45 s was logged as {count} verdicts"] * (count > 6)


run(main)
