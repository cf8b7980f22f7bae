#!/usr/bin/env python3
"""A node that restarts on the small side of a cut drops that side's blocks, and pools nothing until the heal.

Promises 101, 124 and 127. Two of seven seats are cut off. Both accuse a prefix, and both list it as a block for 70 minutes.
One is then stopped with SIGTERM and started again. All clocks are right. It must still block that prefix, and the next that both accuse.
With `side`, three are cut off and all three restart, and with `reboot` their machines do: they then sign nothing, and must keep the first.
The control cuts off three and restarts one. It needs nft."""
import asyncio, signal, sys
sys.dont_write_bytecode = True
import rig
from rig import verdict

SIZE, RESTARTED = {"control": (3, 1), "side": (3, 3), "reboot": (3, 3), "": (2, 1)}["".join(sys.argv[1:])]
REBOOTS = sys.argv[1:] == ["reboot"]


async def story(mesh):
    nodes = await mesh.up(7)
    side = nodes[:SIZE]
    mesh.cut(side)
    accuse = lambda prefix: asyncio.gather(*(node.post([verdict(prefix, .9)], prefix) for node in side[:2]))

    async def show(prefix):
        got = [(await node.get(f"/v1/prefixes/{prefix}"))[1] for node in side]
        listed = [prefix in str((await node.get("/v1/blocks?local=true"))[1]) for node in side]
        print(prefix, [(g["state"], round(g["support"], 3)) for g in got], "listed:", listed, flush=True)
        return all(g["state"] == "local" for g in got) and all(listed)
    await accuse("45.0.0.0/24")
    await asyncio.sleep(5)
    assert await show("45.0.0.0/24")
    await asyncio.gather(*(mesh.kill(node, signal.SIGTERM) for node in side[:RESTARTED]))
    if REBOOTS:
        list(map(mesh.reboot, side))
    list(map(mesh.start, side[:RESTARTED]))
    await mesh.until(side, "/v1/status", lambda got: got["state"] == "stale", 90)
    await asyncio.sleep(10)
    print("node 0 says:", (await accuse("45.0.1.0/24"))[0][1].get("detail"))
    await asyncio.sleep(30)
    return 0 if all([await show("45.0.0.0/24"), await show("45.0.1.0/24") or REBOOTS]) else 1

rig.main(story)
