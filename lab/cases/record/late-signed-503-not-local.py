#!/usr/bin/env python3
"""A 0.99 verdict is retried under one key for a life while its node is cut off, and signs nothing since it was rebooted. 40 clients do so. Some try is first signed at the heal, and times out before its copies are stored.
The next gets 200. Control: each try has a new key. The life is 40 s only to save time. Run from a checkout."""
import sys; sys.dont_write_bytecode = True
from asyncio import sleep, gather
import rig
LIFE = 40
async def story(mesh):
    node, *_ = await mesh.up(5, life=LIFE)
    cut = mesh.cut([node])
    await mesh.kill(node)
    mesh.reboot(node)
    mesh.start(node)
    await mesh.until([node], "/v1/status", lambda got: got["state"] == "stale")
    async def client(k):
        await sleep(k * .13)
        p, tries = f"45.1.{k}.0/24", 0
        while (a := await node.post([rig.verdict(p, .99)], f"key-{k}" + str(tries) * ("control" in sys.argv)))[0] != 200:
            tries += 1; await sleep(.2)
        e = (await node.get(f"/v1/logs/{a[1]['log']}?from={a[1]['first_seq']}&limit=1"))[1]["entries"][0]
        await sleep(12)
        got = (await node.get(f"/v1/prefixes/{p}"))[1]
        return k, tries, round(rig.now() - rig.seconds(e["time"])), got["state"], got["stale"], got.get("support")
    jobs = gather(*map(client, range(40)))
    await sleep(LIFE + 7); mesh.heal(cut)
    rows = await jobs
    print(rows)
    return int(any(r[2] < 30 and r[3] != "local" and not r[4] for r in rows))
rig.main(story)
