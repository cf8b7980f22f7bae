#!/usr/bin/env python3
"""A node that has restarted in a cut goes by its wall clock. If that steps ahead, its API drops every certified block.

Promises 127 (a stale node keeps its blocks) and 132 (a step gives only a warning).
Node 0 of four holds a certified block with 70 minutes left. It is cut off, and restarted with a right clock. It still has the block.
Then its clock steps two hours ahead. The control steps the clock of a cut-off node that has not restarted.
With `reboot` its machine restarts too. It needs gcc and nft."""
import asyncio, signal, sys
sys.dont_write_bytecode = True
import rig
from rig import verdict

PREFIX = "45.0.0.0/24"


async def story(mesh):
    nodes = await mesh.plan(4)
    own, file = nodes[0], mesh.scratch / "list.txt"
    with open(own.folder / "node.toml", "a") as config:
        config.write(f'[enforce.list]\nmode = "enforce"\nfile = "{file}"\n')
    mesh.shift_clock(own, 0)
    list(map(mesh.start, nodes))
    await mesh.ready(nodes, 150)
    await asyncio.gather(*(node.must_post([verdict(PREFIX)]) for node in nodes[1:3]))
    await mesh.state(nodes, PREFIX, "block")
    await asyncio.sleep(3)
    table = mesh.cut([own])
    if sys.argv[1:] != ["control"]:
        await mesh.kill(own, signal.SIGTERM)
        if sys.argv[1:] == ["reboot"]:
            mesh.reboot(own)
        mesh.start(own)
    await mesh.until([own], "/v1/status", lambda got: got["state"] == "stale", 90)

    async def holds(when):
        await asyncio.sleep(12)
        got = (await own.get(f"/v1/prefixes/{PREFIX}"))[1]
        print(when, got["state"], "stale" * got["stale"], "- in the enforcer's list:", listed := PREFIX in file.read_text(), flush=True)
        return got["state"] == "block" and listed
    assert await holds("in the cut:")
    mesh.shift_clock(own, 7200)
    good = await holds("after the step:")
    mesh.heal(table)
    await mesh.ready(nodes)
    await holds("after the heal:")
    return 0 if good else 1

rig.main(story)
