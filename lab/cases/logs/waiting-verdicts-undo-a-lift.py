#!/usr/bin/env -S python3 -B
"""3 of 8 nodes are down while a prefix is blocked and lifted by name. Their sensors run on, and have verdicts from before the block waiting. The nodes return.
Right (promise 189): the lift holds, since no record is newer. control: the nodes go down only after the lift."""
import time
from lifts import NET, Sensor, block, lift, undone
from rig import CONTROL, need, run, wait


def main(m):
    nodes = m.up(8)
    sensors = [Sensor(m, n) for n in nodes[5:]]
    [s.await_start() for s in sensors]
    if not CONTROL:
        [n.stop() for n in nodes[5:]]
        [s.failures(25) for s in sensors]
        need(wait(40, lambda: all(n.ready() for n in nodes[:5])), "not ready")
    time.sleep(3)
    block(nodes[:4])
    if CONTROL:
        time.sleep(2)
        [s.failures(25) for s in sensors]
    time.sleep(5)
    lift(m, NET)
    time.sleep(3)
    [n.stop() for n in nodes[5:]]
    m.start(nodes[5:])
    return undone(m, sensors)


run(main)
