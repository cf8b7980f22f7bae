#!/usr/bin/env python3
"""A verdict of 0.99 that is first signed and acknowledged after a life of retries counts in the tally, but makes no `local` at its own node (40). A restart then makes one.

One of 5 seats is cut off, and rebooted, so the request is not signed in the cut. The life is 40 s only to save time.
Control: the last try has a new Idempotency-Key."""
import sys
sys.dont_write_bytecode = True
from asyncio import sleep
import rig

LIFE, PREFIX = 40, "45.1.1.0/24"


async def story(mesh):
    node, *_ = await mesh.up(5, life=LIFE)
    cut = mesh.cut([node])
    await mesh.kill(node)
    mesh.reboot(node)
    mesh.start(node)
    await mesh.until([node], "/v1/status", lambda got: got["state"] == "stale")
    began, verdicts = rig.now(), [rig.verdict(PREFIX, .99)]
    while rig.now() < began + LIFE + 2:
        assert (await node.post(verdicts, "the-key"))[0] == 503
        await sleep(1)
    mesh.heal(cut)
    await mesh.ready([node])
    code, numbers = await node.post(verdicts, "another" if "control" in sys.argv else "the-key")
    assert code == 200
    entry = (await node.get(f"/v1/logs/{numbers['log']}?from={numbers['first_seq']}&limit=1"))[1]["entries"][0]
    await sleep(11)
    assert (age := rig.now() - rig.seconds(entry["time"])) < 20
    _, got = await node.get(f"/v1/prefixes/{PREFIX}")
    print(f"the entry is {age:.0f} s old; expected local, got", got)
    await mesh.kill(node, 15)
    mesh.start(node)
    await mesh.ready([node])
    print("after a restart:", (await node.get(f"/v1/prefixes/{PREFIX}"))[1])
    return int(got["state"] != "local" and not got["stale"])

rig.main(story)
