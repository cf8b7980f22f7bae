#!/usr/bin/env python3
"""A node that starts is fresh before its refill, with an earlier `until` than the others gave 10 s before, while renewals wait in their queues (34, 35, 36, 87).

7 seats, default settings, 20 ms each way, 15,000 blocks and other traffic. One node is down while they are renewed, and starts 10 s after the last 200.
Control: it starts 45 s after, when the queues are empty."""
import sys
sys.dont_write_bytecode = True
from asyncio import gather, sleep
import rig

PREFIXES = [f"45.{k >> 8}.{k & 255}.0/24" for k in range(15000)]


async def story(mesh):
    node, *others = nodes = await mesh.plan(7)
    mesh.delay(20)
    list(map(mesh.start, nodes))
    await mesh.ready(nodes)
    async def accuse():
        for part in (PREFIXES[:5000], PREFIXES[5000:10000], PREFIXES[10000:]):
            await gather(*(n.must_post([rig.verdict(p, .75) for p in part]) for n in others[-2:]))
    await accuse()
    await mesh.until([node], "/v1/blocks", lambda got: len(got["blocks"]) == len(PREFIXES))
    await mesh.kill(node, 15)
    for turn in range(45):
        weak = [rig.verdict(f"2a0f:{turn + 1:x}:{k + 1:x}::/48", .01) for k in range(5000)]
        await gather(sleep(.5), *(n.post(weak) for n in others[:4]))
    owed = rig.now() + 4200 - 1
    await accuse()
    acked = rig.now()
    await sleep(37 if "control" in sys.argv else 2)
    given = {b["prefix"]: rig.seconds(b["until"]) for b in (await others[0].get("/v1/blocks"))[1]["blocks"]}
    await sleep(10)
    mesh.start(node)
    wrong, seen, end = 0, 0, rig.now() + 14
    while rig.now() < end:
        asked, (code, got) = rig.now(), await node.get("/v1/blocks")
        if code == 200 and not got["stale"]:
            early = [given[b["prefix"]] - rig.seconds(b["until"]) for b in got["blocks"] if rig.seconds(b["until"]) < given[b["prefix"]] and not b.get("stale")]
            seen, wrong = seen + 1, wrong + bool(early)
            if early:
                print(f"{asked - acked:.1f} s after the 200s, a fresh list has {len(early)} blocks that end {max(early):.0f} s too soon")
        await sleep(.05)
    assert seen
    print(wrong, "of", seen, "fresh lists were wrong")
    await sleep(acked + 60 - rig.now())
    short = sum(rig.seconds(b["until"]) < owed for b in (await node.get("/v1/blocks"))[1]["blocks"])
    print(short, "blocks lack their renewal after a minute")
    return int(wrong + short > 0)

rig.main(story)
