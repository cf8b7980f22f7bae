#!/usr/bin/env python3
"""nftables has cap = 1000. An attacker is blocked at 22% support, which rises to 61%. Then 400,000 prefixes are blocked in 60 s, at 23%.
Right: under a cap blocks go in by support, so the attacker stays dropped (212). control: a burst of 4,000, which also fills the cap."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, NFTABLES, Outside, many, mesh, need, now, run, say, threading, time, within

COUNT = 4000 if CONTROL else 400000


def main():
    with mesh(4, edge=NFTABLES + ["enforce.nftables.cap = 1000"]) as m:
        edge, outside = m.nodes[0], Outside()
        m.nodes[3].say("attack", ["99.0.0.0/24"], 0.88)
        within(20, lambda: not outside.passes("99.0.0.9"), "not dropped")
        time.sleep(2)
        m.accuse([1, 2], "99.0.0.0/24")
        time.sleep(5)
        prefixes = many(COUNT)

        def burst():
            start, step = now(), COUNT // 200
            for i in range(0, COUNT, step):
                m.nodes[3].say("attack", prefixes[i:i + step], 0.94)
                time.sleep(max(0, start + 60 * i / COUNT - now()))
        threading.Thread(target=burst, daemon=True).start()
        start, passed = now(), []
        while now() - start < 90:
            if outside.passes("99.0.0.9"):
                passed.append(now() - start)
                if len(passed) % 50 == 1:
                    say("it passes:", edge.get("/v1/prefixes/99.0.0.0/24"), edge.status()["enforcers"])
            time.sleep(0.3)
        need(edge.status()["enforcers"][0]["over_cap"] > 0, "the cap does not bind")
        if passed and passed[-1] - passed[0] > 10:
            return [f"the strongest block was out of the firewall from {passed[0]:.0f} to {passed[-1]:.0f} s of the burst, for weaker ones"]


run(main)
