#!/usr/bin/env -S python3 -B
"""A node holds 100,000 blocks in nftables, with the default lease of an hour. It is restarted, is killed as it rebuilds its sets, and stays down for 75 s.
Right (promise 213; enforcing.md: "Entries have a lease ... an hour by default"): the blocks hold. control: it is killed 5 s after the rebuilding."""
import json, signal, sys, time
from kit import CONTROL, NFTABLES, Outside, many, mesh, need, now, run, say, sh, wait, within

BLOCKS = many(100_000)
SAMPLE = [p.replace(".0/24", ".1") for p in BLOCKS[::1000]]


def handles() -> dict[str, int]:
    listed = json.loads(sh("nft -j -t list sets inet"))["nftables"]
    return {it["set"]["name"]: it["set"]["handle"] for it in listed if it.get("set", {}).get("table") == "repmesh"}


def main() -> list[str]:
    outside = Outside()
    with mesh(4, edge=NFTABLES) as m:
        edge = m.nodes[0]
        for first in range(0, len(BLOCKS), 5000):
            m.accuse([2, 3], *BLOCKS[first:first + 5000])
        within(120, lambda: not outside.passing(*SAMPLE) and edge.decision(BLOCKS[-1]) == "block", "no blocks")
        time.sleep(10)
        old = handles()["v4_24"]
        edge.stop()
        edge.start(until=None)
        need(wait(120, lambda: handles()["v4_24"] != old, step=0.005), "no rebuilding")
        if CONTROL:
            begun = now()
            within(60, lambda: "v4_24_spare" not in handles(), "the rebuilding did not end")
            say(f"the refill took {now() - begun:.1f} s")
            time.sleep(5)
        edge.kill(signal.SIGTERM if "term" in sys.argv else signal.SIGKILL)
        say("sets:", list(handles()), "passing now:", len(outside.passing(*SAMPLE)))
        time.sleep(75)
        need(m.nodes[1].decision(BLOCKS[0]) == "block", "the blocks have ended")
        passed = outside.passing(*SAMPLE)
        return [f"75 s after the node's end, {len(passed)} of {len(SAMPLE)} sampled blocks pass"] * bool(passed)


run(main)
