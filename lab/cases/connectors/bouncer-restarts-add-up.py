#!/usr/bin/env python3
"""proxied-renewals-leak, but the one bouncer has been restarted STARTS (40) times in its life, and the node since. Each start counts as a replica for good,
and each renewal's deletion is sent that often. --control: it has started once."""
import sys; sys.dont_write_bytecode = True
from kit import Outside, firewall_bouncer, mesh, need, now, os, run, say, time, within
from relay import behind_proxy
CONTROL = any("control" in it for it in sys.argv[1:])
KEY = "the-key-of-a-bouncer"
PREFIXES = [f"60.0.{i}.0/24" for i in range(8)]


def main():
    out = Outside()
    with mesh(3, edge=['enforce.crowdsec.mode = "enforce"', f'enforce.crowdsec.address_keys = ["{KEY}"]']) as m:
        start = lambda: firewall_bouncer(behind_proxy(m, **{"X-Forwarded-For": "192.0.2.1"}), KEY, "nftables")
        for _ in range(0 if CONTROL else int(os.environ.get("STARTS", 40))):
            bouncer = start(); time.sleep(0.7); bouncer.stop()
        m.nodes[0].stop(); m.nodes[0].start()
        m.block(*PREFIXES)
        start()
        attackers = [p.replace("0/24", host) for p in PREFIXES for host in ("7", "140")]
        within(30, lambda: not out.passing(*attackers), "the bouncer never dropped the attackers")
        say([it.read_text() for it in m.nodes[0].home.rglob("*.bouncers")])
        time.sleep(5)
        begun, sent, passed = now(), 0, 0
        while now() - begun < 25:
            sent, passed = sent + len(attackers), passed + len(out.passing(*attackers))
            time.sleep(0.02)
        need(all(m.nodes[0].decision(p) == "block" for p in PREFIXES), "a block ended")
        say(f"{passed} of {sent} packets passed")
        return [f"expected at most a stray packet; {passed / sent:.0%} passed, and the status says {m.nodes[0].status()['enforcers']}"] * (passed > sent / 100)


run(main, daemons=True)
