#!/usr/bin/env -S python3 -B
"""The crowdsec enforcer is turned on for the first time, at a node with an allowlist, as the guide says. A real firewall bouncer starts, then a block comes.
By default iptables mode and 1,000 IPv4 and 200 IPv6 allowed hosts. With 'nftables', that mode and three allowed /24s. Control: no allowlist."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, Outside, firewall_bouncer, json, mesh, need, now, run, say, time, wait
KEY, NFT = "the-key-of-a-bouncer", "nftables" in sys.argv
ALLOWED = [] if CONTROL else [f"46.{i}.7.0/24" for i in range(3)] if NFT else [f"{46 + i // 250}.{i % 250}.7.7/32" for i in range(1000)] + [f"2a02:{i + 1:x}::53/128" for i in range(200)]
def main():
    out, faults = Outside(), []
    with mesh(4, edge=[f"allowlist = {json.dumps(ALLOWED)}", 'enforce.crowdsec.mode = "enforce"', f'enforce.crowdsec.{"address" if NFT else "range"}_keys = ["{KEY}"]']) as m:
        n = m.nodes[0]
        b = firewall_bouncer(m, KEY, "nftables" if NFT else "iptables")
        time.sleep(4)
        for net in "198.51.100", "45.7.7":
            m.block(net + ".0/24")
            begun = now()
            came = wait(40, lambda: not out.passes(net + ".7"))
            need(b.process.poll() is None, "the bouncer died")
            say(net, "dropped" if came else "STILL PASSES", f"after {now() - begun:.1f} s")
            if now() - begun > 10:
                faults.append(f"{net}.0/24 is `block`, and passed for {'' if came else 'over '}{now() - begun:.0f} s; {n.status()['enforcers']}")
        say([l for l in (b.folder / "log").read_text().splitlines() if "decision" in l][:4])
        return faults
run(main, daemons=True)
