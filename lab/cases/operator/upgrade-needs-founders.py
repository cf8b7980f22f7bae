#!/usr/bin/env python3
"""A mesh of the last release was founded with 3 seats and grew to 7. It is upgraded by the changelog's steps, and 5 of the 7 come up.
They must turn fresh, "in any order ... once over 60% are up" (promises 38, 102, 138), and write after `recover` (127).
The two that stay down are founders. control: they are later seats. Set OLD_CHECKOUT to a built 33831a28 to save its build."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, NEW, Node, each, need, old_version, run, wait


def main(m):
    m.program = old_version()
    nodes = m.found(3) + m.machines(4)
    m.change(*[m.adding(n, "--counts-after", 30) for n in nodes[3:]])
    m.publish(nodes[0])
    for node in nodes[3:]:
        node.install(m.roster)
    m.start(nodes[3:])
    need(wait(60, lambda: all(it["share"] > 0 for it in nodes[0].get("/v1/reporters")["reporters"])), "the new seats do not count")
    blocked = m.block(nodes[:4])
    need(wait(90, lambda: m.repaired(nodes)), "the old mesh is not repaired")
    each(Node.stop, nodes)
    m.program = NEW
    up = nodes[:5] if CONTROL else nodes[2:]
    m.start(up, 0)
    need(wait(60, lambda: all(n.status().get("state") in ("stale", "fresh") for n in up)), "a node did not start")
    each(lambda n: n.cli("recover", "--disk-is-current", check=False), up)
    if wait(60, lambda: all(n.status().get("state") == "fresh" for n in up)):
        return []
    m.show()
    confirmed = up[0].cli("confirm", *blocked, "--outcome", "benign", check=False)
    return [f"expected 5 of 7 to be fresh; got {[n.status().get('state') for n in up]}. `confirm` gives {confirmed}"]


run(main, needs_old=True)
