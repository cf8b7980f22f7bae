#!/usr/bin/env python3
"""A mesh whose time is behind is no longer put right by a stop and start of all, if one node starts some seconds first.

All start on clocks an hour slow. The clocks are put right, and all are stopped. One starts 10 s ahead of the rest.
The control reboots the machines too. Run from a checkout; needs gcc."""
import asyncio, os, signal, sys
sys.dont_write_bytecode = True
os.environ.setdefault("REPMESH_JAVA_OPTS", "-Xmx768m")
import rig
from rig import now
CONTROL = "control" in sys.argv[1:]
async def show(when, nodes, prefix):
    got = [(await n.get(f"/v1/prefixes/{prefix}"))[1] for n in nodes]
    print(rig.iso(now())[11:19], when, prefix, [(g.get("state"), g.get("until"), "stale" * g.get("stale", 0)) for g in got], flush=True)
    return [g.get("state") for g in got]
def say(nodes, *entries):
    return asyncio.gather(*(n.post(list(entries), os.urandom(6).hex()) for n in nodes))

async def story(mesh):
    nodes = await mesh.plan(4)
    for n in nodes:
        mesh.shift_clock(n, -3600)
        mesh.start(n)
    await mesh.ready(nodes, 150)
    async def behind(when):
        got = [round(now() - rig.seconds((await n.get("/v1/status"))[1]["mesh_time"])) for n in nodes]
        print(when, "the mesh is behind by", got, "s", flush=True)
        return max(got) > 60
    for n in nodes:
        mesh.shift_clock(n, 0)
    await asyncio.sleep(5)
    await mesh.ready(nodes)
    assert await behind("clocks put right:")
    await asyncio.gather(*(mesh.kill(n, signal.SIGTERM) for n in nodes))
    if CONTROL:
        list(map(mesh.reboot, nodes))
    mesh.start(nodes[0])
    await mesh.until(nodes[:1], "/v1/status", lambda g: g["state"] == "stale", 90)
    list(map(mesh.start, nodes[1:]))
    await mesh.ready(nodes)
    return int(await behind("all stopped, and started one first:"))
rig.main(story)
