#!/usr/bin/env python3
"""Two of 5 are down and miss a confirmed allow. One of the three that saved it loses its machine, and is rebuilt with a new key as the runbook says,
while the other two are out of reach. Its empty policy counts as intact, so three nodes are fresh without the allow (promises 68, 112, 114).
control: it loses only its data folder, and keeps its key and last-seal."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, say, shutil, signal, time, wait


def main(m):
    first, second, lost, *missed = nodes = m.found(5, policy_keys=True)
    [partner] = m.block([first, second])
    need(wait(15, lambda: all(partner in n.blocks() for n in nodes)), "no block")
    time.sleep(5)
    each(Node.stop, missed)
    say(first.cli("policy", "allow", partner, "--with", "alice.key", "--with", "bob.key").splitlines()[-1])
    lost.stop(signal.SIGKILL)
    shutil.rmtree(lost.data)
    m.cut([first, second])
    m.start(missed, 0)
    need(wait(60, lambda: all(n.status().get("state") == "stale" for n in missed)), "the two did not start")
    if not CONTROL:
        shutil.rmtree(lost.home)
        lost.etc.mkdir(parents=True)
        ids = m.rotate([lost], missed[0])
        need(ids, "the new key was refused")
        m.give_key(lost, ids[lost])
    lost.start()
    answers = lambda: {n.name: (it.get("state"), it.get("stale")) for n in (lost, *missed) for it in [n.get(f"/v1/prefixes/{partner}")]}
    wrong = lambda: {name: it for name, it in answers().items() if it[0] != "allowed" and it[1] is False}
    wait(40, wrong)
    time.sleep(12)
    got = wrong()
    say("(state, stale):", answers())
    m.show([lost, *missed])
    if got:
        return [f"the allow was confirmed: expected allowed, or an answer marked stale; got (state, stale) {got}"]


run(main)
