#!/usr/bin/env -S python3 -B
"""A node is down while two prefixes are blocked and cleared. Its sensor saw a honeypot visit of the first before the clears, and sees another 5 s after them.
The second sends a SYN flood, all of it after the clears. The node returns. Right (promise 206; sensor.md: "An attack that goes on is reported again as soon as
its new records suffice"; promise 40): both are reported. control: the node returns before the later attacks."""
import json, time
from honeypots import Sensor, net, state
from rig import CONTROL, Mesh, Node, need, run, say, wait

VISITOR, FLOODER = "45.1.1.7", "45.1.2.7"


def post(nodes: list[Node], stance: str, confidence: float) -> None:
    body = json.dumps([dict(prefix=net(h), stance=stance, category="scan", confidence=confidence) for h in (VISITOR, FLOODER)]).encode()
    for node in nodes:
        need(wait(40, lambda: node.call("/v1/verdicts", body, stance)[0] == 200), "no 200")
    need(wait(30, lambda: (state(nodes[0], FLOODER) == "block") == (stance == "attack")), f"no quorum of {stance}")


def main(m: Mesh) -> list[str]:
    node, *others = m.up(6)
    sensor = Sensor(m, node)
    node.stop()
    time.sleep(4)
    post(others[:4], "attack", 0.7)
    sensor.visit(VISITOR)
    time.sleep(3)
    post(others, "clear", 1)
    time.sleep(5)
    if CONTROL:
        m.start([node])
        time.sleep(3)
    sensor.visit(VISITOR)
    sensor.flood(FLOODER, 400)
    time.sleep(2)
    if not CONTROL:
        m.start([node])
    time.sleep(20)
    say([(sensor.said(h), state(node, h)) for h in (VISITOR, FLOODER)])
    return [f"{what} after the clears has no verdict" for what, h in (("a honeypot visit", VISITOR), ("a flood", FLOODER)) if not sensor.said(h)]


run(main)
