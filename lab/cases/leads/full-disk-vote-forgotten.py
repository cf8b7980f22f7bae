#!/usr/bin/env python3
"""Seats whose disks take no writes go on voting, and after a restart do not know that they have forgotten. Default settings, no liar, no wipe.

Of 8 seats three are down, and two have full disks, by a limit on file sizes. The five certify a block. The two restart with mended disks,
and the three return, while the other three are cut off.
control: no disk is full.
Right: no fresh answer lacks the certified block. It is also right if the five certify nothing.
"""
import resource, sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, each, run, say, signal, time, wait, within

ATTACKER = "203.0.113.0/24"


def main():
    mesh = Mesh(8)
    nodes = mesh.up()
    sound, full, absent = nodes[:3], nodes[3:5], nodes[5:]
    each(sound, lambda n: n.say("attack", ["198.51.100.0/24"]))
    time.sleep(5)
    each(absent, lambda n: n.kill(signal.SIGTERM))
    if not CONTROL:
        for node in full:
            resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    body = [{"prefix": ATTACKER, "stance": "attack", "category": "scan", "confidence": 0.9}]
    say("the posts get", each(sound, lambda n: n.call("/v1/verdicts", body)[0]))
    within(60, lambda: CONTROL or all(n.status().get("disk_failure") for n in full), "no disk failed")
    if wait(30, lambda: all(n.decision(ATTACKER).get("certified") and n.shows(ATTACKER) == ("block", True) for n in sound)) is None:
        say("nothing is certified:", [n.shows(ATTACKER) for n in sound + full])
        return []
    time.sleep(15)
    island = full + absent
    with mesh.cut(island):
        each(full, lambda n: n.kill(signal.SIGTERM))
        for node in island:
            node.start()
        within(90, lambda: all(n.status() for n in island), "the island did not start")
        wait(45, lambda: all(n.shows(ATTACKER)[1] for n in island))
        time.sleep(12)
        say("the attacker is", [n.shows(ATTACKER) for n in nodes])
        wrong = [n for n in island if n.shows(ATTACKER) == ("none", True)]
    return [f"expected the certified block, or stale; {wrong} say none, fresh"] if wrong else []


run(main)
