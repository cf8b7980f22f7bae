#!/usr/bin/env python3
"""A restart forgets the farewells of retired seats, and their logs' ends can then never be read. Default settings, no liar, no cut.

Three of 7 running seats are retired, just as one that stays crashes. All three get the roster, and are switched off.
The other three are restarted with SIGTERM as the crashed one returns.
control: they are not restarted.
Right: every retired log reads to its end within a minute.
"""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, each, json, need, prefixes, repmesh, run, say, shutil, signal, time, wait, within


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
    stay[3].kill()
    code, reply = stay[0].call("/v1/roster", json.loads(draft.read_text()))
    need(code == 200, f"the roster is refused: {reply}")
    time.sleep(5)
    say([n.status().get("roster_version") for n in nodes])
    each(leave, lambda n: n.kill(signal.SIGTERM))
    if not CONTROL:
        each(stay[:3], lambda n: n.kill(signal.SIGTERM))
    for n in stay:
        if not n.process:
            n.start()
    version = json.loads(draft.read_text())["version"]
    within(60, lambda: all(n.status().get("roster_version") == version and n.ready() for n in stay), "the roster did not spread")

    def reads():
        return {a.name: each(stay, lambda n: n.call(f"/v1/logs/{a.id}")[0]) for a in leave}
    took = wait(60, lambda: all(codes == [200] * 4 for codes in reads().values()), 1)
    say("reads:", reads(), "repaired:", [n.status().get("repaired") for n in stay], "the retired have version", [n.status().get("roster_version") for n in leave])
    say(stay[0].status().get("warnings"))
    return [] if took is not None else [f"expected 5 entries; got {stay[0].call('/v1/logs/' + leave[0].id)}"]


run(main)
