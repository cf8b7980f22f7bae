#!/usr/bin/env -S python3 -B
"""A node is cut off, and restarts. Its sensor sees a honeypot visit meanwhile. There is no lift anywhere. Right (the brief: a cut-off node "keeps making local decisions";
promise 40: "`local` at 0.95 from the node's own sensor, acknowledged or not"): the visitor is `local`. control: it comes after the restart."""
from honeypots import Sensor, state
from rig import CONTROL, Mesh, need, run, say, wait

HOST = "45.1.1.7"


def main(m: Mesh) -> list[str]:
    node = m.up(4)[0]
    sensor = Sensor(m, node)
    with m.cut([node]):
        need(wait(60, lambda: node.status().get("state") == "stale"), "not stale")
        node.stop()
        if not CONTROL:
            sensor.visit(HOST)
        node.start()
        need(wait(60, lambda: node.status().get("state") == "stale"), "not stale again")
        if CONTROL:
            sensor.visit(HOST)
        is_local = wait(45, lambda: state(node, HOST) == "local")
        say(state(node, HOST), sensor.out.read_text())
    return ["45 s after the restart the visitor has no block"] * (not is_local)


run(main)
