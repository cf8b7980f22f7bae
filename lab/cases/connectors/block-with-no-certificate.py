#!/usr/bin/env python3
"""A prefix is lifted by the policy. Later two of seven nodes are cut off, and accuse it. They say `block` and `certified: true`,
and an enforcer with `states = ["block"]` drops it, though no certificate of that quorum can exist.

Promises 122 and 124: only a certificate makes `block`; an island's quorum is `local`, with `certified: false`.
control: the same cut and verdicts, for a prefix that was not lifted."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, NFTABLES, Outside, mesh, run, say, time, within

LIFTED = "45.2.2.0/24"
PREFIX = "45.3.3.0/24" if CONTROL else LIFTED


def main():
    outside = Outside()
    with mesh(7, edge=NFTABLES + ['enforce.nftables.states = ["block"]']) as m:
        m.accuse([4, 5], LIFTED)
        m.all_say(LIFTED, "block")
        m.policy("lift", LIFTED)
        m.all_say(LIFTED, "none")
        island = m.nodes[:2]
        with m.cut(*island):
            time.sleep(15)
            for node in island:
                node.call("/v1/verdicts", [dict(prefix=PREFIX, stance="attack", category="scan", confidence=0.79)], headers={"Idempotency-Key": node.name})
            within(20, lambda: all(n.decision(PREFIX) in ("local", "block") for n in island), "the island made no quorum")
            time.sleep(3)
            answer, passes = island[0].get(f"/v1/prefixes/{PREFIX}"), outside.passes(PREFIX.replace("0/24", "7"))
        say(answer, "passes:", passes)
        if answer["state"] != "local" or answer["certified"] or not passes:
            return [f"an island of two says {answer['state']}, certified: {answer['certified']}; packets pass a firewall for certified blocks: {passes}"]
        return []


run(main)
