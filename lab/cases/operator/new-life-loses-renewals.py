#!/usr/bin/env python3
"""Blocks are renewed, and fresh nodes show their certified ends. A roster shortens the life, and each node is restarted in turn, as docs/policy.md says. The ends go back (promises 34, 85; "A block keeps its until"). control: the roster keeps the life."""
import sys; sys.dont_write_bytecode = True
from datetime import datetime
from ops import CONTROL, need, os, run, say, time, wait


def main(m):
    a, b, c = nodes = m.found(3)
    m.change(("set", f"verdict_life_seconds={600 if CONTROL else 60}"))
    prefixes = sorted(m.block([a, b], int(os.environ.get("COUNT", 4000))))
    ends = lambda: {it["prefix"]: datetime.fromisoformat(it["until"].replace("Z", "+00:00")).timestamp() for it in c.get("/v1/blocks")["blocks"]}
    time.sleep(20)
    first = ends()
    need(m.post(a, prefixes, confidence=0.5), "no 200")  # half a quorum
    time.sleep(65)
    need(m.post(b, prefixes, confidence=0.5), "no 200")
    need(wait(10, lambda: any(end > first[it] + 15 for it, end in ends().items())), "no renewal is shown")
    shown = ends()
    need(c.status()["state"] == "fresh", "not fresh")
    say(m.publish(a).splitlines()[0])
    for n in nodes:
        n.stop(); m.start([n])
    for _ in range(3):
        time.sleep(15)
        last = ends()
        back = [end - last.get(it, 0) for it, end in shown.items() if end - last.get(it, 0) > 5]
        say(len(back), "went back;", c.brief())
    if back:
        return [f"expected every block to keep its end; {len(back)} of {len(shown)} went back, by up to {max(back):.0f} s"]


run(main)
