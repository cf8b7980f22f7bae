#!/usr/bin/env python3
"""One of 7 seats is down. The other six get new keys, and keep both folders. They turn fresh, but most take no verdicts (promises 38, 102). LOAD=0: nothing is posted meanwhile. --control: the seventh stays up."""
import sys; sys.dont_write_bytecode = True


from ops import Node, each, need, os, run, say, time, wait
CONTROL = any("control" in it for it in sys.argv[1:])


def main(m):
    *up, away = nodes = m.found(7, policy_keys=True)
    m.block(nodes, 3)
    if os.environ.get("LOAD") != "0":
        m.load(up)
    need(wait(60, lambda: m.repaired(nodes)), "not repaired")
    if not CONTROL:
        away.stop()
    ids = m.rotate(up, up[-1]); need(ids, "refused")
    time.sleep(3)
    each(Node.stop, up)
    for n in up:
        m.give_key(n, ids[n])
    m.start(up, 0)
    need(wait(75, lambda: all(n.status().get("state") == "fresh" for n in up)), "not fresh"); say("fresh")
    writes = lambda: all(n.status().get("writable") for n in up)
    if wait(70, writes):
        return []
    codes = each(lambda n: n.post(["99.0.0.0/24"], confidence=0.1)[0], up); m.show()
    away.install(m.roster); away.start()
    say("all write once the seventh is back:", wait(30, writes))
    return [f"expected 200s, 70 s after all six were fresh; got {codes}"]


run(main)
