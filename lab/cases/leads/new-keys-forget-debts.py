#!/usr/bin/env python3
"""Seats that lose both folders and get new keys, as the runbook says, turn fresh without the mesh's blocks and debts. Default settings.

Of 7 seats, five are replaced by empty machines while the other two are cut off. After the heal, a sunk liar among them and one honest seat accuse a prefix.
old: the life is 20 s, so that the block is in its hold by the heal.
uncut: there is no cut, as a second control.
one: no liar, and one new key. Of 5 seats, three certify a block while two are down. One of the three is replaced, and starts with those two in a cut.
control: the empty machines keep their old keys.
Right: no fresh answer lacks the certified block or the debt, or has the liar's block. The island may be stale.
"""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, contextlib, each, json, os, prefixes, repmesh, run, say, shutil, signal, time, uuid, wait, within

ATTACKER, TARGET, ONE = "203.0.113.0/24", "198.51.100.0/24", "one" in sys.argv[1:]


def accuse(node):
    body, key = [{"prefix": TARGET, "stance": "attack", "category": "scan", "confidence": 0.9}], str(uuid.uuid4())
    return wait(20, lambda: node.call("/v1/verdicts", body, key)[0] == 200, 0.5) is not None


def replace(mesh, lost, told):
    """docs/runbook.md, "A lost disk"."""
    for node in lost:
        for folder in "data", "last-seal", "newest-roster", "run":
            shutil.rmtree(node.folder / folder, ignore_errors=True)
    if CONTROL:
        return
    draft = shutil.copy(mesh.folder / "roster.json", mesh.folder / "next.json")
    for node in lost:
        (node.folder / "node.key").unlink()
        node.id = json.loads(repmesh("key", "new", node.folder / "node.key", "--json"))["id"]
        repmesh("roster", "rotate", draft, "--name", node.name, "--key", node.id)
    if not ONE:
        repmesh("roster", "force", draft)
    for key in "0.key", "1.key":
        repmesh("roster", "sign", draft, "--with", mesh.folder / "enrolment" / key)
    os.environ["REPMESH_TOKEN"] = told.token
    repmesh("roster", "publish", draft, "--api", told.api)
    for node in lost:
        config, roster = node.folder / "node.toml", shutil.copy(draft, node.folder / "next.json")
        config.write_text("".join(f'roster_file = "{roster}"\n' if line.startswith("roster_file") else line for line in config.read_text().splitlines(True)))


def main():
    mesh = Mesh(5 if ONE else 7, **({"verdict_life_seconds": 20} if "old" in sys.argv[1:] else {}))
    nodes = mesh.up()
    intact, island, honest, liar, lies = nodes[:2], nodes[2:], nodes[-2], nodes[-1], prefixes(0, 120)
    if ONE:
        each(island[1:], lambda n: n.kill(signal.SIGTERM))
    else:
        liar.say("attack", lies)
        time.sleep(2)
        each(intact, lambda n: n.confirm("benign", lies))
        within(60, lambda: all(n.standing(liar).get("credibility", 1) < 0.01 for n in nodes), "the liar did not sink")
    each(intact, lambda n: n.say("attack", [ATTACKER]))
    within(30, lambda: all(n.decision(ATTACKER).get("certified") for n in nodes if n.process), "no certified block")
    time.sleep(12)
    faults = []

    def look(when):
        say(when, "the attacker is", [n.shows(ATTACKER) for n in nodes], "the target", [n.shows(TARGET) for n in nodes],
            "and the last seat has", [n.standing(liar).get("credibility") for n in nodes])
        if wrong := [n for n in nodes if n.shows(ATTACKER) == ("none", True)]:
            faults.append(f"{when} {wrong} are fresh without the certified block")
        if wrong := [n for n in nodes if n.shows(TARGET) == ("block", True)]:
            faults.append(f"{when} {wrong} have a fresh block of a sunk liar and one honest seat")
        if not ONE and (wrong := [n for n in nodes if n.shows(ATTACKER)[1] and n.standing(liar).get("credibility", 0) > 0.5]):
            faults.append(f"{when} {wrong} are fresh without the liar's debt")
    with contextlib.nullcontext() if "uncut" in sys.argv[1:] else mesh.cut(island):
        lost = island[:1] if ONE else island
        each(lost, lambda n: n.kill())
        for node in island[len(lost):]:
            node.start()
            within(60, node.status, "no start")
        replace(mesh, lost, island[1] if ONE else intact[0])
        for node in lost:
            node.start()
        within(90, lambda: all(n.status() for n in island), "the island did not start")
        wait(45, lambda: all(n.shows(ATTACKER)[1] for n in island))
        say("the island is", [n.status().get("state") for n in island])
        look("in the cut")
    wait(60, lambda: all(n.status().get("state") == "fresh" for n in nodes))
    time.sleep(25)
    if not ONE:
        say("acknowledged:", each([honest, liar], accuse))
        time.sleep(8)
    look("after the heal")
    return faults


run(main)
