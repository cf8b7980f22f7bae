#!/usr/bin/env python3
"""A lift that waited for a dead seat never comes, though every seat is back and no newer quorum of accusers ever was.

Run as root from a checkout's root. Exit 1: the bug. With `control` no seat is killed, and it exits 0."""
import asyncio
import sys

sys.dont_write_bytecode = True
import rig

LIFE, PREFIX = 30, "45.0.1.0/24"


async def story(mesh: rig.Mesh) -> int:
    nodes = await mesh.up(7, life=LIFE, hold=3600)
    await asyncio.gather(*(n.must_post([rig.verdict(PREFIX, 0.8)]) for n in nodes[:2]))
    await mesh.state(nodes, PREFIX, "block")
    away = [] if "control" in sys.argv else nodes[5:]
    for node in away:
        await mesh.kill(node)
    await asyncio.sleep(3)
    await asyncio.gather(*(n.must_post([rig.verdict(PREFIX, 0.9, "clear")]) for n in nodes[2:4]))  # 26%, and newer
    await asyncio.sleep(5)
    await nodes[0].must_post([rig.verdict(PREFIX, 0.8)])  # 11%
    await asyncio.sleep(LIFE + 5)
    await nodes[1].must_post([rig.verdict(PREFIX, 0.8)])  # 11%, after the other has expired
    for node in away:
        mesh.start(node)
    await mesh.ready(nodes)
    await asyncio.sleep(60)
    await mesh.ready(nodes)
    answers = [(await n.get(f"/v1/prefixes/{PREFIX}"))[1] for n in nodes]
    for node, answer in zip(nodes, answers):
        print(node.name, answer)
    print((await mesh.cli("why", PREFIX, *nodes[0].at))[1])
    return int(any(answer["state"] == "block" for answer in answers))


rig.main(story)
