#!/usr/bin/env python3
"""Every data folder is put back from a backup, with `last-seal` current. Every node must take posts again (promises 27, 169)."""
import asyncio, itertools, os, subprocess, sys
sys.dont_write_bytecode = True
os.environ.setdefault("REPMESH_JAVA_OPTS", "-Xmx768m")
import rig
from rig import now, verdict

CONTROL, SEATS = "control" in sys.argv[1:], int(os.environ.get("SEATS", 7))


async def story(mesh: rig.Mesh) -> int:
    mesh.command = os.environ.get("PROGRAM", mesh.command)
    nodes = await mesh.up(SEATS)
    serial, last = itertools.count(), {}

    async def noise(node: rig.Node) -> None:
        while True:
            k = next(serial)
            code, got = await node.post([verdict(f"50.{k >> 8}.{k & 255}.0/24", .01)], f"key-{k}")
            last[node.i] = code, got.get("last_seq") or got.get("detail")
            await asyncio.sleep(.1)
    tasks = [asyncio.ensure_future(noise(n)) for n in nodes]
    for _ in range(int(os.environ.get("ROUNDS", 3))):
        await asyncio.sleep(3)
        for node in nodes:
            subprocess.run(["cp", "-a", node.folder / "data", node.folder / "backup"], capture_output=True)
        await asyncio.sleep(7)
        await asyncio.gather(*map(mesh.kill, nodes))
        for node in nodes:
            mesh.reboot(node)
            subprocess.run("rm -r backup" if CONTROL else "rm -r data && mv backup data", shell=True, cwd=node.folder, check=True)
            mesh.start(node)
        last.clear()
        began = now()
        while (stuck := [n for n in nodes if last.get(n.i, [0])[0] != 200]) and now() < began + 80:
            await asyncio.sleep(1)
        print(f"after {now() - began:.0f} s, without a 200:", {n.i: last.get(n.i) for n in stuck}, flush=True)
        for node in stuck[:2]:
            print((await node.get("/v1/status"))[1].get("warnings"), (mesh.scratch / f"{node.name}.log").read_text()[-1200:])
        if stuck:
            print(await mesh.cli("recover", "--disk-is-current", *stuck[0].at))
            await mesh.kill(stuck[0])
            mesh.start(stuck[0])
            await asyncio.sleep(35)
            print("after its restart:", last[stuck[0].i])
            return 1
    for task in tasks:
        task.cancel()
    return 0


rig.main(story, 400)
