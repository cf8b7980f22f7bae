#!/usr/bin/env python3
"""The nodes' keys were made elsewhere, and only the key files were copied. As the runbook says for a key that has never been used,
the operator runs `recover` at each. All are then fresh, writable and repaired. Any node must be able to fetch any log (promise 25).
control: last-seal came with the keys."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, each, need, run, say, shutil, wait


def main(m):
    nodes = m.found(4, start=False)
    for node in [] if CONTROL else nodes:
        shutil.rmtree(node.etc / "last-seal")
    m.start(nodes, 0)
    need(wait(90, lambda: all(n.status().get("state") == "fresh" for n in nodes)), "the nodes are not fresh")
    each(lambda n: n.cli("recover", "--disk-is-current"), nodes)
    need(all(m.post(n, m.fresh_prefixes(5), confidence=0.1) for n in nodes), "a post was not acknowledged")
    need(wait(60, lambda: all(n.ready() for n in nodes) and m.repaired(nodes)), "the nodes are not ready")
    m.show()
    if wait(45, lambda: not m.audit(nodes[:2]), 2):
        return []
    say("repmesh log n2, at n1:", nodes[0].cli("log", "n2", check=False))
    return ["expected each log whole; got " + it for it in m.audit(nodes[:2])]


run(main)
