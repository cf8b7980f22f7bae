#!/usr/bin/env python3
"""The last sensor to see an attack loses its weight for verdicts that a quorum confirmed as right. Default settings, no liar.

Two sensors accuse 60 prefixes. 60 s later a third does, and three seats confirm the attack. A day later the hosts are clean, and the same three confirm benign.
The day passes in an outage, with the clocks moved on.
busy: no outage and no day. Between the accusers, a quorum confirms 8,300 other prefixes.
control: benign is confirmed 5 minutes sooner, or with busy, there are only 100 other prefixes.
"""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, each, need, now, prefixes, run, say, time, within

BUSY = "busy" in sys.argv[1:]


def main():
    mesh = Mesh(6)
    nodes = mesh.up()
    last, others, confirmers, botnet = nodes[0], nodes[1:3], nodes[3:], prefixes(0, 60)
    each(others, lambda n: n.say("attack", botnet))
    begun = now()
    if BUSY:
        time.sleep(12)
        each(confirmers[:2], lambda n: n.confirm("attack", prefixes(1000, 100 if CONTROL else 8300)))
    time.sleep(10 if BUSY else 60)
    last.say("attack", botnet)
    accused = now()
    time.sleep(1)
    each(confirmers, lambda n: n.confirm("attack", botnet))
    within(20, lambda: all(n.standing(last).get("right_recently") == 60 for n in nodes), "the verdicts were not scored right")
    say("a quorum has confirmed the attack: every node counts 60 right verdicts of", last)
    time.sleep(8)
    mesh.pass_time(accused + 900)
    if not BUSY:
        mesh.pass_time(begun + 86400 + (-300 if CONTROL else 15))
        need(now() + mesh.skipped < accused + 86400 - 3, "the restart took too long")
    each(confirmers, lambda n: n.confirm("benign", botnet))
    say("a quorum has confirmed that the prefixes are benign now")
    before, end = None, now() + 75
    while now() < end:
        seen = [n.standing(last) for n in nodes]
        if (figures := [round(s.get("credibility", -1), 2) for s in seen]) != before:
            say("credibility of", last, "at each node:", figures)
        before = figures
        if all(0 <= c < 0.99 for c in figures):
            say("the earlier accusers have", [nodes[3].standing(n)["credibility"] for n in others], "and the nodes are", {n.status()["state"] for n in nodes})
            return [f"expected {last} to keep 1.0, since all its verdicts were confirmed right; got {figures}, because: {seen[1]['reason']}"]
        time.sleep(2)
    need(all(n.ready() for n in nodes), "the mesh is not ready")
    return []


run(main)
