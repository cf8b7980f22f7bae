#!/usr/bin/env -S python3 -B
"""3 of 8 nodes are down while a prefix is blocked and lifted by name. Their sensors hold verdicts from before the block. The nodes start in a cut, which lasts 35 s more.
Right (promise 189): the lift holds. control: they start in reach."""
import time
from lifts import NET, Sensor, block, lift, undone
from rig import CONTROL, Mesh, need, run, wait


def main(m: Mesh) -> list[str]:
    nodes = m.up(8)
    away = nodes[5:]
    sensors = [Sensor(m, n) for n in away]
    [s.await_start() for s in sensors]
    [n.stop() for n in away]
    [s.failures(25) for s in sensors]
    need(wait(40, lambda: all(n.ready() for n in nodes[:5])), "not ready")
    block(nodes[:4])
    time.sleep(5)
    lift(m, NET)
    if CONTROL:
        m.start(away)
    else:
        with m.cut(away):
            [n.start() for n in away]
            need(wait(60, lambda: all(n.status().get("state") == "stale" for n in away)), "not stale")
            time.sleep(35)
    need(wait(60, lambda: all(n.ready() for n in nodes)), "not ready again")
    return undone(m, sensors)


run(main)
