#!/usr/bin/env python3
"""Two firewall bouncers in nftables mode share a key and an address (a NAT) behind a proxy. The node sees both start. One polls each second, one each 20 s.
Each renewal's deletion goes into two answers only, which the quick one takes, so the other's bans run out. LEASE is cut to 168 s to save time.
--control: the proxy names them by different addresses. HEADER=none: the proxy adds no header."""
import sys; sys.dont_write_bytecode = True
from kit import Outside, firewall_bouncer, mesh, need, now, os, run, say, sh, time, within
from relay import behind_proxy
CONTROL = any("control" in it for it in sys.argv[1:])
KEY, LEASE = "the-key-of-a-bouncer", int(os.environ.get("LEASE", 168))


def main():
    out = Outside()
    with mesh(3, edge=['enforce.crowdsec.mode = "enforce"', f'enforce.crowdsec.address_keys = ["{KEY}"]', f"enforce.lease_seconds = {LEASE}"]) as m:
        proxy = behind_proxy(m, **{} if os.environ.get("HEADER") else {"X-Forwarded-For": "192.0.2.1"})
        firewall_bouncer(proxy, KEY, "nftables", "1s", "nftables:\n  ipv4: {enabled: true, table: quick, chain: quick}\n  ipv6: {enabled: false}\n")
        time.sleep(3)
        sh("nft flush table ip quick")  # it stands for another machine, so it must drop nothing here
        firewall_bouncer(behind_proxy(m, **{"X-Forwarded-For": "192.0.2.2"}) if CONTROL else proxy, KEY, "nftables", "20s")
        time.sleep(2)
        m.block("198.51.100.0/24")
        begun, leak, longest, worst = now(), None, 0, 0
        attackers = [f"198.51.100.{host}" for host in range(7, 256, 16)]
        within(30, lambda: not out.passing(*attackers), "the bouncer never dropped the attackers")
        while now() - begun < LEASE + 30 or (leak and now() - begun < LEASE + 120):
            if passed := out.passing(*attackers):
                leak = leak or now()
                longest, worst = max(longest, now() - leak), max(worst, len(passed))
            elif leak:
                say(f"up to {worst} of 16 passed for {now() - leak:.1f} s, from {leak - begun:.0f} s after the block")
                leak, worst = None, 0
            time.sleep(0.2)
        need(m.nodes[0].decision("198.51.100.0/24") == "block", "the block ended")
        return [f"blocked addresses passed for {longest:.0f} s at a stretch; the status says {m.nodes[0].status()['enforcers']}"] * (longest > 3)


run(main, daemons=True)
