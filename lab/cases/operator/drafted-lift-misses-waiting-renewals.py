#!/usr/bin/env python3
"""Seven nodes, no fault. A faulty rule renews 3,000 older blocks, and is stopped. Alice drafts `policy lift --since` at once,
and is told that it ends 3,000 blocks. Bob signs and publishes it 13 minutes later. No verdict is posted in between.
Right: all end (docs/interventions.md: it "ends every block whose newest quorum" is in the span, and leaves only one "that a newer quorum has renewed meanwhile").
control: Bob publishes after 3 minutes."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, each, need, run, say, time, wait


def main(m):
    m.with_a_clock()
    nodes = m.found(7, policy_keys=True)
    prefixes, desk = m.prefixes(3000), nodes[2]

    def accuse():
        need(all(each(lambda n: n.logged(prefixes, confidence=0.79), nodes[:2])), "an accusation was not acknowledged")
    accuse()
    need(wait(30, lambda: all(len(n.blocks()) == 3000 for n in nodes)), "no blocks came")
    time.sleep(3)
    since = desk.status()["mesh_time"]
    time.sleep(1)
    accuse()
    drafted = desk.cli("policy", "lift", f"--since={since}", "--with", "alice.key", "--draft", "lift.json", check=False)[1]
    say(drafted)
    need("3,000" in drafted or "3000" in drafted, "the draft does not end all")
    m.skip_minutes(3 if CONTROL else 13, nodes)
    m.cli("policy", "sign", "lift.json", "--with", "bob.key")
    say(desk.cli("policy", "publish", "lift.json"))
    wait(20, lambda: not any(n.blocks() for n in nodes), 1)
    left = [len(n.blocks()) for n in nodes]
    need(all(n.fresh() for n in nodes), "not all are fresh")
    return [f"20 s after the lift, the fresh nodes list {left} blocks whose newest quorum is in its span"] if any(left) else []


run(main)
