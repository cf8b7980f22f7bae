#!/usr/bin/env python3
"""A block is cleared by one seat of 7 and then renewed, behind 20,000 other renewals. Five seconds later an accuser is retired, and a second seat clears.

control: no renewals are queued. Right: the block stays, since its renewal is newer than the first clear.
"""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, each, prefixes, run, say, time, wait, within

TARGET = "203.0.113.0/24"


def main():
    mesh = Mesh(7)
    nodes = mesh.up()
    others, staying = prefixes(0, 20_000), nodes[:6]
    each(nodes[:2], lambda n: n.say("attack", others + [TARGET]))
    within(60, lambda: all(n.shows(TARGET) == ("block", True) for n in nodes), "no block")
    time.sleep(5)
    if not CONTROL:
        each(nodes[:2], lambda n: n.say("attack", others))
    nodes[2].say("clear", [TARGET])
    time.sleep(1)
    each([nodes[0], nodes[6]], lambda n: n.say("attack", [TARGET]))
    time.sleep(5)
    mesh.publish(nodes[0], ["retire", f"--name={nodes[6].name}"])
    within(20, lambda: all(n.standing(nodes[6]).get("share", 0) == 0 for n in staying), "the seat still counts")
    nodes[3].say("clear", [TARGET])
    lifted = wait(15, lambda: any(n.shows(TARGET)[0] not in ("block", None) for n in staying))
    say(nodes[4].decision(TARGET))
    return [] if lifted is None else ["clears from before the renewal have lifted the block"]


run(main)
