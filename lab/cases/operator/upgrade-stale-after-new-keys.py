#!/usr/bin/env python3
"""A mesh of 32a8cf83 has policy keys that were never used, and two seats that got new keys, with their folders. It is upgraded by the changelog's steps,
and 5 of 7 come up. They must turn fresh "once over 60% are up". --control: the two seats with new keys are the ones that stay down."""
import sys; sys.dont_write_bytecode = True
from ops import NEW, Node, each, need, old_version, run, say, wait
CONTROL = any("control" in it for it in sys.argv[1:])


def main(m):
    m.program = old_version("32a8cf83", "CHECKOUT_32A8CF83")
    nodes = m.found(7, policy_keys=True)
    for node, key in m.rotate(nodes[:2], nodes[3]).items():
        m.give_key(node, key); m.start([node], 0)
    need(wait(90, lambda: all(n.ready() for n in nodes)), "the old mesh is not ready")
    m.block(nodes)
    need(wait(90, lambda: m.repaired(nodes)), "the old mesh is not repaired")
    each(Node.stop, nodes)
    m.program = NEW
    up = nodes[2:] if CONTROL else nodes[:5]
    m.start(up, 0)
    fresh = lambda: all(n.status().get("state") == "fresh" for n in up)
    if wait(75, fresh):
        return []
    say("recover:", each(lambda n: n.cli("recover", "--disk-is-current", check=False)[0], up), "; fresh after it:", wait(20, fresh))
    m.show()
    m.start([n for n in nodes if not n.up], 0)
    say("fresh with all up:", wait(60, fresh))
    return ["expected 5 of 7 to be fresh; they were not in 75 s"]


run(main)
