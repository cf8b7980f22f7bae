#!/usr/bin/env python3
"""One node of 7 loses the folder last-seal, and keeps its current data folder. Two others are down. As the runbook says, the operator
runs `recover --disk-is-current`. The node must then write with a majority (promise 127), or the command must not say that it will (60).
control: last-seal is kept."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, say, shutil, time, wait


def main(m):
    nodes = m.found(7, policy_keys=True)
    node = nodes[0]
    need(m.post(node, m.fresh_prefixes(5), confidence=0.1), "a post was not acknowledged")
    each(Node.stop, nodes[5:])
    node.reboot()
    if not CONTROL:
        shutil.rmtree(node.etc / "last-seal")
    node.start()
    need(wait(60, lambda: node.status().get("state") == "fresh"), "the node is not fresh")
    time.sleep(5)
    said = [node.cli("recover", "--disk-is-current", check=False) for _ in range(2)]
    say("recover, twice:", said)
    say("policy vouch:", node.cli("policy", "vouch", "--with", "alice.key", "--with", "bob.key", check=False)[0])
    if m.post(node, m.fresh_prefixes(5), confidence=0.1, seconds=45) or (not CONTROL and all(code for code, _ in said)):
        return []
    return [f"expected a 200 with 5 of 7 up; got {node.post(m.fresh_prefixes(1), confidence=0.1)}"]


run(main)
