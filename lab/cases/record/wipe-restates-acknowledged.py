#!/usr/bin/env python3
"""A request got its 200. After a wipe, a retry of it makes its expired verdict count anew. control: a restart with no wipe. --default: a life of 600 s, not 25."""
import asyncio, sys
sys.dont_write_bytecode = True
import rig
from rig import now, verdict
control = "control" in sys.argv
life = 600 if "--default" in sys.argv else 25

async def story(mesh):
    a, b, c, *_ = nodes = await mesh.up(5, life=life)
    P = "45.1.1.0/24"
    code, first = await a.post([verdict(P, .9)], "once")
    assert code == 200
    await asyncio.sleep(life + 3)
    await mesh.kill(a, 15)
    if not control: mesh.wipe(a)
    mesh.start(a)
    await mesh.until(nodes, "/v1/status", lambda s: s["repaired"] and s["writable"])
    await b.must_post([verdict(P, .2)])
    await asyncio.sleep(2)
    print("before the retry:", (await c.get(f"/v1/prefixes/{P}"))[1])
    code, again = await a.post([verdict(P, .9)], "once")
    assert (code, again) == (200, {**first, "expired": True})
    await asyncio.sleep(5)
    got = [(await n.get(f"/v1/prefixes/{P}"))[1] for n in nodes]
    print("after it:", got[2], [g["state"] for g in got], "\nthe log:", (await c.get(f"/v1/logs/{a.id}"))[1], "now", rig.iso(now()))
    return int(any(g["state"] == "block" and not g["stale"] for g in got))
rig.main(story, life + 200)
