#!/usr/bin/env python3
"""A block is held after its verdicts' life. A roster changes the hold, and all restart as the manual says. The block keeps its end,
but `why` now names no accuser, and its proof fails `verify`. No fault, no liar.
control: the same restarts, and no new roster."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, say, time


def main(m):
    a, b, c = nodes = m.found(3, settings=("verdict_life_seconds=20", "block_hold_seconds=3600"))
    [prefix] = m.block([a, b])
    time.sleep(25)

    def explained(file):
        _, text = c.cli("why", prefix, "--proof", file, check=False)
        code, verdict = m.cli("verify", file, "--roster", m.roster, check=False)
        say(f"why:\n{text}\nverify: exit {code}: {verdict}")
        return code == 0 and a.name in text and b.name in text

    need(explained("before.json"), "no proof before the change")
    if not CONTROL:
        m.change(("set", "block_hold_seconds=7200"))
        m.publish(a)
    time.sleep(4)
    each(Node.stop, nodes)
    m.start(nodes)
    need(prefix in c.blocks(), "the block is gone")
    if not explained("after.json"):
        return ["`why` works for as long as the block is held: expected both accusers, and a proof that verifies"]


run(main)
