#!/usr/bin/env -S python3 -B
"""A bouncer takes only addresses. Two /17s fill the 65,536. A /16 and then a /24 wait. One /17 is lifted, so the /24 fits. Control: no /16."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, mesh, run, time, wait, within
KEY = "the-key-of-a-bouncer"
def main():
    with mesh(4, edge=['enforce.crowdsec.mode = "enforce"', f'enforce.crowdsec.address_keys = ["{KEY}"]']) as m:
        n = m.nodes[0]
        bans = lambda: {d["value"] for d in n.call("/v1/decisions/stream?startup=true", headers={"X-Api-Key": KEY})[1].get("new") or []}
        m.block("45.1.0.0/17", "45.2.0.0/17")
        within(30, lambda: len(bans()) == 65536, "not expanded")
        if not CONTROL: m.block("45.3.0.0/16"); time.sleep(1)
        m.block("45.4.4.0/24"); time.sleep(2)
        m.lift("45.1.0.0/17")
        within(30, lambda: "45.1.0.7" not in bans(), "no lift")
        if not wait(45, lambda: "45.4.4.7" in bans(), 3):
            return [f"45 s on, 45.4.4.0/24 is {n.decision('45.4.4.0/24')} and not banned, with {len(bans())} of 65536 in use: {n.status()['enforcers']}"]
        return []
run(main)
