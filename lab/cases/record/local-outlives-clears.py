#!/usr/bin/env python3
"""While 2 of 9 seats are down, a quorum of clears ends no `local` or `limit`, and the answers say fresh (40, 33, 36). A pooled block in the same place is marked stale.

Default settings. Control: no seat is down."""
import sys
sys.dont_write_bytecode = True
from asyncio import gather, sleep
import rig

LOCAL, LIMIT, BLOCK = PREFIXES = "45.1.1.0/24", "45.2.2.0/24", "45.3.3.0/24"


async def story(mesh):
    node, *others = await mesh.up(9)
    await node.must_post([rig.verdict(LOCAL, .99), rig.verdict(LIMIT, .3)])
    await gather(*(n.must_post([rig.verdict(LIMIT, .1), rig.verdict(BLOCK, 1)]) for n in others[:2]))
    for prefix, state in zip(PREFIXES, ("local", "limit", "block")):
        await mesh.state([node], prefix, state)
    if "--control" not in sys.argv:
        await gather(*(mesh.kill(n, 15) for n in others[-2:]))
    await gather(*(n.must_post([rig.verdict(p, .9, "clear") for p in PREFIXES]) for n in others[2:5]))
    await sleep(25)
    answers = [(await node.get(f"/v1/prefixes/{p}"))[1] for p in PREFIXES]
    print("25 s after the clears:", *answers, (await node.get("/v1/blocks?local=true"))[1], (await node.get(f"/v1/why/{LOCAL}"))[1]["summary"], sep="\n")
    return int(any(got["state"] in ("local", "limit", "block") and not got["stale"] for got in answers))

rig.main(story)
