#!/usr/bin/env python3
"""A liar smears for nothing any prefix that a quorum confirmed as an attacker within the last day. Default settings. The liar uses only the HTTP API.

Three of 6 seats confirm that 60 prefixes attack. Five hours later one seat alone accuses them, and 15 minutes after that the three confirm benign.
Time passes in outages, with the clocks moved on.
clear: the other way round. The prefixes were confirmed benign, and the liar clears them while they attack.
control: there is no first quorum.
"""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, each, need, now, prefixes, run, say, time, wait

FIRST, LIE, TRUTH = ("benign", "clear", "attack") if "clear" in sys.argv[1:] else ("attack", "attack", "benign")


def main():
    mesh = Mesh(6)
    nodes = mesh.up()
    liar, confirmers, names = nodes[0], nodes[3:], prefixes(0, 60)
    if not CONTROL:
        each(confirmers, lambda n: n.confirm(FIRST, names))
    time.sleep(20)
    mesh.pass_time(now() + 5 * 3600)
    liar.say(LIE, names)
    time.sleep(3)
    mesh.pass_time(now() + mesh.skipped + 900)
    each(confirmers, lambda n: n.confirm(TRUTH, names))

    def figures():
        return [round(n.standing(liar).get("credibility", 2), 2) for n in nodes]
    took = wait(80, lambda: max(figures()) < 0.1, 1)
    need(all(n.ready() for n in nodes), "the mesh is not ready")
    say("the liar has", figures())
    return [] if took is not None else [f"expected the liar under 0.1 for 60 lies that a quorum contradicted; 80 s later it has {figures()}"]


run(main)
