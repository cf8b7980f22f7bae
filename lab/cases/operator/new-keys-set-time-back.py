#!/usr/bin/env python3
"""The machines' clocks are set back 15 minutes while the mesh runs, which only causes a warning. All seats then get new keys, and keep both folders. The mesh's time goes back, and a cleared prefix cannot be blocked again (promises 5, 45, 88). control: the same roster change and restart with no new keys."""
import sys; sys.dont_write_bytecode = True
import struct
from ops import CONTROL, Node, each, need, os, run, say, subprocess, time, wait


def main(m):
    nodes = m.found(int(os.environ.get("SEATS", 4)), policy_keys=True, start=False)
    a = nodes[0]
    library, clock = m.folder / "clock.so", m.folder / "clock"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, "lab/cases/decisions/clock.c", "-ldl"], check=True)
    clock.write_bytes(struct.pack("l", 0))
    os.environ.update(LD_PRELOAD=str(library), CLOCK_FILE=str(clock))
    m.start(nodes)
    kept, again = sorted(m.block(nodes, 2)); time.sleep(3)
    need(all(each(lambda n: m.post(n, [again], "clear"), nodes)), "no 200")
    look = lambda p: [(it.get("state", "").replace("watch", "none"), it.get("stale")) for n in nodes for it in [n.get(f"/v1/prefixes/{p}")]]
    need(wait(20, lambda: set(look(again)) == {("none", False)}), f"no lift: {look(again)}")
    keys = "--with", "alice.key", "--with", "bob.key"
    a.cli("policy", "deny", "99.0.0.0/24", *keys)
    with open(clock, "r+b") as file:
        file.write(struct.pack("l", -900))
    time.sleep(3)
    who = [] if CONTROL else nodes[:int(os.environ.get("ROTATED", len(nodes)))]
    if CONTROL:
        m.change(("set", "block_hold_seconds=3600")); m.publish(a)
    ids = who and m.rotate(who, nodes[-1])
    before = a.status()["mesh_time"]
    each(Node.stop, nodes)
    for n in who:
        m.give_key(n, ids[n])
    m.start(nodes)
    after = a.status()["mesh_time"]
    say("the mesh's time:", before, "->", after)
    [new] = m.fresh_prefixes(1)
    say("old block:", look(kept), "deny:", look("99.0.0.0/24"))
    need(all(each(lambda n: m.post(n, [again, new], confidence=0.9) and m.post(n, [kept], "clear"), nodes)), "no 200")
    time.sleep(15)
    faults = [f"the mesh's time went back from {before} to {after}"] * (after < before)
    for name, prefix, state in ("accused again by all", again, "block"), ("a new prefix", new, "block"), ("cleared by all", kept, "none"), ("denied", "99.0.0.0/24", "denied"):
        say(name, got := look(prefix))
        faults += [f"{name}: expected {state}; got (state, stale) {got}"] * any(it != state and stale is False for it, stale in got)
    say(a.brief())
    return faults


run(main)
