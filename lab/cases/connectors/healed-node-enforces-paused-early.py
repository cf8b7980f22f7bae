#!/usr/bin/env python3
"""Under a promotion, 40 prefixes are `early`. A pause begins, and one node is cut off.
A quorum of clears ends the blocks, and three sites then accuse again. Those are new blocks, and the other nodes say `paused`.
After the heal the node that was cut off says `fresh` and `early`, and drops their packets for the rest of the pause.
Promises 101 and 187. Right: `paused` at every node, and packets pass. control: no cut."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, NFTABLES, Outside, contextlib, many, mesh, need, run, say, time, within

NAMES = many(40)


def main():
    outside = Outside()
    with mesh(8, edge=NFTABLES) as m:
        edge, other = m.nodes[0], m.nodes[5]

        def until(node, *states):
            within(30, lambda: all(node.decision(p) in states for p in NAMES), f"{node.name} does not say {states}")
        m.policy("promote", "--min-sites=3", "--for=1h")
        m.accuse([1, 2, 3], *NAMES, confidence=0.52)
        until(edge, "early")
        m.policy("pause", "--for=20m")
        time.sleep(2)
        with contextlib.nullcontext() if CONTROL else m.cut(edge):
            for node in m.nodes[1:5]:
                node.say("clear", NAMES)
            until(other, "none", "watch", "limit")
            time.sleep(3)
            m.accuse([1, 2, 3], *NAMES, confidence=0.52)
            until(other, "paused")
            time.sleep(10)
        within(60, lambda: edge.state() == "fresh", "the node is not fresh")
        time.sleep(20)
        wrong = [p for p in NAMES if set(m.states(p)) != {"paused"}]
        dropped = len(NAMES) - len(outside.passing(*[p.replace("0/24", "7") for p in NAMES]))
        need(edge.state() == "fresh", "the node is not fresh")
        say(len(wrong), "are not paused everywhere, and the packets of", dropped, "are dropped")
        return [f"{len(wrong)} of 40 are enforced in the pause, such as {m.states(wrong[0])}; {dropped} are dropped"] if wrong else []


run(main)
