#!/usr/bin/env python3
"""A confirmation that is posted in the first second of a cut leaves its node 40 s later, while that says `stale`.

control: a verdict is posted in its place. Right: the log has no confirmation, neither then nor after the heal.
"""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, need, now, run, say, time

PREFIX = "203.0.113.0/24"


def main():
    mesh = Mesh(7)
    nodes = mesh.up()
    author = nodes[6]
    waits = {}
    for name, post in ("verdict", lambda: author.say("attack", ["198.51.100.0/24"], 0.1)), ("confirmation", lambda: nodes[0].confirm("attack", ["198.51.100.0/24"])):
        for _ in range(20):
            time.sleep(0.23)
            start = now()
            post()
            waits.setdefault(name, []).append(round(1000 * (now() - start)))
    say("ms until the 200, median and worst:", {name: (sorted(ms)[10], max(ms)) for name, ms in waits.items()})
    with mesh.cut([author], nodes[:5]):
        with mesh.cut([author], [nodes[5]]):
            need(author.state() == "fresh", "the node is stale too soon")
            if CONTROL:
                code, _ = author.call("/v1/verdicts", [{"prefix": PREFIX, "stance": "attack", "category": "scan", "confidence": 0.1}])
            else:
                code, _ = author.call("/v1/confirmations", [{"prefix": PREFIX, "outcome": "benign"}])
            need(code == 503, f"the post got {code}")
            time.sleep(35)
            need(author.state() == "stale", "the node is not stale")
        with mesh.cut([nodes[5]], nodes[:5]):
            time.sleep(15)
            left = nodes[5].decision(PREFIX).get("clear", 0) > 0 and author.state() == "stale"
    mesh.await_ready()
    author.say("attack", ["198.51.100.0/24"], 0.1)
    entries = nodes[0].get(f"/v1/logs/{author.id}?limit=100").get("entries", [])
    need(len(entries) > 20, "the log cannot be read")
    if any("outcome" in entry for entry in entries):
        return ["the confirmation is in the log" + (", and left the node while that was stale" if left else "")]
    return []


run(main)
