#!/usr/bin/env python3
"""A mesh holds 50,000 certified blocks. One roster gives every seat a new key, so the new keys certify the blocks again.
All nodes are killed once, when some are certified and others not. Every block must outlast that (promises 37, 50, 85).
control: they are killed once all are fresh."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, say, time, wait


def main(m):
    nodes = m.found(3)
    blocked = m.fresh_prefixes(50_000)
    for first in range(0, len(blocked), 5000):
        need(m.post(nodes[0], blocked[first:first + 5000], seconds=60), "a post was not acknowledged")
    blocked = set(blocked)
    need(wait(90, lambda: all(n.ready() and n.blocks() == blocked for n in nodes), 2), "the blocks did not come")
    # A claim of progress comes each minute. Waiting for one keeps rotate-all-loses-newest-blocks out of this.
    covered = (time.time() // 60 + 1) * 60 + 6
    ids = m.rotate(nodes, nodes[0], lambda: time.sleep(max(0, covered - time.time())))
    if not ids:
        return []
    for node, key_id in ids.items():
        m.give_key(node, key_id)

    def claim_bytes():
        return min(sum(it.stat().st_size for it in n.data.rglob("*.segment")) - before.get(n, 0) for n in nodes)

    def is_half_way():
        return claim_bytes() > 50_000
    before = {n: sum(it.stat().st_size for it in n.data.rglob("*.segment")) for n in nodes}
    m.start(nodes, 0)

    def is_done():
        return all(n.ready() for n in nodes)
    need(wait(120, lambda: (not CONTROL and is_half_way()) or is_done(), 0.02), "the nodes did not start")
    time.sleep(0.4)
    each(Node.reboot, nodes)
    say("killed after", claim_bytes(), "bytes of new claims")
    m.start(nodes)
    if not wait(40, lambda: all(n.blocks() == blocked for n in nodes), 3):
        return [f"expected {len(blocked)} blocks, with an hour left; got {[(n.name, n.status().get('state'), len(n.blocks())) for n in nodes]}"]


run(main)
