#!/usr/bin/env python3
"""400,000 prefixes are blocked. An operator's script frees 150 partners, one POST /v1/allowlist after the other. Each answer is `allowed`.
Then a new attacker is blocked. Right: the last partner passes, and the attacker is dropped, within 10 s (43, 63, 5). control: 4,000 blocks."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, NFTABLES, Outside, many, mesh, need, now, run, say, time, within

COUNT = 4000 if CONTROL else 400000


def main():
    with mesh(4, edge=NFTABLES) as m:
        edge, outside, prefixes = m.nodes[0], Outside(), many(COUNT)
        for i in range(0, COUNT, 4000):
            m.nodes[3].say("attack", prefixes[i:i + 4000], 0.94)
            time.sleep(0.3)
        within(120, lambda: edge.decision(prefixes[-1]) == "block" and edge.status()["enforcers"][0]["prefixes"] == COUNT, "not all blocked")
        time.sleep(10)
        start = now()
        for prefix in prefixes[:150]:
            code, answer = edge.call("/v1/allowlist", {"prefix": prefix})
            need(code == 200, f"an allow got {code}")
        say(f"150 allows took {now() - start:.0f} s. The last answer:", answer)
        m.block("99.0.0.0/24")
        start, partner, took, said = now(), prefixes[149].replace("0/24", "9"), {}, set()
        while len(took) < 2 and now() - start < 200:
            passing = outside.passing(partner, "99.0.0.9")
            if partner in passing:
                took.setdefault("the partner passed", now() - start)
            if "99.0.0.9" not in passing:
                took.setdefault("the attacker was dropped", now() - start)
            status = edge.status()
            said.add((status["state"], status["enforcers"][0]["problem"]))
            time.sleep(0.3)
        say(took, "and the status said", said)
        need(len(took) == 2, "it never came")
        return [f"{what} after {seconds:.0f} s" for what, seconds in took.items() if seconds > 10]


run(main)
