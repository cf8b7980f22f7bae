#!/usr/bin/env python3
"""Many blocks are renewed, and fresh nodes show their certified ends. A roster then shortens the hold. The ends of those whose renewals
still waited for a certificate go back, though "a block keeps its `until`" (promises 34, 85). No fault, no liar.
control: the roster changes nothing but its version."""
import sys; sys.dont_write_bytecode = True
from datetime import datetime
from ops import CONTROL, each, need, run, say, time, wait


def main(m):
    a, b, c = m.found(3)
    m.change(("set", f"block_hold_seconds={3600 if CONTROL else 600}"))
    prefixes = sorted(m.block([a, b], 4000))
    ends = lambda: {it["prefix"]: datetime.fromisoformat(it["until"].replace("Z", "+00:00")).timestamp() for it in c.get("/v1/blocks")["blocks"]}
    time.sleep(45)
    first = ends()
    need(all(each(lambda n: m.post(n, prefixes), [a, b])), "no 200")
    need(wait(10, lambda: any(end > first[it] + 30 for it, end in ends().items())), "no renewal is shown")
    shown = ends()
    need(c.status()["state"] == "fresh", "not fresh")
    say(m.publish(a).splitlines()[0])
    time.sleep(45)
    last = ends()
    back = [end - last.get(it, 0) for it, end in shown.items() if end - last.get(it, 0) > 5]
    say(len(back), "went back;", c.status()["state"])
    if back:
        return [f"expected every block to keep its end; {len(back)} of {len(shown)} went back, by up to {max(back):.0f} s"]


run(main)
