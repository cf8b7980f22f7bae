#!/usr/bin/env -S python3 -B
"""The runbook: stop the cause, then `policy lift --since 20m`. The sensors of 3 sites are stopped, the lift is published, and they are started again.
Their logs hold unread failures, all from before the lift. Right (sensor.md, "A sensor that starts learns of earlier lifts"): it holds. control: the lift names the prefix."""
import time
from lifts import NET, Sensor, block, lift, undone
from rig import CONTROL, run


def main(m):
    nodes = m.up(6)
    sensors = [Sensor(m, n) for n in nodes[3:]]
    [s.await_start() for s in sensors]
    block(nodes[:3])
    [s.stop() for s in sensors]
    [s.failures(25) for s in sensors]
    time.sleep(5)
    lift(m, *([NET] if CONTROL else ["--since", "20m"]))
    time.sleep(3)
    [s.start() for s in sensors]
    return undone(m, sensors)


run(main)
