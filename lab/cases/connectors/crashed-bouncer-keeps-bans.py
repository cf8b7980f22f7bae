#!/usr/bin/env -S python3 -B
"""The firewall bouncer runs in nftables mode, as the guide says. 200 /24s were blocked and lifted within the lease. The bouncer is killed, a blocked partner is allowed,
and the bouncer starts again. Its set has outlived it, and the node leaves the lift out of the first answer. Control: the bouncer is not killed."""
from kit import CONTROL, Outside, firewall_bouncer, mesh, now, run, say, time, wait, within
KEY, PARTNER, HOST = "the-key-of-a-bouncer", "198.51.100.0/24", "198.51.100.7"


def main():
    out = Outside()
    with mesh(4, edge=['enforce.crowdsec.mode = "enforce"', f'enforce.crowdsec.address_keys = ["{KEY}"]']) as m:
        node, bouncer, old = m.nodes[0], firewall_bouncer(m, KEY, "nftables"), [f"45.0.{i}.0/24" for i in range(200)]
        time.sleep(3), bouncer.stop()  # It is spared the churn, only to save time.
        m.block(*old)
        m.lift(*old)
        m.block(PARTNER)
        time.sleep(2), bouncer.start()
        within(90, lambda: not out.passes(HOST) and out.passes("45.0.7.7"), "the bouncer did not follow")
        time.sleep(5)
        CONTROL or (bouncer.process.kill(), bouncer.process.wait())
        say(node.cli("allow", "add", PARTNER).strip())
        CONTROL or bouncer.start()
        begun = now()
        if wait(15, lambda: out.passes(HOST)):
            return []
        status = node.status()["enforcers"]
        freed = wait(25, lambda: out.passes(HOST))
        return [f"the allowed partner was dropped for {now() - begun:.0f} s after the bouncer's start (free now: {freed}; it runs: {bouncer.process.poll() is None}); the status said {status}"]


run(main, daemons=True)
