#!/usr/bin/env -S python3 -B
"""The sensors of 3 sites are stopped, a quorum clears a block, and they are started again.
Their logs hold unread failures, all from before the clears. Right: the prefix stays free. control: there are no such records."""
import json, time
from lifts import NET, Sensor, block, state, undone
from rig import CONTROL, need, run, wait


def main(m):
    nodes = m.up(6)
    sensors = [Sensor(m, n) for n in nodes[3:]]
    [s.await_start() for s in sensors]
    block(nodes[:3])
    [s.stop() for s in sensors]
    if not CONTROL:
        [s.failures(25) for s in sensors]
    time.sleep(5)
    for node in nodes[:4]:
        need(node.call("/v1/verdicts", json.dumps([dict(prefix=NET, stance="clear", category="other", confidence=1)]).encode())[0] == 200, "no 200")
    need(wait(30, lambda: all(state(n) != "block" for n in nodes)), "no lift")
    time.sleep(3)
    [s.start() for s in sensors]
    return undone(m, sensors)


run(main)
