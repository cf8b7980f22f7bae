"""The policy, late outcomes, first sight, history and the fleet, while nodes are down, wiped and cut off."""
import asyncio
import datetime
import json
import shutil
import subprocess
import time
from asyncio import gather, sleep

from directed import Directed, directed
from scenarios import DUE, GAP, lasting
from wire import verdict

EARLY = dict(sites=3, site_share=0.1, hold_seconds=30)


class Features(Directed):
    """Node 0 has the early tier."""

    def __init__(self, plan, out, scratch):
        super().__init__(plan, out, scratch)
        self.governed = []

    def enrol(self, fields, guest=False):
        node = super().enrol(fields, guest)
        if not node.i:
            with open(node.folder / "node.toml", "a") as config:
                print("\n[early]", *(f"{key} = {value}" for key, value in EARLY.items()), sep="\n", file=config)
            self.record.write("early", node=node.i, **EARLY)
        return node

    def watch(self, node):
        super().watch(node)
        if not node.tricks:
            self.spawn(self.follow_policy(node))
            self.spawn(self.follow(node, "fleet", "nodes", "id", "state", "version"))
            self.spawn(self.follow(node, "outcomes", "outcomes", "prefix", "outcome", "wrong", "right", "counts"))

    async def follow(self, node, kind, rows, *columns):
        while True:
            t0, (code, got) = self.now(), await node.api.get(f"/v1/{kind}", 5)
            if code == 200:
                self.record.write(kind, node=node.i, t0=t0, t1=self.now(), stale=got["stale"], rows=[[row[key] for key in columns] for row in got[rows]])
            await sleep(2)

    async def follow_policy(self, node):
        """More often while the node is not fresh, so as to get its first fresh answer."""
        while True:
            got = {"stale": False}
            for prefix in list(self.governed):
                t0, (code, got) = self.now(), await node.api.get(f"/v1/prefixes/{prefix}", 5)
                if code != 200:
                    break
                self.record.write("governed", node=node.i, t0=t0, t1=self.now(), prefix=prefix, state=got["state"], stale=got["stale"])
            await sleep(0.15 if got.get("stale", True) else 0.7)

    def wall(self, t):
        return datetime.datetime.fromtimestamp(time.time() - self.now() + t, datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")

    async def policy(self, node, *words, keys=("operator-0", "operator-1")):
        signers = [f"--with={self.folder / 'policy' / key}.key" for key in keys]
        run = await asyncio.to_thread(subprocess.run, [self.command, "policy", *words, *signers, *self.at(node)], capture_output=True, text=True)
        self.say("policy", *words, "exits", run.returncode, run.stderr.strip())
        return not run.returncode

    async def change(self, node, verb, prefix, seconds=None, is_durable=True, **signers):
        t0, done = self.now(), await self.policy(node, verb, prefix, *[f"--for={seconds}s"] * bool(seconds), **signers)
        line = dict(prefix=prefix, node=node.i, done=done, is_durable=is_durable)
        self.record.write("policy", **line, verb=verb, t0=t0, t1=self.now())
        if seconds:
            self.record.write("policy", **line, verb="end", t0=t0 + seconds - 1, t1=self.now() + seconds)

    async def govern(self, count, blocked=False):
        prefixes = self.prefixes("policy", count)
        del self.told[-count:]
        self.governed += prefixes
        if blocked:
            await self.cast(prefixes, "attack", [(node, 70) for node in self.some(0.5)])
        return prefixes

    async def outcome(self, node, prefixes, outcome, span, accusers):
        file = self.folder / "outcomes.txt"
        file.write_text("\n".join(prefixes))
        t0, done = self.now(), await self.policy(node, "outcome", f"--file={file}", f"--outcome={outcome}", f"--from={span[0]}", f"--to={span[1]}")
        self.record.write("outcome", node=node.i, t0=t0, t1=self.now(), done=done, prefixes=prefixes, outcome=outcome, accusers=[node.i for node in accusers])

    async def first_sight(self):
        """Three small sites cause a watch, weakly or enough for the early tier. One more sensor then sees the prefix, and another suspects it."""
        (prefix,), sound = self.prefixes("first-sight"), self.sound()
        sizes = {node: sum(seat.site == node.site for seat in self.seats) for node in {node.site: node for node in sound}.values()}
        watchers, each = sorted(sizes, key=sizes.get)[:3], self.random.choice([5, 11])
        others = [node for node in sound if node not in watchers][:2]
        await self.cast([prefix], "attack", [(node, each * sizes[node]) for node in watchers] + [(node, self.random.choice([19, 20, 79, 80])) for node in others[:1]])
        for node in others[1:]:
            t0, (code, _) = self.now(), await node.api.call("/v1/suspicions", json.dumps([{"prefix": prefix}]))
            self.record.write("suspicion", node=node.i, prefix=prefix, t0=t0, t1=self.now(), code=code)
        for wait in DUE, 10, 25, 30:
            await sleep(wait)
            await gather(*(self.ask_tally(node, prefix) for node in self.nodes[:1] + watchers + others))

    async def tell_stories(self):
        self.spawn(super().tell_stories())
        while self.telling:
            self.spawn(self.first_sight())
            await sleep(5)

    async def ask_about_the_past(self, node):
        for prefix in self.random.sample(self.told, 25) + self.governed * 2:
            t = self.random.uniform(15, self.now() - 5)
            path, t0, got = f"/v1/why/{prefix}?exact=true&at={self.wall(t)}", self.now(), {}
            while not got.get("search", {}).get("done") and self.now() < t0 + 10:
                _, got = await node.api.get(path)
                await sleep(0.05)
            self.record.write("past", node=node.i, prefix=prefix, t=t, asked=t0, state=got.get("state"), stale=got.get("stale"), recorded=got.get("recorded"))

    async def audit(self):
        await super().audit()
        await asyncio.wait([self.spawn(self.ask_about_the_past(node)) for node in self.honest()], timeout=20)


@directed(Features, nodes=9, sites=5, story_every=3)
async def policy(m):
    """The policy changes while nodes are dead, wiped and cut off, and on the wrong side of a cut. Then all crash, and two lose their data."""
    (freed, returned, briefly), (denied, ended, lonely, last) = await m.govern(3, blocked=True), await m.govern(4)
    dead, wiped, cut, one, two = m.sound()[:5]
    await m.change(one, "allow", returned)
    await m.change(wiped, "deny", ended)
    await sleep(GAP)
    async with m.cut([cut]):
        async with m.down([dead]), m.down([wiped], "wipe", reboot=True):
            await m.change(one, "allow", freed)
            await m.change(two, "deny", denied)
            await m.change(two, "remove", returned)
            await m.change(one, "remove", ended)
            await m.change(one, "allow", briefly, 60, keys=["on-call"])
            await m.change(cut, "allow", lonely, keys=["on-call"], is_durable=False)
        await sleep(25)
    await sleep(35)
    await m.change(one, "deny", last)
    async with m.down(m.nodes, reboot=True), m.fault("wipe", [one, two]):
        for node in one, two:
            shutil.rmtree(node.folder / "data")
    await sleep(30)
    await m.change(two, "remove", freed)
    await sleep(DUE)


@directed(Features, nodes=9, sites=5, life=40, story_every=3)
async def late_outcomes(m):
    """Outcomes on expired verdicts sink a liar while nodes are dead, wiped and cut off. That outlasts its wipe and a reboot of all, until they are corrected."""
    begun, smeared = m.wall(m.now() - 2), m.prefixes("late-smeared", 100)
    attackers, votes = await m.attack("late-attackers", 30, 20, m.sound())
    await gather(*(node.api.post([verdict(prefix) for prefix in smeared]) for node in m.liars))
    span = begun, m.wall(m.now() + 2)
    await sleep(m.plan.life + 20)
    dead, wiped, cut, one = m.sound()[:4]
    async with m.down([dead]), m.down([wiped], "wipe"), m.cut([cut]):
        await m.outcome(one, attackers, "attack", span, [node for node, _ in votes])
        await m.outcome(one, smeared, "benign", span, m.liars)
        await sleep(30)
    await sleep(20)
    await m.lose_disk(m.liars[0], "wipe")
    await lasting(m.down(m.nodes, reboot=True), 0)
    await sleep(45)
    async with m.cut([cut]):
        await m.outcome(wiped, smeared, "attack", span, m.liars)
        await sleep(20)
    await sleep(20)
