#!/usr/bin/env python3
"""A seat whose `last-seal` is full goes on voting, and after a lost data folder does not know that it has forgotten. Default settings, no liar.

Of 5 seats two are down. The other three certify a block while the disk of one's `last-seal`, a tmpfs, is full.
That one loses its data folder, gets room again, and starts with the two, cut off from those that have the block.
both: one disk has both folders, and nothing is wiped.
control: no disk is full.
Right: no fresh answer lacks the certified block. It is also right if the three certify nothing.
"""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, each, run, say, shutil, signal, subprocess, time, wait, within

ATTACKER, BOTH = "203.0.113.0/24", "both" in sys.argv[1:]


def main():
    mesh = Mesh(5)
    nodes = mesh.nodes
    sound, full, absent = nodes[:2], nodes[2], nodes[3:]
    disk = full.folder if BOTH else full.folder / "last-seal"
    disk.mkdir(exist_ok=True)
    aside = shutil.copytree(disk, mesh.folder / "aside")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", disk], check=True)
    shutil.copytree(aside, disk, dirs_exist_ok=True)
    mesh.up()
    each(sound, lambda n: n.say("attack", ["198.51.100.0/24"]))
    time.sleep(5)
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M"], capture_output=True)
        wait(60, lambda: full.status().get("disk_failure"))
        time.sleep(15)
    each(absent, lambda n: n.kill(signal.SIGTERM))
    body = [{"prefix": ATTACKER, "stance": "attack", "category": "scan", "confidence": 0.9}]
    say("the posts get", each(sound, lambda n: n.call("/v1/verdicts", body)[0]), "and the full node says", full.status().get("disk_failure"))
    if wait(20, lambda: all(n.decision(ATTACKER).get("certified") and n.shows(ATTACKER) == ("block", True) for n in sound)) is None:
        say("nothing is certified:", [n.shows(ATTACKER) for n in nodes[:3]])
        return []
    time.sleep(15)
    island = [full] + absent
    with mesh.cut(island):
        full.kill()
        (disk / "filler").unlink(missing_ok=True)
        if not BOTH:
            full.wipe()
        for node in island:
            node.start()
        within(90, lambda: all(n.status() for n in island), "the island did not start")
        wait(30, lambda: all(n.shows(ATTACKER)[1] for n in island))
        time.sleep(11)
        say("the attacker is", [n.shows(ATTACKER) for n in nodes])
        wrong = [n for n in island if n.shows(ATTACKER) == ("none", True)]
    return [f"expected the certified block, or stale; {wrong} say none, fresh"] if wrong else []


run(main)
