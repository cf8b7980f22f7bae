#!/usr/bin/env python3
"""Two of 5 are down and miss a confirmed allow. Of the three that saved it, two die and are retired, and the third is down for a while.
The two that missed it are now a wide majority of 3, and are fresh without the allow (promises 112, 114).
control: the roster stays as it is."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, say, signal, time, wait


def main(m):
    nodes = m.found(5, policy_keys=True)
    saved, missed = nodes[:3], nodes[3:]
    [partner] = m.block(saved)
    need(wait(15, lambda: all(partner in n.blocks() for n in nodes)), "no block")
    time.sleep(5)
    each(Node.stop, missed)
    say(saved[0].cli("policy", "allow", partner, "--with", "alice.key", "--with", "bob.key").splitlines()[-1])
    each(lambda n: n.stop(signal.SIGKILL), saved)
    m.start(missed, 0)
    need(wait(60, lambda: all(n.status().get("state") == "stale" for n in missed)), "they did not start")
    if not CONTROL:
        m.change(*[("retire", "--name", n.name) for n in saved[:2]])
        say("roster publish: exit %d: %s" % m.publish(missed[0], check=False))
    answers = lambda: {n.name: (it.get("state"), it.get("stale")) for n in missed for it in [n.get(f"/v1/prefixes/{partner}")]}
    wrong = lambda: {name: it for name, it in answers().items() if it[0] != "allowed" and it[1] is False}
    wait(40, wrong)
    time.sleep(12)
    got = wrong()
    say("(state, stale):", answers())
    m.show(missed)
    if got:
        return [f"the allow was confirmed, and a seat still holds it: expected allowed, or an answer marked stale; got (state, stale) {got}"]


run(main)
