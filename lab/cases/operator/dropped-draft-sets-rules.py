#!/usr/bin/env python3
"""A signed draft that lost to another roster is a node's roster_file. control: the file is the roster in force."""
from ops import CONTROL, Node, each, run, say, shutil, time, wait
def main(m):
    ns = m.found(5); n = ns[4]; draft = m.folder / "draft.json"; shutil.copy(m.roster, draft)
    m.change(("set", "block_hold_seconds=7200")); say(m.publish(ns[0]))
    m.change(("set", "threshold=0.7"), ("set", "block_hold_seconds=600"), file=draft)
    say("publish of the draft:", m.publish(ns[0], file=draft, check=False))
    each(Node.stop, ns); [x.install(m.roster) for x in ns]
    if not CONTROL: n.install(draft)
    n.start(); m.start(ns[:4]); wait(20, lambda: n.status().get("state") == "fresh")
    m.show([n]); n.stop(); n.start(); wait(30, lambda: n.status().get("state") == "fresh"); say("restarted again")
    m.block(ns[:3]).pop(); time.sleep(11); m.show([ns[0], n]); say(n.tail(5))
    a, b = (x.get("/v1/blocks") for x in (ns[0], n)); say(a); say(b)
    ends = lambda it: [{k: v for k, v in e.items() if k == "prefix" or "until" in k or "expir" in k} for e in it["blocks"]]
    return [f"blocks differ: {ends(a)} {ends(b)}"] * (ends(a) != ends(b)) + ["not ready after two restarts"] * (not n.ready())
run(main)
