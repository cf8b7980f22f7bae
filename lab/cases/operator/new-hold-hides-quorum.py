#!/usr/bin/env python3
"""A block is about to run out when one of 5 seats accuses its prefix again. It runs out, a roster lengthens the hold, and all restart as the manual says.
A second seat accuses while the first's verdict is alive. Fresh nodes show a support of 36% and no block (promises 5, 31). No fault, no liar.
control: the same restarts, and no new roster."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, say, time, wait

LIFE, HOLD = 90, 10


def main(m):
    a, b, c, d, _ = nodes = m.found(5, settings=(f"verdict_life_seconds={LIFE}", f"block_hold_seconds={HOLD}"))
    begun = time.monotonic()
    [prefix] = m.block([a, b])
    if not CONTROL:
        m.change(("set", "block_hold_seconds=3600"))
    time.sleep(begun + LIFE + HOLD - 4 - time.monotonic())
    need(m.post(c, [prefix], confidence=0.9), "no 200")
    accused = time.monotonic()
    need(wait(15, lambda: not any(prefix in n.blocks() for n in nodes)), "the block did not run out")
    time.sleep(3)
    if not CONTROL:
        say(m.publish(a).splitlines()[0])
    time.sleep(4)
    each(Node.stop, nodes)
    m.start(nodes)
    need(m.post(d, [prefix], confidence=0.9), "no 200")
    time.sleep(20)
    got = [(it.get("state"), it.get("support"), it.get("stale")) for n in nodes for it in [n.get(f"/v1/prefixes/{prefix}")]]
    need(time.monotonic() < accused + LIFE - 2, "the restart took too long")
    say("(state, support, stale):", got)
    if any(state != "block" and stale is False for state, _, stale in got):
        return [f"two of 5 seats have live accusations: expected a block within 10 s; after 20 s got (state, support, stale) {got}"]


run(main)
