#!/usr/bin/env python3
"""Ann makes version 3 from version 1. Bob retires a seat as version 2, while Ann's node is cut off. Ann publishes at her node.
No version is signed twice. After the heal that node must turn fresh, at the latest when it is restarted with the mesh's roster
(promises 38, 49, 53). control: Ann publishes after the heal, and is refused. It needs nft."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, need, run, say, time, wait


def main(m):
    nodes = m.found(5)
    lone, ann = nodes[3], m.folder / "ann.json"
    lone.cli("roster", "fetch", ann)
    m.change(*[m.adding(n) for n in m.machines(2)], file=ann)
    m.change(("retire", "--name", "n5"))
    m.cut([lone])
    say("Bob:", m.publish(nodes[0]).splitlines()[0])
    nodes[4].stop()
    if CONTROL:
        m.heal()
        need(wait(60, lambda: lone.status()["roster_version"] == 2), "the roster did not spread")
    say("Ann:", m.publish(lone, file=ann, check=False)[1].splitlines()[0])
    if not CONTROL:
        m.heal()
    time.sleep(12)
    if wait(30, lone.ready):
        return []
    m.show([lone])
    lone.stop()
    lone.install(m.roster)
    lone.start()
    if not (wait(60, lambda: lone.ready() or not lone.up) and lone.up):
        return ["expected a fresh node; it stayed stale, and with the mesh's roster as roster_file: " + (lone.brief() if lone.up else lone.tail(1))]


run(main)
