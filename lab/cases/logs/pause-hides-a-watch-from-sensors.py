#!/usr/bin/env -S python3 -B
"""During a promotion and a pause, 3 of 8 sites accuse a prefix at 0.5, which is no quorum. A fourth site's sensor sees 18 failures. The pause ends, and it sees 5 more.
Right (promises 206 and 209; interventions.md: "None changes support"): the sensor reports it, which makes a block. control: no promotion."""
import json, time
from lifts import NET, Sensor, state
from rig import CONTROL, Mesh, need, repmesh, run, say, wait


def main(m: Mesh) -> list[str]:
    nodes = m.up(8)
    sensor = Sensor(m, nodes[7])
    sensor.await_start()
    if not CONTROL:
        repmesh("policy", "promote", "--min-sites", 3, "--for", "20m", "--cluster", m.folder)
    repmesh("policy", "pause", "--for", "10m", "--cluster", m.folder)
    time.sleep(3)
    for node in nodes[:3]:
        need(node.call("/v1/verdicts", json.dumps([dict(prefix=NET, stance="attack", category="scan", confidence=0.5)]).encode())[0] == 200, "no 200")
    need(wait(20, lambda: state(nodes[7]) == ("watch" if CONTROL else "paused")), "not watched")
    time.sleep(2)
    sensor.failures(18)
    time.sleep(10)
    say("in the pause:", state(nodes[7]), sensor.said())
    repmesh("policy", "pause", "--end", "--cluster", m.folder)
    time.sleep(4)
    sensor.failures(5, first=30)
    time.sleep(15)
    say("after it:", [state(n) for n in nodes], sensor.said())
    return ["23 failures of a watched prefix gave no verdict, and it has no block"] * (not sensor.said())


run(main)
