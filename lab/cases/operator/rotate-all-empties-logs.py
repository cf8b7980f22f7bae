#!/usr/bin/env python3
"""One roster gives every seat a new key. Each node is then restarted with its new key, and keeps its data folder.
The old logs must stay readable (promises 2, 25, 104). control: the same keys are rotated one at a time."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, each, need, run, say, time, wait


def main(m):
    nodes = m.found(4)
    for _ in range(3):
        need(all(each(lambda n: m.post(n, m.fresh_prefixes(10), confidence=0.1), nodes)), "a post was not acknowledged")
    time.sleep(15)  # The pages turn final.
    need(wait(60, lambda: m.repaired(nodes)) and not m.audit(nodes), "the logs do not read back before the change")
    for group in [[n] for n in nodes] if CONTROL else [nodes]:
        ids = m.rotate(group, nodes[nodes.index(group[0]) - 1])
        need(ids or not CONTROL, "a rotation of one key was refused")
        for node, key_id in (ids or {}).items():
            m.give_key(node, key_id)
            node.start()
            wait(30, node.status)
        wait(60, lambda: all(n.ready() for n in nodes) and m.repaired(nodes))
    m.show()
    if wait(45, lambda: not m.audit(nodes), 3):
        return []
    first = next(iter(m.acked))
    say("repmesh log OLD_ID --all --json:", nodes[0].cli("log", first, "--all", "--json", check=False))
    say("the same with --local:", nodes[0].cli("log", first, "--all", "--json", "--local", check=False))
    return ["expected every acknowledged entry of the replaced keys; got " + it for it in m.audit(nodes)]


run(main)
