#!/usr/bin/env python3
"""A site's first seat counts from time T, and its two others two hours later. The operator puts all three off by a day with
`roster schedule`. The roster is made before T, and is signed and published just after T.
The two waiting seats must still weigh nothing (promises 48, 106). control: it is published before T."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, json, need, run, say, time, wait


def main(m):
    nodes = m.found(5)
    first, *later = m.machines(3, "lyon")
    m.change(*[m.adding(n, "--counts-after", 7200) for n in later], m.adding(first, "--counts-after", 1800 if CONTROL else 45))
    m.publish(nodes[0])
    for node in later:
        node.install(m.roster)
    m.cli("roster", "schedule", m.roster, "--counts-after", 86400)
    need(len({row["counts_from_millis"] for row in json.loads(m.roster.read_text())["rows"][5:]}) == 1, "T came before the roster was made")
    m.start(later)
    need(CONTROL or wait(60, lambda: nodes[0].status()["seats"] == 6), "the first seat did not begin to count")
    say(m.sign().splitlines()[-1])
    say(m.publish(nodes[0], check=False)[1].splitlines()[0])
    time.sleep(5)
    prefix = m.fresh_prefixes(1)
    need(all(m.post(n, prefix) for n in later), "a post was not acknowledged")
    time.sleep(10)
    shares = {it["name"]: it["share"] for it in nodes[0].get("/v1/reporters")["reporters"] if it["id"] in {n.id for n in later}}
    states = [n.get("/v1/prefixes/" + prefix[0]).get("state") for n in nodes]
    say(nodes[0].cli("why", prefix[0], check=False)[1].splitlines()[0])
    if any(shares.values()) or "block" in states:
        return [f"expected seats that count from tomorrow to weigh nothing; got shares {shares}, and on their word alone {states}"]


run(main)
