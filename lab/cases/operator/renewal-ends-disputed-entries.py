#!/usr/bin/env python3
"""After a disputed outage (as disputed-outage-ends-policy) an allow and a deny are rightly in force. The documented roster policy --forget, policy renew, roster publish then ends both, and nothing refuses. control: no clock is fast."""
import sys; sys.dont_write_bytecode = True
sys.path.insert(0, "lab/cases/operator"); sys.argv = [a.replace("--control", "control") for a in sys.argv]
from ops import CONTROL, Node, each, need, os, run, say, subprocess, time, wait
import struct


def main(m):
    a, *_ = nodes = m.found(5, policy_keys=True)
    [partner], [denied] = m.block(nodes[:2]), m.fresh_prefixes(1)
    keys = "--with", "alice.key", "--with", "bob.key"
    each(lambda it: a.cli("policy", *it, "--for", "10m", *keys), [("allow", partner), ("deny", denied)])
    each(Node.stop, nodes)
    library = m.folder / "clock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, "lab/cases/decisions/clock.c", "-ldl"], check=True)
    for node, shift in zip(nodes, [-3600] * 4 + [0 if CONTROL else 900]):
        (node.home / "clock").write_bytes(struct.pack("l", shift))
        os.environ.update(LD_PRELOAD=str(library), CLOCK_FILE=str(node.home / "clock"))
        node.start()
    del os.environ["LD_PRELOAD"]
    need(wait(90, lambda: all(n.ready() for n in nodes)), "not ready")
    for n in nodes:
        with open(n.home / "clock", "r+b") as clock:
            clock.write(struct.pack("l", 0))
    time.sleep(12)
    look = lambda: {tuple((it.get("state"), it.get("stale")) for p in (partner, denied) for it in [n.get(f"/v1/prefixes/{p}")]) for n in nodes}
    states = lambda seen: {tuple(state for state, _ in it) for it in seen}
    need(states(before := look()) == {("allowed", "denied")}, before)
    m.change(("policy", "--forget"))
    say(a.cli("policy", "renew", *keys, check=False))
    say(m.publish(a, check=False))
    time.sleep(4)
    say(before, "->", after := look())
    return [f"expected allowed and denied; got (state, stale) {after}"] * (states(after) != states(before))


run(main)
