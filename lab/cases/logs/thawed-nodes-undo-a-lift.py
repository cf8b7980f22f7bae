#!/usr/bin/env -S python3 -B
"""3 of 8 nodes are frozen (SIGSTOP) while a prefix is blocked and lifted by name. Their sensors run on, and hold verdicts from before the block. The nodes go on.
With the argument `cut` the nodes are stopped instead, and start 15 s before their links are back.
Right (promises 101 and 189; sensor.md: "also after an outage of the sensor or its node"): the lift holds. control: the nodes are stopped, and started in reach."""
import signal, sys, time
from lifts import NET, Sensor, block, lift, undone
from rig import CONTROL, Mesh, need, run, wait

FREEZES = not CONTROL and "cut" not in sys.argv


def main(m: Mesh) -> list[str]:
    nodes = m.up(8)
    away = nodes[5:]
    sensors = [Sensor(m, n) for n in away]
    [s.await_start() for s in sensors]
    [n.process.send_signal(signal.SIGSTOP) if FREEZES else n.stop() for n in away]
    time.sleep(5)  # the sensors now hold their verdicts, so none lies in a socket
    [s.failures(25) for s in sensors]
    time.sleep(7)
    need(wait(40, lambda: all(n.ready() for n in nodes[:5])), "not ready")
    block(nodes[:4])
    time.sleep(5)
    lift(m, NET)
    time.sleep(10)
    if FREEZES:
        [n.process.send_signal(signal.SIGCONT) for n in away]
    elif CONTROL:
        m.start(away)
    else:
        with m.cut(away):
            [n.start() for n in away]
            need(wait(60, lambda: all(n.status().get("state") == "stale" for n in away)), "not stale")
            time.sleep(5)
    need(wait(60, lambda: all(n.ready() for n in nodes)), "not ready again")
    return undone(m, sensors)


run(main)
