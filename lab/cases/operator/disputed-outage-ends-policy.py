#!/usr/bin/env python3
"""As one-fast-clock-among-reset: all 5 restart, 4 clocks are set back, 1 is 15 minutes fast, and then all are put right. The blocks are kept, but a policy's allow and deny of 10 minutes and a local block are over at once, in answers marked fresh (promise 45). control: the fifth clock is right."""
import sys; sys.dont_write_bytecode = True
import struct
from ops import CONTROL, Node, each, need, os, run, say, subprocess, time, wait


def main(m):
    a, *_ = nodes = m.found(5, policy_keys=True)
    [partner] = m.block(nodes[:2])
    denied, local = m.fresh_prefixes(2)
    need(m.post(a, [local]), "no 200")
    for kind, prefix in ("allow", partner), ("deny", denied):
        a.cli("policy", kind, prefix, "--for", "10m", "--with", "alice.key", "--with", "bob.key")
    look = lambda: [(it.get("state"), it.get("stale")) for p in (partner, denied, local) for it in [a.get(f"/v1/prefixes/{p}")]]
    before = look()
    each(Node.stop, nodes)
    library = m.folder / "clock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, "lab/cases/decisions/clock.c", "-ldl"], check=True)
    for node, shift in zip(nodes, [-3600] * 4 + [0 if CONTROL else 900]):
        (node.home / "clock").write_bytes(struct.pack("l", shift))
        os.environ.update(LD_PRELOAD=str(library), CLOCK_FILE=str(node.home / "clock"))
        node.start()
    need(wait(90, lambda: all(n.ready() for n in nodes)), "not ready")
    for n in nodes:
        with open(n.home / "clock", "r+b") as clock:
            clock.write(struct.pack("l", 0))
    time.sleep(12)
    after = look()
    say(before, "->", after)
    return [f"expected {was} or a stale answer; got {got}, fresh" for (was, _), (got, stale) in zip(before, after) if got != was and stale is False]


run(main)
