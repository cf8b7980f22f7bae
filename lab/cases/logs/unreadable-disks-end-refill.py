#!/usr/bin/env python3
"""Only a bare majority keeps an acknowledged quorum, which is not certified, and then all are down for over a life. Just after the start, reads fail for 25 s at the
nodes that hold it (`hang`: they hang). The mesh turns fresh without the block, and never makes it. The control has sound disks."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, READ_FAILS, READ_HANGS, Node, each, need, prefixes, run, say, time, wait
from aged import accuse

PREFIX = "45.1.2.0/24"


def decision(node):
    got = node.call(f"/v1/prefixes/{PREFIX}", timeout=5)[1]
    return got.get("state"), "stale" if got.get("stale", True) else "fresh"


def main(m):
    nodes = m.up(7, faults=True)
    holders, rest = nodes[:4], nodes[4:]
    time.sleep(5)
    accuse(holders[0], PREFIX, 0.9)
    [n.logged(prefixes(i, 1)) for n in holders[:2] for i in range(8)]  # its sensor goes on, so last-seal has other pages
    accuse(holders[1], PREFIX, 0.9)
    [n.process.kill() for n in rest]  # before the certificate
    [(n.kill(), n.wipe()) for n in rest]
    need(wait(30, lambda: all(decision(n) == ("local", "stale") for n in holders)), "the four have no uncertified block")
    say("acknowledged, and blocked at the four:", [decision(n) for n in holders])
    each(holders, Node.stop)
    m.skipped = 900
    with m.cut(holders[:1]), m.cut(holders[1:2]), m.cut(holders[2:3]), m.cut(holders[3:]):  # the network is up last, which fixes the order
        [n.start() for n in nodes]
        need(wait(90, lambda: all(n.status() for n in nodes)), "no start")
        if not CONTROL:
            [n.fault(data=READ_HANGS if "hang" in sys.argv else READ_FAILS) for n in holders]
    time.sleep(25)
    say("25 s on:", [decision(n) for n in nodes], "failed disks:", [n for n in nodes if n.status().get("disk_failure")])
    [n.fault(data=0) for n in holders]
    need(wait(90, lambda: all(n.ready() and n.repaired() for n in nodes)), "not all are fresh and repaired")
    wait(30, lambda: all(decision(n)[0] == "block" for n in nodes))
    need(all(n.read(a.id)[1].get("entries") for n in nodes for a in holders[:2]), "the verdicts do not read back")
    say("in the end:", end := [decision(n) for n in nodes])
    return [f"{n} is fresh and holds both verdicts, but says {state}" for n, (state, age) in zip(nodes, end) if state != "block" and age == "fresh"]


run(main)
