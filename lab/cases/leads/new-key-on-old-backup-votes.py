#!/usr/bin/env python3
"""A seat with a new key and an old data folder votes as if it had forgotten nothing. Default settings, no liar.

Of 5 seats, three certify a block while two are down. One of the three loses its machine. Its data folder is restored from an earlier backup,
and it gets a new key, as the runbook says. It starts with the other two, cut off from the two that have the block.
started: no backup. The empty machine first starts with its old key, which warns that `last-seal` is lost, and then gets the new one.
control: the new key begins on an empty data folder.
Right: no fresh answer lacks the certified block. The island may be stale.
"""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, each, json, os, repmesh, run, say, shutil, signal, time, wait, within

ATTACKER = "203.0.113.0/24"


def main():
    mesh = Mesh(5)
    nodes = mesh.up()
    intact, lost, absent = nodes[:2], nodes[2], nodes[3:]
    each(intact, lambda n: n.say("attack", ["198.51.100.0/24"]))
    time.sleep(3)
    lost.kill(signal.SIGTERM)
    backup = shutil.copytree(lost.folder / "data", mesh.folder / "backup")
    mesh.up([lost])
    each(absent, lambda n: n.kill(signal.SIGTERM))
    each(intact, lambda n: n.say("attack", [ATTACKER]))
    within(30, lambda: all(n.decision(ATTACKER).get("certified") for n in nodes[:3]), "no certified block")
    time.sleep(12)
    island = [lost] + absent
    with mesh.cut(island):
        lost.kill()
        for node in absent:
            node.start()
        for folder in "data", "last-seal", "newest-roster", "run":
            shutil.rmtree(lost.folder / folder, ignore_errors=True)
        if "started" in sys.argv[1:]:
            lost.start()
            within(60, lost.status, "no start with the old key")
            time.sleep(5)
            lost.kill(signal.SIGTERM)
        elif not CONTROL:
            shutil.copytree(backup, lost.folder / "data")
        draft = shutil.copy(mesh.folder / "roster.json", mesh.folder / "next.json")
        (lost.folder / "node.key").unlink()
        lost.id = json.loads(repmesh("key", "new", lost.folder / "node.key", "--json"))["id"]
        repmesh("roster", "rotate", draft, "--name", lost.name, "--key", lost.id)
        for key in "0.key", "1.key":
            repmesh("roster", "sign", draft, "--with", mesh.folder / "enrolment" / key)
        within(60, absent[0].status, "no start")
        os.environ["REPMESH_TOKEN"] = absent[0].token
        repmesh("roster", "publish", draft, "--api", absent[0].api)
        for path in mesh.folder / "roster.json", lost.folder / "roster.json":
            shutil.copy(draft, path)
        lost.start()
        within(90, lambda: all(n.status() for n in island), "the island did not start")
        wait(40, lambda: all(n.shows(ATTACKER)[1] for n in island))
        time.sleep(11)
        say("the attacker is", [n.shows(ATTACKER) for n in nodes])
        wrong = [n for n in island if n.shows(ATTACKER) == ("none", True)]
    return [f"expected the certified block, or stale; {wrong} say none, fresh"] if wrong else []


run(main)
