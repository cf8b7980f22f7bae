#!/usr/bin/env python3
"""The old configs set a threshold and a hold of a day. In step 2 of the upgrade the operator puts only the threshold in the roster.
The nodes must refuse to start (promise 144), or the block must keep its `until` (140). control: the roster has both.
Set OLD_CHECKOUT to a built 33831a28 to save its build."""
import sys; sys.dont_write_bytecode = True
from datetime import datetime
from ops import CONTROL, NEW, Node, each, need, old_version, run, wait


def main(m):
    m.program = old_version()
    nodes = m.machines(3)
    for node in nodes:
        node.extra = "threshold = 0.3\nblock_hold_seconds = 86400"
    m.found(nodes)
    m.block(nodes)

    def until():
        return datetime.fromisoformat(nodes[0].get("/v1/blocks")["blocks"][0]["until"][:19])
    before = until()
    need(wait(60, lambda: m.repaired(nodes)), "the old mesh is not repaired")
    m.program = NEW
    m.change(("set", "threshold=0.3", *["block_hold_seconds=86400"] * CONTROL))
    each(Node.stop, nodes)
    for node in nodes:
        node.install(m.roster)
    m.start(nodes, 0)
    need(wait(90, lambda: all(n.ready() for n in nodes) or not any(n.up for n in nodes)), "the nodes neither stopped nor turned fresh")
    if not nodes[0].up:
        need(not CONTROL and "block_hold_seconds" in nodes[0].tail(), nodes[0].tail())
        return []
    if (before - until()).total_seconds() > 60:
        m.show()
        return [f"expected a refusal to start, or a block until {before}; all started, and it is until {until()}"]


run(main, needs_old=True)
