#!/usr/bin/env python3
"""A seat that pauses for 2 s as its site is retired leaves a log whose end can never be read. Default settings, no liar, no cut.

Three of 7 running seats are retired by the runbook. Their sensors have stopped, and all nodes hold all their entries.
One of them is paused for 2 s from just before the publication, and then runs on.
stayer: one seat that stays is paused instead.
control: no pause.
Right: every retired log reads to its end within a minute.
"""
import sys, threading
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, each, json, need, option, prefixes, repmesh, run, say, shutil, signal, time, wait, within


def main():
    mesh = Mesh(7)
    nodes = mesh.up()
    stay, leave = nodes[:4], nodes[4:]
    each(nodes, lambda n: n.say("attack", prefixes(0, 5), 0.1))
    time.sleep(15)
    draft = shutil.copy(mesh.folder / "roster.json", mesh.folder / "next.json")
    repmesh("roster", "retire", draft, *(f"--name={n.name}" for n in leave))
    for key in "0.key", "1.key":
        repmesh("roster", "sign", draft, "--with", mesh.folder / "enrolment" / key)
    paused = stay[-1] if "stayer" in sys.argv[1:] else leave[0]
    if not CONTROL:
        paused.signal(signal.SIGSTOP)
    threading.Timer(option("pause", 2.0), paused.signal, [signal.SIGCONT]).start()
    code, reply = stay[0].call("/v1/roster", json.loads(draft.read_text()))
    need(code == 200, f"the roster is refused: {reply}")
    version = json.loads(draft.read_text())["version"]
    within(60, lambda: all(n.status().get("roster_version") == version and n.ready() for n in stay), "the roster did not spread")

    def reads():
        return {a.name: each(stay, lambda n: n.call(f"/v1/logs/{a.id}")[0]) for a in leave}
    took = wait(60, lambda: all(codes == [200] * 4 for codes in reads().values()), 1)
    say("reads:", reads(), "repaired:", [n.status().get("repaired") for n in stay], "the retired have version", [n.status().get("roster_version") for n in leave])
    say(stay[0].status().get("warnings"))
    return [] if took is not None else [f"expected 5 entries; got {stay[0].call('/v1/logs/' + leave[0].id)}"]


run(main)
