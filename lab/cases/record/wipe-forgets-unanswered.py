#!/usr/bin/env python3
"""A request got 503 in a cut of over a life. After the heal and a wipe, its retry gets a 200 that does not say `expired`, and its verdict never counts. control: a restart with no wipe. --default: a life of 600 s, not 25."""
import asyncio, sys
sys.dont_write_bytecode = True
import rig
from rig import verdict
control = "control" in sys.argv
life = 600 if "--default" in sys.argv else 25

async def story(mesh):
    a, b, c, *_ = nodes = await mesh.up(5, life=life)
    P = "45.1.1.0/24"
    cut = mesh.cut([a])
    assert (await a.post([verdict(P, .9)], "once"))[0] == 503
    await asyncio.sleep(life + 3)
    mesh.heal(cut)
    await mesh.ready(nodes)
    await a.must_post([verdict("45.2.2.0/24", .1)])
    await mesh.kill(a, 15)
    if not control: mesh.wipe(a)
    mesh.start(a)
    await mesh.until(nodes, "/v1/status", lambda s: s["repaired"] and s["writable"])
    await b.must_post([verdict(P, .9)])
    code, answer = await a.post([verdict(P, .9)], "once")
    assert code == 200
    if answer.get("expired"): await a.must_post([verdict(P, .9)])
    await asyncio.sleep(11)
    got = [(await n.get(f"/v1/prefixes/{P}"))[1] for n in nodes]
    print("11 s after its first 200:", got[2], [g["state"] for g in got])
    return int(any(g["state"] != "block" and not g["stale"] for g in got))
rig.main(story, life + 200)
