#!/usr/bin/env python3
"""A node reboots while all the others are down. `recover` must be refused, since no majority has answered (promise 128).
control: it is not run until a majority is up, and must then be taken."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, json, need, run, say, time, wait


def main(m):
    nodes = m.found(4)
    need(m.post(nodes[0], m.fresh_prefixes(5), confidence=0.1), "a post was not acknowledged")
    each(Node.reboot, nodes)
    m.start(nodes[:3 if CONTROL else 1], 0)
    need(wait(60, lambda: nodes[0].status().get("state") in ("stale", "fresh")), "the node did not start")
    time.sleep(5)
    code, text = nodes[0].cli("recover", "--disk-is-current", check=False)
    say("recover:", code, text)
    need(not CONTROL or code == 0, "recover was refused with a majority up")
    promised = "no majority has answered" in json.dumps(nodes[0].get("/v1/openapi.json") | nodes[0].get("/openapi.json"))
    if not CONTROL and code == 0 and (promised or "in a moment" in text):
        return [f"expected a refusal at a node that has heard nobody; got exit 0: {text}"]


run(main)
