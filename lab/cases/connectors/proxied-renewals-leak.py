#!/usr/bin/env python3
"""A firewall bouncer in nftables mode polls through a proxy that adds X-Forwarded-For. Each renewal, which is a deletion and an addition,
is then repeated in every answer for 125 s, and blocked addresses pass for much of that time. The lease is the default.

Control: the same proxy adds no header."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, Outside, firewall_bouncer, mesh, need, now, run, say, time, within
from relay import behind_proxy

KEY = "the-key-of-a-bouncer"
PREFIXES = [f"60.0.{i}.0/24" for i in range(8)]


def main():
    out = Outside()
    with mesh(4, edge=['enforce.crowdsec.mode = "enforce"', f'enforce.crowdsec.address_keys = ["{KEY}"]']) as m:
        m.block(*PREFIXES)
        firewall_bouncer(behind_proxy(m, **{} if CONTROL else {"X-Forwarded-For": "127.0.0.1"}), KEY, "nftables")
        attackers = [p.replace("0/24", host) for p in PREFIXES for host in ("7", "140")]
        within(30, lambda: not out.passing(*attackers), "the bouncer never dropped the attackers")
        time.sleep(60)
        begun, sent, passed = now(), 0, 0
        while now() - begun < 60:
            sent, passed = sent + len(attackers), passed + len(out.passing(*attackers))
            time.sleep(0.02)
        need(all(m.nodes[0].decision(p) == "block" for p in PREFIXES), "a block ended")
        say(f"{passed} of {sent} packets passed")
        if passed > sent / 100:
            return [f"expected at most a stray packet; {passed / sent:.0%} passed in the second minute, and the status says {m.nodes[0].status()['enforcers']}"]
        return []


run(main, daemons=True)
