#!/usr/bin/env -S python3 -B
"""3 of 8 nodes are cut off while a prefix is blocked and lifted. Their sensors saw 18 failures before the block, and none since. The cut heals. Four rounds, since it is a race.
Right (promise 189; sensor.md: "Only traffic that ended after a prefix's last lift counts"): no sensor reports it. control: each cut begins only after the lift."""
import contextlib, json, time
from lifts import Sensor
from rig import CONTROL, Mesh, need, repmesh, run, say, wait


def main(m: Mesh) -> list[str]:
    nodes, faults = m.up(8), []
    sensors = [Sensor(m, n) for n in nodes[5:]]
    [s.await_start() for s in sensors]
    for turn in range(4):
        net, host = f"45.3.{turn}.0/24", f"45.3.{turn}.7"
        body = json.dumps([dict(prefix=net, stance="attack", category="scan", confidence=0.7)]).encode()
        with contextlib.ExitStack() as cuts:
            if not CONTROL:
                cuts.enter_context(m.cut(nodes[5:]))
                [s.failures(18, host=host) for s in sensors]
                time.sleep(8)
            for node in nodes[:4]:
                need(wait(60, lambda: node.call("/v1/verdicts", body, f"k{turn}")[0] == 200), "no 200")
            need(wait(30, lambda: nodes[0].call(f"/v1/prefixes/{net}")[1].get("state") == "block"), "no block")
            if CONTROL:
                time.sleep(2)
                [s.failures(18, host=host) for s in sensors]
            time.sleep(3)
            repmesh("policy", "lift", net, "--cluster", m.folder)
            time.sleep(3)
            if CONTROL:
                cuts.enter_context(m.cut(nodes[5:]))
            time.sleep(8)
        need(wait(60, lambda: all(n.ready() for n in nodes)), "no heal")
        time.sleep(5)
        said = [e["confidence"] for n in nodes[5:] for e in n.read(n.id)[1].get("entries", []) if e.get("prefix") == net]
        states = [n.call(f"/v1/prefixes/{net}")[1].get("state") for n in nodes]
        say("verdicts:", said, "states:", states)
        faults += [f"{len(said)} of 3 sensors reported lifted traffic" + ", and the prefix is blocked again" * ("block" in states)] * bool(said)
    return faults


run(main)
