#!/usr/bin/env python3
"""The flags of nodes that restart, pause and heal while blocks begin and are renewed (5, 34).

7 seats, default settings, 20 ms each way. No `block` may lack its certificate, no certified `until` may go back at any node,
and a fresh node may list no quorum that is 10 s old without one. A bare majority must list and stream its quorum within 10 s.
It also prints each time that a restarted node is stale again, which is late and not wrong."""
import sys
sys.dont_write_bytecode = True
import itertools, json, signal
from asyncio import create_task, gather, sleep
from collections import Counter
import rig
from rig import now

RENEWED = [f"45.0.{k}.0/24" for k in range(100)]
APART = "47.0.0.0/24"


async def story(mesh):
    nodes = await mesh.plan(7)
    mesh.delay(20)
    list(map(mesh.start, nodes))
    await mesh.ready(nodes)
    seen, wrong, states, newest = Counter(), Counter(), {n: [] for n in nodes}, [RENEWED[0]]

    def fault(what, *details):
        wrong[what] += 1
        if wrong[what] <= 3:
            print("WRONG:", what, *details, flush=True)

    async def load():
        for turn in itertools.count():
            newest[0] = f"46.{turn >> 8}.{turn & 255}.0/24"
            said = [rig.verdict(p, .8) for p in [newest[0], *RENEWED]]
            weak = [rig.verdict(f"2a0f:{turn + 1:x}:{k + 1:x}::/48", .01) for k in range(1500)]
            await gather(sleep(.5), *(n.post(said + weak) for n in nodes[:2]))

    async def follow_list(node):
        given = {}
        while True:
            asked, (code, got) = now(), await node.get("/v1/blocks", 3)
            for row in got["blocks"] if code == 200 else ():
                until, is_fresh = rig.seconds(row["until"]), not got["stale"] and not row.get("stale")
                seen["rows"] += 1
                if not row["certified"]:
                    seen["fresh rows without a certificate" if is_fresh else "stale rows without a certificate"] += 1
                    if is_fresh and asked - rig.seconds(row["since"]) > 10:
                        fault("a fresh row has had no certificate for 10 s", node.name, row)
                elif until < given.get(row["prefix"], 0):
                    fault(f"a {'fresh' if is_fresh else 'stale'} until went back", node.name, row, round(given[row["prefix"]] - until, 3))
                else:
                    given[row["prefix"]] = until
            if code == 200 and given.keys() - {row["prefix"] for row in got["blocks"]}:
                fault("a certified block is gone", node.name, "stale" * got["stale"], len(given), len(got["blocks"]))
            await sleep(.3)

    async def follow_state(node):
        while True:
            code, got = await node.get(f"/v1/prefixes/{newest[0]}", 3)
            state = "down" if code != 200 else "stale" if got["stale"] else "fresh"
            if not states[node] or states[node][-1][0] != state:
                states[node].append((state, now()))
            if got.get("state") == "block" and not got["certified"]:
                fault("a block has no certificate", node.name, got)
            await sleep(.04)

    async def restart(node, how, down):
        await mesh.kill(node, how)
        await sleep(down)
        begun = now()
        mesh.start(node)
        await mesh.ready([node])
        await sleep(8)
        course = [(state, round(t - begun, 1)) for state, t in states[node] if t > begun]
        print(f"{node.name} after {down} s down:", course, flush=True)
        seen["restarts"] += 1
        seen["stale again"] += any(a[0] == "fresh" and b[0] == "stale" for a, b in zip(course, course[1:]))

    async def bare_majority():
        reader, writer = await nodes[0].connect()
        writer.write(nodes[0].message("GET", "/v1/events?states=block,local"))
        table, begun = mesh.cut(nodes[4:]), now()
        posts = gather(*(n.post([rig.verdict(APART, .8)]) for n in nodes[2:4]))
        while APART.encode() not in (line := await reader.readline()):
            pass
        event, streamed = json.loads(line.partition(b":")[2]), now() - begun
        await mesh.until(nodes[:4], "/v1/blocks", lambda got: any(row["prefix"] == APART for row in got["blocks"]))
        print(f"a bare majority streamed its quorum after {streamed:.1f} s, and listed it after {now() - begun:.1f} s:", event, flush=True)
        if now() - begun > 10 or (event["state"], event.get("certified")) != ("local", False):
            fault("a bare majority did not show its quorum as local within 10 s")
        await gather(posts, sleep(15))
        mesh.heal(table)
        await mesh.state(nodes, APART, "block")

    tasks = [create_task(work) for work in (load(), *map(follow_list, nodes), *map(follow_state, nodes))]
    await sleep(10)
    for how, down in ((signal.SIGTERM, 0), (signal.SIGKILL, 0), (signal.SIGKILL, 5), (signal.SIGTERM, 12)):
        await gather(*(restart(node, how, down) for node in nodes[5:]))
    await bare_majority()
    nodes[4].process.send_signal(signal.SIGSTOP)
    await sleep(12)
    nodes[4].process.send_signal(signal.SIGCONT)
    await sleep(8)
    await gather(*(restart(node, signal.SIGKILL, 1) for node in nodes))
    assert seen["rows"] and not any(task.done() for task in tasks), tasks
    print(dict(seen), dict(wrong))
    return int(bool(wrong))

rig.main(story)
