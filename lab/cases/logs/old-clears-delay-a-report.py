#!/usr/bin/env -S python3 -B
"""The sensors of 2 of 5 sites report a scanner, which is blocked. They are stopped, the others clear it, and they start again. The scan goes on.
Right (the brief): it is blocked again in seconds, and not at their renewal. control: the sensors run throughout."""
import json, time
from lifts import NET, Sensor, state
from rig import CONTROL, need, run, say, wait


def main(m):
    nodes = m.up(5)
    sensors = [Sensor(m, n) for n in nodes[3:]]
    [s.await_start() for s in sensors]
    [s.failures(25) for s in sensors]
    need(wait(30, lambda: all(state(n) == "block" for n in nodes)), "no first block")
    if not CONTROL:
        [s.stop() for s in sensors]
    time.sleep(2)
    for node in nodes[:3]:
        need(node.call("/v1/verdicts", json.dumps([dict(prefix=NET, stance="clear", category="other", confidence=1)]).encode())[0] == 200, "no 200")
    need(wait(30, lambda: all(state(n) != "block" for n in nodes)), "no lift")
    if not CONTROL:
        [s.start() for s in sensors]
    time.sleep(3)
    for second in range(40):
        [s.failures(25, 26 + 25 * second) for s in sensors]
        time.sleep(1)
        if state(nodes[0]) == "block":
            say(f"blocked after {second + 1} s")
            return []
    need(all(n.ready() for n in nodes), "a node is not fresh")
    return [f"after 40 s of scanning the state is {state(nodes[0])}; the sensors' verdicts: {[s.said() for s in sensors]}"]


run(main)
