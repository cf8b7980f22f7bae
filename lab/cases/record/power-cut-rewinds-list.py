#!/usr/bin/env python3
"""After a power cut the list enforcer rewrites a right list from an old ledger: a lifted prefix is blocked again, and a live block is taken out (63, 203).

Both changes come 5 s before the power cut, well within the kernel's 30 s. The node comes back cut off, unless the argument is `plain`.
With `clock` there is no power cut: the data folder is put back from a backup that was made while the node's clock was 10 minutes ahead.
With `same-disk` the list is on the disk that loses power, and is judged before the start: it must be some whole version (211).
Control: the disk is synced just before the same power cut, or the clock is right."""
import subprocess, sys
sys.dont_write_bytecode = True
from asyncio import gather, sleep
import rig

CONTROL, PLAIN, CLOCK = (word in sys.argv for word in ("control", "plain", "clock"))
LIFTED, LIVE = "45.1.1.0/24", "45.2.2.0/24"


async def story(mesh):
    *others, node = nodes = await mesh.plan(6, power=True)
    file = (node.folder if "same-disk" in sys.argv else mesh.scratch) / "list.txt"
    with open(node.folder / "node.toml", "a") as config:
        config.write(f'[enforce.list]\nmode = "enforce"\nfile = "{file}"\n')
    mesh.shift_clock(node, 600 * (CLOCK and not CONTROL))
    list(map(mesh.start, nodes))
    await mesh.ready(nodes)
    sync = lambda: subprocess.run(["sync", "-f", node.folder], check=True)
    listed = lambda: [line for line in file.read_text().split() if line in (LIFTED, LIVE)]

    async def say(prefix, stance):
        await gather(*(n.must_post([rig.verdict(prefix, .9, stance)]) for n in others[:4]))
        await mesh.state(nodes, prefix, *(["block"] if stance == "attack" else ["none", "watch"]))
        await sleep(1)
    for step in [(LIFTED, "attack"), (LIVE, "attack"), (LIVE, "clear")]:
        await say(*step)
    sync()
    subprocess.run(["cp", "-a", node.folder / "data", mesh.scratch / "backup"])
    for step in [(LIFTED, "clear"), (LIVE, "attack")]:
        await say(*step)
    await sleep(5)
    await mesh.kill(node)
    if CLOCK:
        mesh.shift_clock(node, 0)
        mesh.start(node)
        await mesh.ready([node])
        await sleep(5)
        await mesh.kill(node, 15)
        mesh.wipe(node)
        subprocess.run(["cp", "-a", f"{mesh.scratch}/backup/.", node.folder / "data"], check=True)
    else:
        if CONTROL:
            sync()
        mesh.cut_power(node)
        mesh.reboot(node)
    print("the list before the start:", listed())
    if "same-disk" in sys.argv and listed() != [LIVE]:
        print("its bytes:", file.read_bytes())
        return int(not listed())
    assert listed() == [LIVE]
    if not PLAIN:
        mesh.cut([node])
    mesh.start(node)
    began, wrong = rig.now(), []
    while rig.now() < began + 30:
        if (got := listed()) != [LIVE]:
            wrong.append(got)
        await sleep(.1)
    print(f"in the next 30 s it had the lifted prefix for {sum(LIFTED in g for g in wrong) / 10} s, and lacked the live block for {sum(LIVE not in g for g in wrong) / 10} s; now:", listed())
    print("the node's own answer on the lifted prefix:", (await node.get(f"/v1/prefixes/{LIFTED}"))[1])
    return int(bool(wrong))

rig.main(story)
