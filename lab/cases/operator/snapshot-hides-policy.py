#!/usr/bin/env python3
"""Two of 5 are down and miss a confirmed allow. One of the three that saved it is put back from a snapshot, and gets a new key but keeps the data folder,
while the other two are out of reach. Its old policy counts as intact, so three nodes are fresh without the allow (promises 68, 112, 114).
control: the snapshot's data folder is deleted."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, say, shutil, time, wait


def main(m):
    first, second, lost, *missed = nodes = m.found(5, policy_keys=True)
    [partner] = m.block([first, second])
    need(wait(15, lambda: all(partner in n.blocks() for n in nodes)), "no block")
    time.sleep(5)
    lost.stop()
    shutil.copytree(lost.home, m.folder / "snapshot", ignore=shutil.ignore_patterns("run"))
    m.start([lost])
    each(Node.stop, missed)
    say(first.cli("policy", "allow", partner, "--with", "alice.key", "--with", "bob.key").splitlines()[-1])
    lost.reboot()
    shutil.rmtree(lost.home)
    shutil.copytree(m.folder / "snapshot", lost.home)
    if CONTROL:
        shutil.rmtree(lost.data)
    m.cut([first, second])
    m.start(missed, 0)
    need(wait(60, lambda: all(n.status().get("state") == "stale" for n in missed)), "the two did not start")
    ids = m.rotate([lost], missed[0])
    need(ids, "the new key was refused")
    m.give_key(lost, ids[lost])
    lost.start()
    answers = lambda: {n.name: (it.get("state"), it.get("stale")) for n in (lost, *missed) for it in [n.get(f"/v1/prefixes/{partner}")]}
    wrong = lambda: {name: it for name, it in answers().items() if it[0] != "allowed" and it[1] is False}
    wait(40, wrong)
    time.sleep(12)
    need(lost.status(), "the restored node did not start")
    got = wrong()
    say("(state, stale):", answers())
    m.show([lost, *missed])
    if got:
        return [f"the allow was confirmed: expected allowed, or an answer marked stale; got (state, stale) {got}"]


run(main)
