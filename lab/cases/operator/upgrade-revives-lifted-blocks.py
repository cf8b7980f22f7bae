#!/usr/bin/env python3
"""Seven nodes of f155936a, with no fault. An older block is renewed by a faulty rule, and `policy lift --since` ends it
while that renewal waits for its certificate. Every node frees it. Thirteen minutes later the mesh is upgraded, and no verdict has been posted since.
Right: it stays lifted (promise 175: "blocks, lifts ... carry over"; docs/interventions.md: "A lift cannot be taken back").
`pause`: lift, then pause, then a new quorum, which the old release shows as `paused`. Right: it is still `paused` after the upgrade (promise 187).
control: the same stop, but the old release starts again."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, NEW, Node, each, need, release, run, say, time, wait

OLD, KEYS = "f155936a", ("--with", "alice.key", "--with", "bob.key")


def main(m):
    m.program = release(OLD)
    m.with_a_clock()
    nodes = m.found(7, policy_keys=True)
    prefixes = m.prefixes(1 if "pause" in sys.argv else 3000)
    prefix = prefixes[-1]

    def accuse():
        need(all(each(lambda n: n.logged(prefixes, confidence=0.79), nodes[:2])), "an accusation was not acknowledged")

    def states():
        return {str(it.get("state")) + "?" * bool(it.get("stale")) for it in (n.get(f"/v1/prefixes/{prefix}") for n in nodes)}

    def all_say(*wanted):
        need(wait(30, lambda: states() <= set(wanted)), lambda: f"{states()}, not {wanted}")
    accuse()
    all_say("block")
    if "pause" in sys.argv:
        say(nodes[2].cli("policy", "lift", prefix, *KEYS))
        all_say("none", "watch", "limit")
        say(nodes[2].cli("policy", "pause", "--for=2h", *KEYS))
        accuse()
        right = {"paused"}
        time.sleep(40)
    else:
        time.sleep(3)
        since = nodes[2].status()["mesh_time"]
        time.sleep(1)
        accuse()
        say(nodes[2].cli("policy", "lift", f"--since={since}", *KEYS))
        right = {"none", "watch", "limit"}
        all_say(*right)
        m.skip_minutes(13, nodes)
    all_say(*right)
    need(not any(n.blocks() for n in nodes), "the old release lists a block")
    say("before the stop, no node lists a block:", states())
    each(Node.stop, nodes)
    m.program = m.program if CONTROL else NEW
    m.start(nodes)
    time.sleep(15)
    after = states()
    say("15 s after all are ready:", after, "| blocks listed:", [len(n.blocks()) for n in nodes])
    say(nodes[2].cli("policy", "list", check=False)[1])
    need(all(n.fresh() for n in nodes), "not all are fresh")
    listed = len(nodes[2].blocks())
    return [] if after <= right and not listed else [f"{listed} of {len(prefixes)} prefixes are blocks again after the upgrade. {prefix} is {after}, and was one of {right}"]


run(main, OLD)
