#!/usr/bin/env python3
"""In a long cut, a seat that keeps to its quota loses its oldest verdicts. The blocks that needed them end, and do not come at the heal.

Promise 124 (each side enforces its own quorums for up to 40 minutes, and at the heal they become blocks), and 101, 127 and 36.
Four seats are cut 2/2. Seats 0 and 1 accuse a prefix, which both then enforce, for an hour. Seat 0 goes on posting within its quota.
So that the load is light the roster has the least evidence_mib, so the quota is 50 a second; from 100 seats it is 750 by default.
It takes 15 minutes, and needs nft. The control posts a tenth as much."""
import asyncio, itertools, sys
sys.dont_write_bytecode = True
import rig
from rig import now, verdict

PREFIX, SHARE = "45.0.0.0/24", .1 if sys.argv[1:] == ["control"] else 1


async def story(mesh):
    nodes = await mesh.up(4, sets=["evidence_mib=1"])
    table, began, side, tasks = mesh.cut(nodes[:2]), now(), nodes[:2], []
    accuse = lambda: asyncio.gather(*(node.post([verdict(PREFIX, .6)], "attack") for node in side))

    async def states(some):
        got = [(await node.get(f"/v1/prefixes/{PREFIX}"))[1] for node in some]
        return [(g["state"], "stale" if g["stale"] else "fresh", *["partial"] * g["partial"]) for g in got]
    await accuse()
    print("listed:", (await side[1].get("/v1/blocks"))[1]["blocks"], flush=True)
    assert all(s[0] == "local" for s in await states(side))
    loaded = now()
    for k in itertools.count():
        count = int(SHARE * (2400 if k < 3 else 50))
        tasks.append(asyncio.ensure_future(side[0].post([verdict(f"2a0e:{k + 1:x}:{i + 1:x}::/48", .1) for i in range(count)], f"k{k}")))
        await asyncio.sleep(max(0, loaded + 12 * min(k + 1, 3) / 3 + max(0, k - 2) - now()))
        if (ended := any(s[0] != "local" for s in await states(side))) or now() - began > 840:
            break
    await asyncio.sleep(2)
    print(f"after {now() - began:.0f} s of the cut:", await states(side), "answers to the load:", {code for code, _ in await asyncio.gather(*tasks)}, flush=True)
    mesh.heal(table)
    await mesh.ready(nodes)
    print("retries:", [(code, got.get("first_seq"), got.get("expired")) for code, got in await accuse()])
    await asyncio.sleep(12)
    print("after the heal:", after := await states(nodes), [r["credibility"] for r in (await nodes[2].get("/v1/reporters"))[1]["reporters"]])
    return int(ended or any(s[0] != "block" for s in after))

rig.main(story, 1100)
