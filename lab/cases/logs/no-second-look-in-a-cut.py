#!/usr/bin/env -S python3 -B
"""A mesh of 8 is cut in halves. On one side three sites accuse a prefix at 0.5, which is a watch. The fourth's sensor saw 18 failures 15 s earlier. There is no lift anywhere.
Right (promise 124: "Each side of a cut pools and enforces its own quorums"; promise 209): it reports them, which makes a `local` block.
control: the failures come after the watch."""
import json, time
from honeypots import Sensor, net, state
from rig import CONTROL, Mesh, each, need, run, say, wait

HOST = "45.1.1.7"


def main(m: Mesh) -> list[str]:
    side = m.up(8)[:4]
    sensor = Sensor(m, side[3])
    body = json.dumps([dict(prefix=net(HOST), stance="attack", category="scan", confidence=0.5)]).encode()
    with m.cut(side):
        need(wait(60, lambda: side[3].status().get("state") == "stale"), "not stale")
        if not CONTROL:
            sensor.scan(HOST, 18)
        time.sleep(15)
        each(side[:3], lambda node: node.call("/v1/verdicts", body, "once"))
        need(wait(30, lambda: state(side[0], HOST) in ("watch", "limit", "local")), "no watch")
        if CONTROL:
            sensor.scan(HOST, 18)
        is_local = wait(30, lambda: state(side[0], HOST) == "local")
        say([state(node, HOST) for node in side])
    return ["the watched prefix got no second look, and has no block"] * (not is_local)


run(main)
