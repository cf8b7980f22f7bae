#!/usr/bin/env python3
"""Clients that follow docs/api.md are logged once through kills, a wipe and two new keys on new machines, and a sensor reports an attack again (19).

7 seats. Three clients post to one node, each request under its own key until it gets a 200, and at the end all of them once more.
The first new key is a routine one. Before the second the node reaches one seat only, and is killed with requests in flight. That seat then stays away.
`sense --follow` reads a scan that goes on throughout.
Control: the same restarts, with the old key."""
import asyncio, collections, json, os, subprocess, sys
sys.dont_write_bytecode = True
from asyncio import gather, sleep
import rig

CONTROL, SCANNER = "control" in sys.argv, "45.7.7"


async def scan(file) -> None:
    print("at_ms,src,dst,dst_port,state,packets,bytes,duration_ms", file=file)
    for k in range(1 << 20):
        print(f"{int(rig.now() * 1000)},{SCANNER}.7,203.0.113.{1 + k % 250},22,refused,1,60,0", file=file, flush=True)
        await sleep(.05)


async def whole_log(node: rig.Node, log: str) -> list[dict]:
    """A retired key's log may have no known end, and its 503 has what is proved."""
    return (await node.get(f"/v1/logs/{log}?from=1&limit=50000"))[1].get("entries", [])


async def story(mesh: rig.Mesh) -> int:
    nodes = await mesh.up(7)
    node, keys, answers, wrong, is_posting = nodes[0], [nodes[0].id], collections.defaultdict(list), [], True

    async def until_acknowledged(prefix: str) -> dict:
        while (answer := await node.post([rig.verdict(prefix, .1)], prefix))[0] != 200:
            assert answer[0] in (-1, 0, 429, 503), answer
            await sleep(.3)
        answers[prefix].append(answer[1])
        return answer[1]

    async def client(number: int) -> None:
        for k in range(1 << 16):
            if not is_posting:
                return
            await until_acknowledged(f"46.{number}.{k >> 8}.{k & 255}/32")
            await sleep(.05 * number)

    async def restart(wipe: bool = False) -> None:
        await mesh.kill(node)
        if wipe:
            mesh.wipe(node)
            mesh.reboot(node)
        mesh.start(node)
        await mesh.ready([node])
        await sleep(2)

    async def new_machine() -> None:
        if CONTROL:
            return await restart()
        (machine := node.folder / f"machine-{len(keys)}").mkdir()
        file = f"{machine.name}/node.key"
        keys.append(json.loads(await mesh.must("key", "new", node.folder / file, "--json"))["id"])
        await mesh.change_roster(nodes[5], ["rotate", "--name", node.name, "--key", keys[-1]])
        await mesh.kill(node)
        config = node.folder / "node.toml"
        config.write_text("".join(f'key_file = "{file}"\n' if line.startswith("key_file") else line for line in config.open().readlines()))
        await restart(wipe=True)
        began = rig.now()
        while not (told := [e for e in await whole_log(nodes[3], keys[-1]) if e["prefix"] == SCANNER + ".0/24"]) and rig.now() < began + 30:
            await sleep(1)
        print(f"key {len(keys)}: the scan is reported {len(told)} times, {rig.now() - began + 2:.0f} s after the node was ready", flush=True)
        if not told:
            wrong.append(f"the sensor did not report the scan under key {len(keys)}")

    flows = mesh.scratch / "flows.csv"
    tasks = [asyncio.create_task(scan(flows.open("w")))]
    await sleep(.2)
    subprocess.Popen([mesh.command, "sense", "--format", "flows", flows, "--follow", "--home", "203.0.113.0/24", *node.at],
                     env={**os.environ, "XDG_STATE_HOME": str(mesh.scratch)})
    clients = gather(*map(client, range(3)))
    await sleep(8)
    await restart()
    await restart(wipe=True)
    assert any(e["prefix"] == SCANNER + ".0/24" for e in await whole_log(nodes[3], keys[0])), "the sensor found no scan"
    await new_machine()
    table = mesh.cut_links([(node, other) for other in nodes[2:]])
    await sleep(.3)
    await mesh.kill(node)
    await sleep(12)
    mesh.heal(table)
    await mesh.kill(nodes[1])
    await new_machine()
    await restart(wipe=True)
    is_posting = False
    await clients
    for prefix in list(answers):
        last = await until_acknowledged(prefix)
        if last.get("expired", False) != (last["reporter"] != keys[-1]):
            wrong.append(f"{prefix}: expired is wrong in {last}")
    places = collections.defaultdict(list)
    for key in keys:
        for entry in await whole_log(nodes[3], key):
            places[entry["prefix"]].append((key, entry["seq"]))
    for prefix, got in answers.items():
        if len(places[prefix]) != 1 or {(it["reporter"], it["first_seq"]) for it in got} != set(places[prefix]):
            wrong.append(f"{prefix} is logged at {places[prefix]}, and was answered {got}")
    print("requests by key:", [sum(got[0]["reporter"] == key for got in answers.values()) for key in keys],
          "; first answered as expired:", sum(got[0].get("expired", False) for got in answers.values()))
    print(f"expected nothing wrong; got {len(wrong)}", *wrong[:10], sep="\n")
    tasks[0].cancel()
    return int(bool(wrong))

rig.main(story, limit=500)
