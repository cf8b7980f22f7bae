#!/usr/bin/env python3
"""In an even cut of 12 nodes under load, neither half enforces its own quorums. The control has no cut.

  even-cut.py [SECONDS [CUT_OFF]]    60 and 6 unless given. With 4 cut off, the other 8 must stay fresh
"""
import asyncio, sys
sys.dont_write_bytecode = True
import rig
from rig import now, verdict

CONTROL = sys.argv[1:] == ["control"]
SECONDS, CUT_OFF = ([int(it) for it in sys.argv[1:] if it.isdigit()] + [None, None])[:2]
SECONDS, CUT_OFF = SECONDS or 60, CUT_OFF or 6
PER_SECOND = 150


def batch(node, number):
    first = number * PER_SECOND
    return [verdict(f"{11 + node.i}.{n >> 16}.{n >> 8 & 255}.{n & 255}/32", 0.3) for n in range(first, first + PER_SECOND)]


class Load:
    """A batch a second at each node, none of which waits for another."""

    def __init__(self, nodes):
        self.nodes, self.answers, self.is_over = nodes, [], False
        self.running = asyncio.ensure_future(self.run())

    async def run(self):
        began = now()
        while not self.is_over:
            number = len(self.answers)
            self.answers.append([asyncio.ensure_future(it.post(batch(it, number), f"key-{number}")) for it in self.nodes])
            await asyncio.sleep(began + number + 1 - now())

    async def faults(self, node, reader):
        """Retries each batch, and compares its numbers with the log that another node reads."""
        log, faults = [], []

        async def retry(number):
            code, got = await self.answers[number][node.i]
            for _ in range(5):
                if code != 200:
                    code, got = await node.post(batch(node, number), f"key-{number}")
            return number, got

        answers = []
        for first in range(0, len(self.answers), 32):
            answers += await asyncio.gather(*map(retry, range(first, min(len(self.answers), first + 32))))
        while more := (await reader.get(f"/v1/logs/{node.id}?from={len(log) + 1}&limit=1000"))[1]["entries"]:
            log += [(it["prefix"], it["confidence"]) for it in more]
        for number, got in answers:
            logged = log[got["first_seq"] - 1:got["last_seq"]] if "first_seq" in got else got
            if logged != [(it["prefix"], 0.3) for it in batch(node, number)]:
                faults.append(f"batch {number} of {node.name}: {str(logged)[:200]}")
        if sum(confidence == 0.3 for _, confidence in log) != len(answers) * PER_SECOND:
            faults.append(f"{node.name} has not logged each batch once")
        return faults


async def enforced(nodes, prefix, states, patience):
    """The seconds until all say so, and their answers."""
    began = now()
    while True:
        answers = [got for _, got in await asyncio.gather(*(it.get(f"/v1/prefixes/{prefix}") for it in nodes))]
        if all(it.get("state") in states for it in answers) or now() - began > patience:
            return now() - began, answers
        await asyncio.sleep(0.2)


async def story(mesh):
    nodes = await mesh.up(12)
    sides, faults, attackers, load = (nodes[:CUT_OFF], nodes[CUT_OFF:]), [], [], Load(nodes)
    await asyncio.sleep(5)
    cut, began = None if CONTROL else mesh.cut(sides[0]), now()
    for share in 0.5, 0.75, 1:
        await asyncio.sleep(began + share * SECONDS - now())
        for side in sides:
            attackers.append(prefix := f"45.0.{len(attackers)}.0/24")
            posts = asyncio.gather(*(it.post([verdict(prefix, 1.0)]) for it in side[:3]))
            took, answers = await enforced(side, prefix, ("local", "block"), 10)
            print(f"after {now() - began:.0f} s, {len(side)} nodes say {sorted({(it.get('state'), it.get('stale')) for it in answers})} in {took:.1f} s")
            if took > 10 or any(it["stale"] != (not CONTROL and len(side) < 8) for it in answers):
                faults.append(f"{prefix} is not enforced as it should be")
            await posts
    if cut:
        mesh.heal(cut)
    healed, firsts, lapses = now(), {}, set()
    while len(firsts) < 3 or now() - healed < 20:
        statuses = [got for _, got in await asyncio.gather(*(it.get("/v1/status") for it in nodes))]
        lapses |= {it.name for it in sides[1] if len(sides[1]) >= 8 and statuses[it.i]["state"] != "fresh"}
        for what, holds in (("fresh", all(it["state"] == "fresh" for it in statuses)), ("writable", all(it["writable"] for it in statuses)),
                            ("the last block", (await enforced(nodes, attackers[-2], ("block",), 0))[1][-1]["state"] == "block")):
            if holds and what not in firsts:
                firsts[what] = round(now() - healed, 1)
        if now() - healed > 90:
            faults.append("the heal has not ended after 90 s")
            break
        await asyncio.sleep(0.25)
    print("seconds from the heal:", firsts)
    faults += [f"{name} of the larger side turned stale" for name in sorted(lapses)]
    load.is_over = True
    await load.running
    for prefix in attackers:
        if (await enforced(nodes, prefix, ("block",), 10))[0] > 10:
            faults.append(f"{prefix} is not blocked everywhere")
    for node in nodes:
        faults += await load.faults(node, nodes[(node.i + 6) % 12])
    print(f"{len(load.answers)} batches at each node. Faults:", faults[:10])
    return int(bool(faults))

rig.main(story, SECONDS * 1.3 + 280)
