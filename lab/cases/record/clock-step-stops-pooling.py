#!/usr/bin/env python3
"""In a cut, a node whose wall clock steps ahead by 2 s stops pooling until the heal.

Promises 124 (each side of a cut enforces its own quorums) and 132 (a step gives only a warning).
Six seats are cut 3/3. The clock of node 0 steps by 2 s, as when NTP corrects it. Nodes 1 and 2 then accuse a prefix,
and nodes 0 and 1 another. All three nodes must enforce both. The control has no step. It needs gcc and nft."""
import asyncio, sys
sys.dont_write_bytecode = True
import rig
from rig import verdict


async def story(mesh):
    nodes = await mesh.plan(6)
    mesh.shift_clock(nodes[0], 0)
    list(map(mesh.start, nodes))
    await mesh.ready(nodes, 150)
    side = nodes[:3]
    table = mesh.cut(side)
    await asyncio.sleep(12)

    async def accuse(prefix, *who):
        await asyncio.gather(*(side[k].post([verdict(prefix, .7)], f"{prefix}-{k}") for k in who))

    async def show(prefix):
        got = [(await node.get(f"/v1/prefixes/{prefix}"))[1] for node in side]
        print(prefix, [(g["state"], g["support"]) for g in got], flush=True)
        return all(g["state"] == "local" for g in got)
    await accuse("45.0.0.0/24", 0, 1)
    assert await show("45.0.0.0/24")
    if sys.argv[1:] != ["control"]:
        mesh.shift_clock(nodes[0], 2)
    await asyncio.sleep(5)
    await asyncio.gather(accuse("45.0.1.0/24", 1, 2), accuse("45.0.2.0/24", 0, 1))
    await asyncio.sleep(30)
    good = [await show(f"45.0.{k}.0/24") for k in range(3)]
    print("node 0 says:", (await nodes[0].post([verdict("45.9.0.0/24", .1)]))[1].get("detail"))
    mesh.heal(table)
    await mesh.ready(nodes)
    await asyncio.sleep(5)
    print("after the heal:")
    for k in range(3):
        await show(f"45.0.{k}.0/24")
    return 0 if all(good) else 1

rig.main(story)
