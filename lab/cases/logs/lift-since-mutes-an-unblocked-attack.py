#!/usr/bin/env -S python3 -B
"""Two of 8 sites have reported a scanner, which is no quorum. `policy lift --since 20m` voids their verdicts, with all others. The scan goes on there, and reaches two more sites.
Right (the brief; promise 189): 4 of 8 sites see it, so it is blocked in seconds. The first two never learn of the lift, as no block ended. control: no lift."""
import time
from lifts import Sensor, lift, state
from rig import CONTROL, need, run, say, wait


def main(m):
    nodes = m.up(8)
    sensors = [Sensor(m, n) for n in nodes[4:]]
    [s.await_start() for s in sensors]
    [s.failures(25) for s in sensors[:2]]
    need(wait(20, lambda: all(s.said() for s in sensors[:2])), "no verdicts")
    time.sleep(4)
    need(state(nodes[0]) != "block", "two are a quorum")
    if not CONTROL:
        lift(m, "--since", "20m")
    time.sleep(3)
    for second in range(30):
        [s.failures(25, 26 + 25 * second) for s in sensors]
        time.sleep(1)
        if state(nodes[0]) == "block":
            say(f"blocked after {second + 1} s")
            return []
    need(all(n.ready() for n in nodes), "a node is not fresh")
    return [f"after 30 s of scanning at 4 of 8 sites the state is {state(nodes[0])}; the sensors' verdicts: {[s.said() for s in sensors]}"]


run(main)
