#!/usr/bin/env python3
"""Two of seven nodes are cut off, see an attack, and block it on their own quorum. Later the rest of the mesh is paused.
At the heal the block, which is older than the pause and has been enforced all along, is taken out of their firewalls.

Promises 124, 187 and 101: an island's quorums become blocks at the heal, and blocks from before a pause stay.
Right value: the island goes on dropping the attacker. control: the cut heals before the pause."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, NFTABLES, Outside, mesh, need, run, say, time, within

ATTACKER = "45.1.1.0/24"


def main():
    outside = Outside()
    with mesh(7, edge=NFTABLES) as m:
        island = m.nodes[:2]
        with m.cut(*island):
            time.sleep(2)
            for node in island:
                node.call("/v1/verdicts", [dict(prefix=ATTACKER, stance="attack", category="scan", confidence=0.79)], headers={"Idempotency-Key": node.name})
            within(20, lambda: all(n.decision(ATTACKER) == "local" for n in island), "the island made no quorum")
            time.sleep(20)
            say("in the cut:", m.states(ATTACKER), "passes:", outside.passes("45.1.1.7"))
            need(not outside.passes("45.1.1.7"), "the island did not block")
            if not CONTROL:
                m.policy("pause", "--for=20m", keys=["on-call"], at=m.nodes[4])
                time.sleep(3)
        within(40, lambda: all(n.state() == "fresh" for n in m.nodes), "the mesh did not heal")
        if CONTROL:
            m.all_say(ATTACKER, "block")
            m.policy("pause", "--for=20m", keys=["on-call"], at=m.nodes[4])
        time.sleep(15)
        states, passes = m.states(ATTACKER), outside.passes("45.1.1.7")
        say("after the heal:", states, "passes:", passes)
        if passes or not set(states[:2]) <= {"block", "local"}:
            return [f"a block that the island enforced from 20 s before the pause is {states} after the heal, and its packets pass: {passes}"]
        return []


run(main)
