#!/usr/bin/env python3
"""One roster gives 4 of 7 seats new keys. Each is restarted with its new key. All 7 run, and nobody lies.
The roster must take effect, and all must be fresh and write (promises 38, 49, 2). control: 3 of 7."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, each, run, say, time, wait


def main(m):
    nodes = m.found(7)
    m.load(nodes, pause=1)
    time.sleep(10)
    ids = m.rotate(nodes[:3 if CONTROL else 4], nodes[-1]) or {}
    for node, key_id in ids.items():
        m.give_key(node, key_id)
        node.start()

    def is_well():
        return all(n.ready() and not n.status().get("roster_waits") for n in nodes)
    if not wait(50, is_well):
        say("not ready, so the runbook's `recover` is run at each:", each(lambda n: n.cli("recover", "--disk-is-current", check=False)[0], nodes))
    if wait(50, is_well):
        return []
    m.unload()
    m.show()
    posts = each(lambda n: n.post(m.fresh_prefixes(1), confidence=0.1)[0], nodes)
    return [f"expected 7 fresh nodes that write; got {[n.status().get('state') for n in nodes]}, and posts answered {posts}"] + m.audit(nodes[-1:], whole=False)


run(main)
