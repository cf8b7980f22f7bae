#!/usr/bin/env python3
"""A routine new key, with the data folder and last-seal kept, forgets all idempotency keys. A retry is logged a second time, with a new time (19).
So old clears that are merely sent again lift a block that is newer than they are (32).

6 seats. Two clear a prefix, and get 200s that their client does not keep. Three others then accuse it. The two get new keys, one after the other, and the clients retry.
With --new-machine both folders are emptied as the key changes.
Control: the same two restarts, with the old keys."""
import json, shutil, sys
sys.dont_write_bytecode = True
from asyncio import gather, sleep
import rig

CONTROL, PREFIX, OWN = "--control" in sys.argv, "45.1.1.0/24", "45.3.3.0/24"


async def story(mesh):
    nodes = await mesh.up(6)
    clear = lambda n: n.post([rig.verdict(PREFIX, .9, "clear")], "the-clear")
    first = await gather(*map(clear, nodes[:2]))
    await nodes[0].must_post([rig.verdict(OWN, 1)])
    await sleep(3)
    await gather(*(n.must_post([rig.verdict(PREFIX)]) for n in nodes[2:5]))
    await mesh.state(nodes, PREFIX, "block")
    for node in nodes[:2]:
        old_files = list((node.folder / "last-seal").iterdir())
        if not CONTROL:
            key = json.loads(await mesh.must("key", "new", node.folder / "new.key", "--json"))["id"]
            await mesh.change_roster(nodes[5], ["rotate", "--name", node.name, "--key", key])
            config = node.folder / "node.toml"
            config.write_text(config.read_text().replace("node.key", "new.key"))
        await mesh.kill(node, 15)
        if "--new-machine" in sys.argv and not CONTROL:
            mesh.wipe(node)
            for file in old_files:
                shutil.rmtree(file) if file.is_dir() else file.unlink(missing_ok=True)
        mesh.start(node)
        await mesh.ready(nodes)
    again = await gather(*map(clear, nodes[:2]))
    assert {code for code, _ in first + again} == {200}, again
    for (_, a), (_, b) in zip(first, again):
        print("first:", a["log"][-10:], a["first_seq"], " retry:", b["log"][-10:], b["first_seq"])
    await sleep(12)
    states = [(await n.get(f"/v1/prefixes/{PREFIX}"))[1] for n in nodes]
    print("expected block; got", [(s["state"], "stale" if s["stale"] else "fresh") for s in states])
    print("not judged: what the first node's own sensor accused at 1.0 before is", (await nodes[0].get(f"/v1/prefixes/{OWN}"))[1])
    return int([(a["log"], a["first_seq"]) for _, a in first] != [(a["log"], a["first_seq"]) for _, a in again] or any(s["state"] != "block" for s in states))

rig.main(story)
