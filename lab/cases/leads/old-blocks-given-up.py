#!/usr/bin/env python3
"""All seats get new keys, and 5 of 7 are wiped. The mesh is rightly stale, and two holders stand by the block. Then:
how=pause: one holder is paused for 15 s.  how=holder: it is stopped for 15 s.
how=restart: a new block is certified, and the wiped nodes are restarted one at a time.
how=late: one holder just starts 20 s after the rest.
control: none of that. Right: no fresh answer lacks the block, which has an hour left."""
import sys
sys.dont_write_bytecode = True
from rig import Mesh, each, json, need, option, repmesh, run, say, shutil, signal, time, wait, within
CONTROL = "control" in sys.argv
OLD, NEW, HOW, N, H = "203.0.113.0/24", "198.51.100.0/24", option("how", "pause"), option("nodes", 7), option("holders", 2)

def main():
    mesh = Mesh(N); nodes = mesh.up()
    holders, wiped = nodes[:H], nodes[H:]
    each(nodes[:3], lambda n: n.say("attack", [OLD]))
    within(30, lambda: all(n.decision(OLD).get("certified") for n in nodes), "no certified block")
    time.sleep(3)
    each(nodes, lambda n: n.kill(signal.SIGTERM))
    for n in wiped:
        for folder in "data", "last-seal", "newest-roster", "run":
            shutil.rmtree(n.folder / folder, ignore_errors=True)
    draft = shutil.copy(mesh.folder / "roster.json", mesh.folder / "next.json")
    def key(n):
        (n.folder / "node.key").unlink()
        n.id = json.loads(repmesh("key", "new", n.folder / "node.key", "--json"))["id"]
    each(nodes, key)
    for n in nodes: repmesh("roster", "rotate", draft, "--name", n.name, "--key", n.id)
    for k in "0.key", "1.key": repmesh("roster", "sign", draft, "--with", mesh.folder / "enrolment" / k)
    for n in nodes:
        config, roster = n.folder / "node.toml", shutil.copy(draft, n.folder / "next.json")
        config.write_text("".join(f'roster_file = "{roster}"\n' if l.startswith("roster_file") else l for l in config.read_text().splitlines(True)))
    def start(some):
        [n.start() for n in some]
        within(60, lambda: all(n.shows(OLD)[0] for n in some), "no start")
    look = lambda when: say(when, [n.shows(OLD) for n in nodes])
    wrong = lambda some=nodes: [n for n in some if n.shows(OLD)[1] and n.shows(OLD)[0] != "block"]
    if HOW == "late" and not CONTROL:
        start(nodes[1:]); wait(10, wrong); look("one is late"); start(nodes[:1])
    else:
        start(nodes); wait(8, wrong); look("new keys")
        if wrong(): return [f"with no further fault {wrong()} are fresh without the block"]
        need(all(n.shows(OLD)[0] in ("block", "local") for n in holders), "the holders lack it")
    if HOW == "restart":
        each(nodes[:3], lambda n: n.say("attack", [NEW]))
        within(30, lambda: all(n.decision(NEW).get("certified") for n in nodes), "no new block"); look("new block")
    if CONTROL: time.sleep(50); say(wiped[0].status())
    elif HOW == "pause":
        holders[0].signal(signal.SIGSTOP); time.sleep(15); holders[0].signal(signal.SIGCONT)
    elif HOW == "holder":
        holders[0].kill(signal.SIGTERM); time.sleep(15); start(holders[:1])
    elif HOW == "restart":
        for n in wiped:
            n.kill(signal.SIGTERM); n.start(); within(30, n.status, "no start"); time.sleep(2)
    wait(15, lambda: len(wrong()) == N); look("at the end")
    return [f"{wrong()} are fresh without the block, an hour early"] if wrong() else []
run(main)
