#!/usr/bin/env python3
"""Lifts of many ages wait for two absent seats of 6. A roster shortens the life, the four others restart in turn, and the two return. The older lifts are forgotten. control: the roster keeps the life."""
import sys; sys.dont_write_bytecode = True
import signal
from ops import CONTROL, Node, each, need, os, run, say, time
MODE = os.environ.get("MODE", "life")


def main(m):
    nodes = m.found(6, settings=[] if MODE == "life" else ["verdict_life_seconds=60"])
    up, away = nodes[:4], nodes[4:]
    prefixes = sorted(m.block(nodes[2:4], 18)); time.sleep(3)
    each(Node.stop, away)
    look = lambda n: "".join({"block": "B", "none": ".", "watch": "."}.get(it.get("state"), "?").lower() if it.get("stale") else {"block": "B", "none": "-", "watch": "-"}.get(it.get("state"), "?") for p in prefixes for it in [n.get(f"/v1/prefixes/{p}")])
    for p in prefixes:
        need(all(each(lambda n: m.post(n, [p], "clear"), up[:2])), "no 200")
        time.sleep(5)
    say("waiting (b: stale block, B: fresh block, -: lifted; oldest first)", each(look, up))
    if MODE == "life":
        m.change(("set", f"verdict_life_seconds={600 if CONTROL else 60}")); m.publish(up[0])
        for n in up:
            n.stop(); m.start([n])
    elif not CONTROL:
        each(lambda n: n.stop(signal.SIGKILL if MODE == "kill" else signal.SIGTERM), up)
        time.sleep(int(os.environ.get("OUT", 35)))
        m.start(up)
    time.sleep(12)
    say("restarted", each(look, up))
    for n in away:
        n.install(m.roster)
    m.start(away)
    for _ in range(2):
        time.sleep(12)
        say("all are back", got := each(look, nodes))
    return [f"expected all lifted; got {got}"] * any("B" in it for it in got)


run(main)
