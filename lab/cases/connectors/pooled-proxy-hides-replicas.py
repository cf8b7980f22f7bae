#!/usr/bin/env python3
"""Six bouncers share a key, and each polls once a minute, through a proxy that keeps its connection to the node and adds no header.
The node takes them for one bouncer, and some do not get the bans.

Control: the proxy adds X-Forwarded-For."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, firewall_bouncer, mesh, run, say, time, wait
from relay import behind_proxy

KEY = "the-key-of-a-bouncer"
PREFIXES = [f"60.{i >> 8}.{i & 255}.0/24" for i in range(1000)]


def main():
    with mesh(4, edge=['enforce.crowdsec.mode = "enforce"', f'enforce.crowdsec.range_keys = ["{KEY}"]']) as m:
        proxy = behind_proxy(m, **{"X-Forwarded-For": "127.0.0.1"} if CONTROL else {})
        for i in range(6):
            bouncer = firewall_bouncer(proxy, KEY, "iptables", "60s", f"blacklists_ipv4: replica{i}\ndisable_ipv6: true\n")
            time.sleep(10)
        held = lambda: [int(bouncer.sh(f"ipset list -t replica{i}").split()[-1]) for i in range(6)]
        m.block(*PREFIXES)
        say("blocked")
        if wait(130, lambda: min(held()) == len(PREFIXES), 2):
            return []
        return [f"expected 1000 bans at each replica after two polls; they hold {held()}, and the status says {m.nodes[0].status()['enforcers']}"]


run(main, daemons=True)
