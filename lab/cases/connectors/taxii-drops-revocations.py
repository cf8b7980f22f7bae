#!/usr/bin/env python3
"""A TAXII client has fetched 520,000 blocks. The operator frees them all with `allow add 0.0.0.0/0`, as the manual says for an emergency. The client polls on with added_after.
Right: each ended block is `revoked` (226). control: 120,000 blocks."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, many, mesh, need, run, say, time, wait, within

COUNT = 120000 if CONTROL else 520000


def main():
    with mesh(4) as m:
        edge, prefixes, live, after = m.nodes[0], many(COUNT), {}, ["2000-01-01T00:00:00Z"]

        def poll():
            while True:
                code, page = edge.call("/taxii2/mesh/collections/blocks/objects/?added_after=" + after[0], timeout=60)
                if code != 200:
                    time.sleep(1)
                    continue
                for it in page.get("objects", []):
                    after[0] = it["modified"]
                    live.pop(it["id"], None) if it["revoked"] else live.update({it["id"]: (it["name"], it["valid_until"])})
                if not page["more"]:
                    return len(live)
        for i in range(0, COUNT, 4000):
            m.nodes[3].say("attack", prefixes[i:i + 4000], 0.94)
            time.sleep(0.3)
        within(200, lambda: poll() == COUNT, "the client did not get all")
        say("the client has", len(live))
        say(edge.cli("allow", "add", "0.0.0.0/0").strip())
        wait(90, lambda: poll() < COUNT, 1)
        wait(20, lambda: not poll(), 2)
        need(edge.state() == "fresh" and edge.get("/v1/blocks")["blocks"] == [], "the node still has blocks")
        if live:
            name, (prefix, until) = next(iter(live.items()))
            say(prefix, "is", edge.decision(prefix), "and valid at the client until", until, "; by id:", edge.text(f"/taxii2/mesh/collections/blocks/objects/{name}/")[0])
            return [f"{len(live)} ended blocks were never revoked"]


run(main)
