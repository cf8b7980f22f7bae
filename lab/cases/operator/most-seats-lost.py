#!/usr/bin/env python3
"""A site with 4 of 7 seats is lost for good. A roster that only retires it must wait, and say why. Forced by the runbook, it must
take effect: the 3 that are left keep their blocks and their entries, and write again (promises 49, 50). control: 2 of 7 are lost."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, say, time, wait


def main(m):
    site = m.machines(2 if CONTROL else 4, "old-town")
    rest = m.machines(7 - len(site))
    m.found(site + rest)
    blocked = m.block(rest)
    time.sleep(5)
    each(Node.reboot, site)
    m.change(("retire", "--site", "old-town"))
    say(m.publish(rest[0]))
    faults = []
    if not CONTROL:
        time.sleep(15)
        if not all("roster force" in n.status().get("roster_waits", "") for n in rest):
            faults.append("expected the roster to wait, and to name the way out")
        rest[0].cli("roster", "fetch", m.roster)
        need("lost for good" in m.change(("force",)), "the signer was not warned")
        say(m.publish(rest[0]))
    if not wait(60, lambda: all(n.ready() and not n.status().get("roster_waits") for n in rest)):
        m.show()
        return faults + ["expected the seats that are left to be ready under the new roster"]
    faults += [f"{n} has lost the block" for n in rest if not blocked <= n.blocks()]
    m.block(rest)
    return faults + m.audit(rest)


run(main)
