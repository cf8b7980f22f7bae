#!/usr/bin/env python3
"""With half the seats down, a stolen key is taken away with --drop-policy, which "works at a stale node too". The thief's deny stays in force,
and `policy remove`, which would have ended it before that roster, now says that there is no such entry (promises 66, 122). control: no roster."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, say, time, wait

VICTIM = "198.51.100.0/24"


def main(m):
    a, b, *down = m.found(4, policy_keys=True)
    m.change(("policy", "--key", "carol=" + m.cli("key", "new", "carol.key").split()[0]))
    m.publish(a)
    a.cli("policy", "deny", VICTIM, "--with", "bob.key", "--with", "alice.key")
    each(Node.stop, down)
    need(wait(40, lambda: a.status().get("state") == "stale"), "not stale")
    if not CONTROL:
        m.change(("policy", "--remove", "bob"))
        say("roster publish: exit %d: %s" % m.publish(a, "--drop-policy", check=False))
    time.sleep(3)
    say(a.cli("policy", "list"))
    say("policy remove: exit %d: %s" % a.cli("policy", "remove", VICTIM, "--with", "alice.key", "--with", "carol.key", check=False))
    time.sleep(3)
    got = [n.get(f"/v1/prefixes/{VICTIM}").get("state") for n in (a, b)]
    if "denied" in got:
        return [f"the deny was voided, and then removed by two keys: expected none at the running nodes; got {got}"]


run(main)
