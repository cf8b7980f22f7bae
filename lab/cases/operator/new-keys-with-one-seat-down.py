#!/usr/bin/env python3
"""One of 7 seats is down. ROTATED (3) of the others get new keys, and keep both folders, in a mesh with policy keys. The six must be fresh again
("Any number of seats may get new keys at once"; promise 38). --control: the mesh has no policy keys."""
import sys; sys.dont_write_bytecode = True
from ops import each, need, os, run, say, wait
CONTROL = any("control" in it for it in sys.argv[1:])


def main(m):
    *up, away = nodes = m.found(7, policy_keys=not CONTROL)
    blocked = m.block(nodes, 3)
    if not CONTROL:
        up[0].cli("policy", "deny", "99.0.0.0/24", "--with", "alice.key", "--with", "bob.key")
    need(wait(60, lambda: m.repaired(nodes)), "not repaired")
    away.stop()
    for node, key in m.rotate(up[:int(os.environ.get("ROTATED", 3))], up[-1]).items():
        m.give_key(node, key); m.start([node], 0)
    fresh = lambda: all(n.status().get("state") == "fresh" for n in up)
    if wait(75, fresh):
        return []
    say("recover:", each(lambda n: n.cli("recover", "--disk-is-current", check=False)[0], up), "; fresh after it:", wait(15, fresh))
    m.show([up[0], up[-1]])
    away.install(m.roster); away.start()
    say("ready once the seventh is back with the new roster:", wait(60, lambda: all(n.ready() for n in nodes)))
    say("blocks kept:", all(blocked <= n.blocks() for n in nodes), "; faults of the logs:", m.audit(up[:2]))
    return ["expected 6 of 7 to be fresh; they were not in 75 s"]


run(main)
