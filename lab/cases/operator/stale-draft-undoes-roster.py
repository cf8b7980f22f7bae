#!/usr/bin/env python3
"""Ann fetches version 2, and adds two seats, which makes version 4. While that goes round the signers, Bob takes a stolen policy
key out, and publishes version 3. Ann's roster is then signed and published. No version is signed twice.
Bob's change must stay, or sign or publish must refuse (promises 69, 103, 122). control: Ann fetches after Bob has published."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, need, run, say, time, wait


def main(m):
    nodes = m.found(4, policy_keys=True)
    attacker, = m.block(nodes[:2])
    ann, bob, new = m.folder / "ann.json", m.folder / "bob.json", m.machines(2)

    def draft():
        nodes[0].cli("roster", "fetch", ann)
        for node in new:
            m.cli("roster", "add", ann, *m.adding(node)[1:])

    def thief():
        return nodes[0].cli("policy", "allow", attacker, "--with", "night.key", check=False)
    if not CONTROL:
        draft()
    nodes[1].cli("roster", "fetch", bob)
    m.change(("policy", "--remove", "night"), file=bob)
    say("Bob:", m.publish(nodes[1], file=bob).splitlines()[0])
    need(wait(10, lambda: all(n.status()["roster_version"] == 3 for n in nodes)) and thief()[0] != 0, "the key was not removed")
    if CONTROL:
        draft()
    say("Ann signs:", m.cli("roster", "sign", ann, "--with", "enrol.key", check=False)[1])
    say("Ann publishes:", m.publish(nodes[0], file=ann, check=False))
    time.sleep(3)
    code, _ = thief()
    time.sleep(3)
    states = [n.get("/v1/prefixes/" + attacker).get("state") for n in nodes]
    if code == 0 or set(states) != {"block"}:
        return [f"expected the removed key to stay removed; `policy allow` with it exits {code}, and the attacker is {states}"]


run(main)
