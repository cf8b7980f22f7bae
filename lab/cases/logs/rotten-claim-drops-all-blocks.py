#!/usr/bin/env python3
"""One bit rots in a saved claim that names no block. The running node never notices. After a restart in a cut it has no block at
all, neither older nor newer ones, and names no damage. The control has no rot."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, need, run, say, skip, wait
from aged import accuse


def blocks(node):
    code, got = node.call("/v1/blocks?local=true", timeout=5)
    return sorted(it["prefix"] for it in got["blocks"] + got["local"]) if code == 200 else None


def main(m):
    *others, victim = nodes = m.up(4, faults=True)
    both = ["45.1.1.0/24", "45.1.2.0/24"]
    [accuse(n, both[0], 0.9) for n in others[:2]]
    skip(m, nodes, 180)
    quiet = max(victim.data.glob("store-*/claims/*.segment"))  # a minute with no verdict
    skip(m, nodes, 120)
    [accuse(n, both[1], 0.9) for n in others[:2]]
    need(wait(15, lambda: blocks(victim) == both), "no blocks")
    if not CONTROL:
        with open(quiet, "r+b") as file:
            byte = file.read()[40]
            file.seek(40)
            file.write(bytes([byte ^ 1]))
    skip(m, nodes, 780)  # the verdicts expire, the blocks are held, and the background check runs 8 times
    need(m.all_repaired(nodes) and blocks(victim) == both, "not whole before the restart")
    with m.cut([victim]):
        victim.stop()
        victim.start()
        need(wait(60, lambda: blocks(victim) is not None), "no answer")
        wait(30, lambda: blocks(victim) == both)
        left = blocks(victim)
        say("in the cut it has", left, "and its log names damage:", "damaged" in victim.output())
    return [f"one bit in a claim with no block cost {sorted(set(both) - set(left))}"] * (left != both)


run(main)
