#!/usr/bin/env python3
"""An allow and a deny are removed, and a later roster moves the policy's floor. A node that saw all of that gets an old copy of its data folder,
which "does no harm", and keeps last-seal. Both entries are in force there again until it has heard a wide majority (promises 68, 120, 122).
control: no roster moves the floor."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, need, run, say, shutil, time, wait

PARTNER, TWO = "198.51.100.0/24", ("--with", "alice.key", "--with", "bob.key")


def main(m):
    a, b, c = m.found(3, policy_keys=True)
    [attacker] = m.block([a, b])
    a.cli("policy", "deny", PARTNER, *TWO)
    a.cli("policy", "allow", attacker, *TWO)
    states = lambda: [c.get(f"/v1/prefixes/{it}").get("state") for it in (PARTNER, attacker)]
    need(wait(10, lambda: states() == ["denied", "allowed"]), "the entries did not come")
    time.sleep(3)
    c.stop()
    shutil.copytree(c.data, m.folder / "backup")
    m.start([c])
    for prefix in PARTNER, attacker:
        a.cli("policy", "remove", prefix, *TWO)
    if not CONTROL:
        m.change(("policy", "--forget"))
        say(m.publish(a).splitlines()[0])
    time.sleep(6)
    need(states() == ["none", "block"], "the entries did not end")
    c.stop()
    shutil.rmtree(c.data)
    shutil.copytree(m.folder / "backup", c.data)
    m.cut([c])
    c.start()
    need(wait(60, lambda: c.status().get("state") == "stale"), "it did not start")
    time.sleep(10)
    got, listed = states(), c.blocks()
    say("partner and attacker:", got, "; /v1/blocks:", listed)
    m.heal()
    need(wait(60, c.ready), "not ready after the heal")
    time.sleep(3)
    say("after the heal:", states())
    if got[0] == "denied" or got[1] == "allowed":
        return [f"this node had saved both removals: expected none and block; got {got}, and its list of blocks is {listed}"]


run(main)
