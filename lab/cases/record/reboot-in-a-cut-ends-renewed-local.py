#!/usr/bin/env python3
"""A reboot in a cut ends an uncertified block by its first quorum, though the side has renewed it (promises 101, 124, 125).

Three of 7 seats are cut off, make a quorum, and renew it. 15 s later two of them stop cleanly and reboot. The third keeps running.
Past the old end, all three must still block. The control restarts the two without a reboot. Run from a checkout; needs nft. 2 minutes."""
import asyncio, os, signal, sys
sys.dont_write_bytecode = True
os.environ.setdefault("REPMESH_JAVA_OPTS", "-Xmx768m")
import rig
from rig import verdict, now
CONTROL = "control" in sys.argv[1:]
async def show(when, nodes, prefix):
    got = [(await n.get(f"/v1/prefixes/{prefix}"))[1] for n in nodes]
    print(rig.iso(now())[11:19], when, prefix, [(g.get("state"), g.get("until"), "stale" * g.get("stale", 0)) for g in got], flush=True)
    return [g.get("state") for g in got]
def say(nodes, *entries):
    return asyncio.gather(*(n.post(list(entries), os.urandom(6).hex()) for n in nodes))

async def story(mesh):
    nodes = await mesh.up(7, life=40, hold=45)
    side, P = nodes[:3], "45.0.0.0/24"
    mesh.cut(side)
    await asyncio.gather(*(mesh.kill(n) for n in nodes[3:]))  # only to spare CPU
    await asyncio.sleep(5)
    asyncio.ensure_future(say(side[:2], verdict(P)))
    t0 = now()
    async def at(t):
        await asyncio.sleep(max(0, t0 + t - now()))
    await at(35)
    asyncio.ensure_future(say(side[:2], verdict(P)))
    await at(50)
    await show("renewed 15 s ago:", side, P)
    print("stopped with", await asyncio.gather(*(mesh.kill(n, signal.SIGTERM) for n in side[1:])))
    for n in side[1:]:
        CONTROL or mesh.reboot(n)
        mesh.start(n)
    await at(78)
    assert await show("before the old end:", side, P) == ["local"] * 3
    await at(95)
    got = await show("10 s past it, 25 s before the renewed end:", side, P)
    assert got[0] == "local"
    return int(got != ["local"] * 3)
rig.main(story, 330)
