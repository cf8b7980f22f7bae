#!/usr/bin/env python3
"""A block is certified. Seconds later a roster is published that gives every seat a new key, and each node is restarted with its own.
Nothing crashes, and no folder is touched. The block must stay (promises 36, 37, 50, 85). control: the same restart, with no new keys."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, time, wait


def main(m):
    nodes = m.found(4)
    blocked = m.block(nodes[:2])

    def block():
        # A claim of progress comes at each whole minute, and would cover the block's claim.
        wait(60, lambda: 6 < time.time() % 60 < 40)
        blocked.update(m.block(nodes[:2]))
        need(wait(10, lambda: all(sum(it["certified"] for it in n.get("/v1/blocks")["blocks"]) == 2 for n in nodes)), "the block was not certified")
    ids = block() if CONTROL else m.rotate(nodes, nodes[0], block)
    each(Node.stop, nodes)
    for node, key_id in (ids or {}).items():
        m.give_key(node, key_id)
    m.start(nodes)
    if not wait(20, lambda: all(n.blocks() == blocked for n in nodes)):
        return [f"expected {sorted(blocked)}, each with an hour left; got {[(n.name, n.status().get('state'), sorted(n.blocks())) for n in nodes]}"]


run(main)
