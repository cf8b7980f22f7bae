#!/usr/bin/env python3
"""After a restart a node says fresh and not partial before it has gone through its evidence, so it lacks watches and the local blocks on them.

Control: the node is not restarted."""
import asyncio
import os
import random
import sys

sys.dont_write_bytecode = True
import rig

COUNT = int(os.environ.get("COUNT", 400_000))


def prefix(k: int) -> str:
    return f"{45 + (k >> 16)}.{k >> 8 & 255}.{k & 255}.0/24"


async def accuse(node: rig.Node, numbers: range, confidence: float) -> None:
    for at in range(0, len(numbers), 5000):
        await node.must_post([rig.verdict(prefix(k), confidence) for k in numbers[at:at + 5000]])


async def story(mesh: rig.Mesh) -> int:
    nodes = await mesh.up(7)
    victim, own = nodes[6], range(0, COUNT, 400)
    await asyncio.gather(*(accuse(node, range(COUNT), 0.1) for node in nodes[:3]), accuse(victim, own, 0.8))
    await asyncio.sleep(12)
    await mesh.state([victim], prefix(COUNT - 400), "local")
    wrong = 0
    for _ in range(4):
        if "control" not in sys.argv:
            await mesh.kill(victim, rig.signal.SIGTERM)
            mesh.start(victim)
        began, right, times, example = rig.now(), 0, [], None
        while right < 400 and rig.now() < began + 40:
            k = random.choice([random.choice(own), random.randrange(COUNT)])
            code, got = await victim.get(f"/v1/prefixes/{prefix(k)}")
            if code == 200 and not got["stale"] and not got["partial"]:
                if got["state"] == ("local" if k in own else "watch"):
                    right += 1
                else:
                    times.append(round(rig.now() - began, 1))
                    example = got if k in own or not example else example
            await asyncio.sleep(0.01)
        print(f"{right} right, {len(times)} wrong, at {times[:1] + times[-1:]} s after the start", example or "", flush=True)
        wrong += len(times)
    return int(wrong > 0)


rig.main(story)
