#!/usr/bin/env -S python3 -B
"""3 of 8 nodes are down while a prefix is blocked and lifted by name. Their sensors saw 19 failures before the block, and see ONE after the lift. The nodes return.
Right (promise 189; sensor.md: "Only traffic that ended after a prefix's last lift counts", "also after an outage"): one failure is no scan, so the lift holds.
control: the same records, with the nodes up until after the last."""
import time
from lifts import NET, Sensor, block, lift, undone
from rig import CONTROL, Mesh, need, run, wait


def main(m: Mesh) -> list[str]:
    nodes = m.up(8)
    away = nodes[5:]
    sensors = [Sensor(m, n) for n in away]
    [s.await_start() for s in sensors]
    if not CONTROL:
        [n.stop() for n in away]
        [s.failures(19) for s in sensors]
        time.sleep(12)
        need(wait(40, lambda: all(n.ready() for n in nodes[:5])), "not ready")
    block(nodes[:4])
    if CONTROL:
        time.sleep(2)
        [s.failures(19) for s in sensors]
    time.sleep(5)
    lift(m, NET)
    time.sleep(3)
    [s.failures(1, first=30) for s in sensors]
    time.sleep(3)
    [n.stop() for n in away]
    m.start(away)
    return ["one failed connection since the lift has blocked the prefix again" for _ in undone(m, sensors)]


run(main)
