#!/usr/bin/env python3
"""Runs a real mesh under uneven load and random faults, and records what clients send and get. It judges nothing: see check.py."""
import argparse, asyncio, contextlib, hashlib, itertools, json, math, os, random, shutil, signal, subprocess, sys, traceback
sys.dont_write_bytecode = True
from asyncio import gather, sleep
from pathlib import Path
import rig
from rig import now

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("out", type=Path)
for name, default in dict(nodes=7, sites=0, seconds=300, life=600, hold=3600, seed=1, rate=300, burst=1000).items():
    parser.add_argument("--" + name, type=int, default=default)
parser.add_argument("--stories", type=float, default=1.2, help="new prefixes with a story, each second")
parser.add_argument("--faults", default="", help="only these, parted by commas; or none")
parser.add_argument("--power", action="store_true", help="reboots lose what was not synced; needs loop devices")
parser.add_argument("--list", action="store_true", help="turn the list enforcer on")
parser.add_argument("--more", action="store_true", help="also full disks (with --power), overload, and outages of over a life")
parser.add_argument("--no-liar", action="store_true")
parser.add_argument("--guests", type=int, default=0)
parser.add_argument("--waiting", type=int, default=0, help="seats that are added and do not count yet")
parser.add_argument("--delay", type=int, default=0, help="ms each way")
parser.add_argument("--hostile", action="store_true", help="the last seat is captured, plays random tricks, and is rotated again and again")
parser.add_argument("--rosters", action="store_true", help="publish rosters that leave N as it is")
parser.add_argument("--plan", default="", help="SECOND:WHAT,... with WHAT one of newkey, newkey-wipe, blackout, outage")
parser.add_argument("--clocks", action="store_true", help="wrong wall clocks, at up to 2 nodes at a time")
parser.add_argument("--calm", type=float, default=1, help="stretches the pauses between faults")
TRICKS = "whitewash pile-on echo drop-pages delay-pages spoil-seals dawdle eclipse fork fork-unsealed rewrite-past show-to-one last-moment skip-pages false-notices false-quorums twin-guests forge replay store-nothing lie-about-tails lie-in-snapshots hide-decisions misdate fake-time fake-heartbeats smear".split()
CATEGORIES = ["scan", "bruteforce", "ddos", "exploit", "spam", "c2", "other"]


def entries_of(request):
    """An entry is [prefix, stance or outcome, category, hundredths]. The first of a request names it, and so do the fillers."""
    r = request["r"]
    name = lambda k: f"2a0f:{0x1000 + r // 0x8000:x}:{0x1000 + r % 0x8000:x}:{0x1000 + k:x}::/64"
    own = (lambda k: [name(k), "attack", None, 100]) if request["confirms"] else lambda k: [name(k), "attack", CATEGORIES[(r + k) % 7], (r * 7 + k) % 20]
    return [own(0), *request["said"], *(own(k - k % 2 * (r % 5 == 0)) for k in range(1, request["fill"] + 1))]


def body_of(request):
    return [dict(prefix=p, outcome=s) if request["confirms"] else rig.verdict(p, h / 100, s, c) for p, s, c, h in entries_of(request)]


def rows_of(got):
    return [[e["seq"], e.get("time"), e["prefix"], e.get("stance") or e["outcome"], e.get("category"), round(100 * e.get("confidence", 1))] for e in got.get("entries", [])]


class Run:
    def __init__(self, mesh, args):
        self.mesh, self.args, self.rnd, self.dice = mesh, args, random.Random(args.seed), random.Random(args.seed + 1000)
        args.out.mkdir(parents=True, exist_ok=True)
        self.file, self.tasks, self.ids, self.names = open(args.out / "record.jsonl", "w"), set(), itertools.count(1), itertools.count(1)
        self.told, self.recent, self.old, self.ends, self.governed = [], [], {}, {}, []
        self.busy, self.unrepaired, self.copies, self.loading, self.watching = set(), {}, {}, True, True

    def write(self, k, **fields):
        self.file.write(json.dumps({"k": k, **fields}, separators=(",", ":")) + "\n")

    def spawn(self, work):
        async def guarded():
            try:
                await work
            except Exception:
                self.write("broken", why=traceback.format_exc())
                traceback.print_exc()
        self.tasks.add(task := asyncio.ensure_future(guarded()))
        task.add_done_callback(self.tasks.discard)
        return task

    async def ask(self, k, node, path, shape=lambda got: got, timeout=20, **more):
        t0, (code, got) = now(), await node.get(path, timeout)
        if code >= 0:
            self.write(k, n=node.i, t0=t0, t1=now(), code=code, got=shape(got) if code == 200 else got, **more)
        return got if code == 200 else None

    # ---- posts

    def request(self, node, said=(), fill=0, confirms=False, key=True, bad=None):
        r = next(self.ids)
        request = dict(r=r, n=node.i, said=list(said), fill=fill, confirms=confirms, key=f"key-{r}" if key is True else key, bad=bad)
        self.write("request", t=now(), **request)
        return request

    def words(self, request):
        body, head = body_of(request), {"Idempotency-Key": request["key"]} if request["key"] else {}
        if request["bad"] == 400:
            body.append(rig.verdict(self.rnd.choice(["45.0.0.1/24", "45.0.0.0/15", "2a0f::/31"])) if self.rnd.random() < .6 else rig.verdict("45.0.0.0/24", 1.01))
        if request["bad"] in (401, 403):
            head["Authorization"] = "Bearer " + (rig.READ_TOKEN if request["bad"] == 403 else "0" * 32)
        return "POST", "/v1/confirmations" if request["confirms"] else "/v1/verdicts", body, head

    def answered(self, request, t0, code, head, data, **more):
        got = json.loads(data or "{}")
        if code >= 0:
            self.write("try", r=request["r"], n=request["n"], t0=t0, t1=now(), code=code, got=got, retry_after=head.get("retry-after"), **more)
        if code == 200:
            log = self.log_of(request["n"], got["log"])
            self.ends[log] = max(self.ends.get(log, 0), got["last_seq"])
            if request["key"] and request["fill"] < 300:
                self.old.setdefault(request["n"], []).append(request)
            if self.rnd.random() < .02:
                self.spawn(self.count_copies(request, got))

    def log_of(self, n, name):
        """Logs are numbered: a seat's first has the seat's number, and each new key takes the next free one."""
        if name not in self.log_names:
            self.log_names[name] = self.nodes[n].log
            self.write("log_name", name=name, log=self.nodes[n].log, n=n, t=now())
        return self.log_names[name]

    def log_id(self, log):
        return next((name for name, k in self.log_names.items() if k == log), self.keys[log])

    async def attempt(self, request, timeout=8):
        t0, answer = now(), await self.nodes[request["n"]].raw(*self.words(request), timeout=timeout)
        self.answered(request, t0, *answer, patience=timeout)
        return answer[0]

    async def send(self, request, patience=None):
        end = now() + (self.rnd.choice([0, 10, 30, 90]) if patience is None else patience)
        if request["key"] and self.rnd.random() < .06:
            self.spawn(self.attempt(request, self.rnd.choice([.003, .03, 8])))
        while (code := await self.attempt(request)) in (-1, 0, 429, 503) and request["key"] and now() < end and self.loading:
            await sleep(self.rnd.uniform(.2, 3))
        return code

    async def pipeline(self, node):
        requests = [self.request(node, fill=self.rnd.choice([0, 3, 60]), key=self.rnd.choice([True, None])) for _ in range(self.rnd.randint(2, 12))]
        with contextlib.suppress(*rig.BROKEN):
            reader, writer = await asyncio.wait_for(node.connect(), 3)
            t0, left = now(), list(requests)
            self.write("pipeline", rs=[r["r"] for r in requests])
            try:
                writer.write(b"".join(node.message(*self.words(r)) for r in requests))
                while left:
                    self.answered(left[0], t0, *await asyncio.wait_for(rig.read_answer(reader), 12))
                    left.pop(0)
            finally:
                writer.transport.abort()
                for request in left:
                    self.answered(request, t0, 0, {}, b"")

    async def noise(self, node, rate):
        while self.loading:
            fill = self.rnd.choice([0, 0, 2, 10, 40, 150]) if self.rnd.random() > rate / 60000 else 4999
            await sleep(self.rnd.expovariate(rate / 36) * (1 + .9 * math.sin(now() / 23 + node.i)))
            luck, old = self.rnd.random(), self.old.get(node.i)
            if not self.loading:
                return
            if luck < .03:
                self.spawn(self.pipeline(node))
            elif luck < .06:
                bad = self.rnd.choice([400, 400, 400, 401, 401, 403, 403, 413])
                self.spawn(self.attempt(self.request(node, fill=5000 if bad == 413 else 2, bad=bad)))
            elif luck < .08 and old:
                self.spawn(self.attempt(self.request(node, fill=2, key=self.rnd.choice(old)["key"], bad=422)))
            else:
                self.spawn(self.send(self.request(node, fill=fill, key=True if luck < .85 else None)))

    async def steady(self, node):
        """Old keys again, confirmations, and certain verdicts of the node's own sensor."""
        while self.loading:
            luck, old = self.rnd.random(), self.old.get(node.i)
            if luck < .4 and old:
                self.spawn(self.attempt(self.rnd.choice(old if luck < .2 else old[-20:])))
            elif node is self.quiet:
                pass
            elif luck < .85:
                self.spawn(self.send(self.request(node, confirms=True, key=self.rnd.choice([True, True, None])), self.rnd.choice([0, 0, 15])))
            else:
                self.spawn(self.own_word(node))
            await sleep(self.rnd.expovariate(.6))

    async def own_word(self, node):
        prefix = self.prefix()
        self.spawn(self.say(node, [prefix], "attack", self.rnd.choice([94, 95, 100])))
        for wait in (2, 20, 40):
            await sleep(wait)
            await self.ask("prefix", node, f"/v1/prefixes/{prefix}", p=prefix)

    # ---- stories of prefixes

    def prefix(self):
        k = next(self.names)
        return self.rnd.choice([f"{45 + (k >> 16)}.{k >> 8 & 255}.{k & 255}.0/24"] * 4 + [f"2a0e:{0x1000 + (k >> 15):x}:{0x1000 + (k & 0x7fff):x}::/48", f"{45 + (k - 1 >> 16)}.{k - 1 >> 8 & 255}.{k - 1 & 255}.7/32"])

    async def say(self, node, prefixes, stance, hundredths, after=0, confirms=False, patience=None):
        await sleep(after)
        if self.loading:
            self.recent.append((self.rnd.choice(prefixes), node))
            return await self.send(self.request(node, [[p, stance, None if confirms else "scan", hundredths] for p in prefixes], confirms=confirms), patience)

    async def vote(self, prefixes, stance, total, spread=0, least=0, patience=None):
        """Some seats say so, with confidences that add up to total."""
        for n in self.nodes[self.args.nodes:]:
            if len(prefixes) < 9 and self.rnd.random() < .3:
                self.spawn(self.say(n, prefixes, stance, 90))
        voters = [n for n in self.nodes[:self.args.nodes] if n is not self.liar and (n is not self.quiet or self.rnd.random() < .005)]
        total = min(total, 100 * len(voters))
        count = min(len(voters), max(least, math.ceil(total / 100) + self.rnd.choice([0, 0, 1, 2])))
        shares = [total // count + (k < total % count) for k in range(count)]
        for _ in range(count):
            a, b = self.rnd.randrange(count), self.rnd.randrange(count)
            move = self.rnd.randint(0, min(shares[a], 100 - shares[b]))
            shares[a] -= move
            shares[b] += move
        await asyncio.wait([self.spawn(self.say(n, prefixes, stance, h, self.rnd.uniform(0, spread), patience=patience))
                            for n, h in zip(self.rnd.sample(voters, count), shares)], timeout=spread + (patience or 6))

    async def story(self):
        prefix, N, life, hold, pick = self.prefix(), self.args.nodes, self.args.life, self.args.hold, self.rnd.choice
        self.told.append(prefix)
        strong = 21 * N + 100 * ((N - 1) // 5)
        for step in range(self.rnd.randint(1, 6)):
            what, spread = pick(["block"] * 4 + ["under", "watch", "liar"] + ["clear"] * 7 * bool(step)), pick([0, 0, 0, 0, 1, 8, 30, life * .9, life * 1.5])
            if what == "block":
                await self.vote([prefix], "attack", pick([21 * N, 21 * N, 21 * N - 1, 20 * N, 30 * N, 45 * N]), spread)
            elif what == "under":
                await self.vote([prefix], "attack", pick([20 * N - 1, 12 * N]), spread)
            elif what == "watch":
                await self.vote([prefix], "attack", pick([N - 1, N, N, 8 * N]), spread, least=pick([2, 3, 3, 4]))
                node, t0 = pick(self.honest), now()
                code, _ = await node.call("POST", "/v1/suspicions", [dict(prefix=prefix)])
                self.write("suspicion", n=node.i, p=prefix, t0=t0, t1=now(), code=code)
                self.recent.append((prefix, node))
            elif what == "liar" and self.liar and not self.args.hostile:
                await gather(self.say(self.liar, [prefix], "attack", 90), self.vote([prefix], "attack", 21 * N - 80))
            elif what == "clear":
                await self.vote([prefix], "clear", pick([20 * N - 1, 21 * N, 25 * N, strong, strong, strong + 50]), pick([0, 0, 0, 0, 8, spread]))
            await sleep(pick([0, .3, 2, 13, 13, 25, 25, 60, life - 3, life + 15, life + 75] + [life + hold + self.rnd.uniform(-12, 3), hold + self.rnd.uniform(-20, 20)] * 2 * (now() + life + hold + 30 < self.began + self.args.seconds)))
            if not self.loading:
                return

    async def stories(self):
        while self.loading:
            self.spawn(self.story())
            await sleep(self.rnd.expovariate(self.args.stories))

    async def bursts(self):
        N = self.args.nodes
        while self.args.burst:
            await sleep(self.rnd.uniform(60, 300))
            prefixes = list({self.prefix(): 0 for _ in range(self.args.burst)})
            self.told += prefixes[::100]
            await self.vote(prefixes, "attack", 30 * N, 3, least=math.ceil(N * .5), patience=60)
            await sleep(self.rnd.uniform(5, 60))
            await self.vote(prefixes[len(prefixes) // 10:], "clear", 45 * N, 3, patience=60)
            self.told += prefixes[:len(prefixes) // 5:10]
            self.spawn(self.renew(prefixes[len(prefixes) // 20:len(prefixes) // 8]))

    async def renew(self, prefixes):
        """An attack that goes on: some of these are blocked, and some were lifted."""
        for _ in range(self.rnd.choice([1, 3, 20])):
            await sleep(self.rnd.choice([.03, .1, .5, .99, 1.2]) * self.args.life)
            await self.vote(prefixes, "attack", self.rnd.choice([21, 30]) * self.args.nodes, self.rnd.choice([0, 5]), patience=30)

    async def clocks(self):
        while self.loading:
            await sleep(self.dice.uniform(10, 120))
            node = self.dice.choice([n for n in self.nodes if n not in self.skewed])
            self.skewed.add(node)
            for shift in (self.dice.choice([-1, 1]) * self.dice.choice([3, 20, 50, 700, 5000, 90000, 40000000]), 0):
                self.mesh.shift_clock(node, shift)
                self.write("clock", n=node.i, t=now(), shift=shift)
                print(f"[{now() - self.began:6.1f}] clock", node.i, shift, flush=True)
                await sleep(self.dice.uniform(40, 240) * bool(shift))
            self.skewed.discard(node)

    async def new_key(self, wipe):
        mesh, (node,) = self.mesh, self.take(1)
        wipe = wipe and len(self.unrepaired.keys() - {node}) < 2
        (folder := node.folder / f"key-{len(self.keys)}" if wipe else self.key_folders.get(node, node.folder)).mkdir(exist_ok=True)
        self.key_folders[node] = folder
        key = json.loads(await mesh.must("key", "new", path := folder / f"new-{len(self.keys)}.key", "--json"))["id"]
        await mesh.ready([at := self.dice.choice([n for n in self.nodes if n is not node])])
        file = await mesh.change_roster(at, ["rotate", "--name", node.name, "--key", key], publish=False)
        with self.fault("wipe" if wipe else "term", [node], new_key=True):
            t0 = now()
            await mesh.publish(at, file)
            self.write("roster", n=at.i, t=now(), version=json.loads(file.read_text()).get("version"))
            self.write("rotation", n=node.i, t0=t0, t1=now(), old=node.log, new=len(self.keys), wipe=wipe)
            await sleep(self.dice.choice([0, 5, 15]))
            await mesh.kill(node, signal.SIGTERM)
            await sleep(.5)
            if wipe:
                self.unrepaired[node] = math.inf
                mesh.wipe(node)
            config = node.folder / "node.toml"
            config.write_text(f'key_file = "{path}"\n' + "".join(l for l in config.read_text().splitlines(True) if not l.startswith("key_file")))
            await asyncio.to_thread(subprocess.run, ["sync", "-f", config])
            node.id, node.log = key, len(self.keys)
            self.keys[node.log] = key
            mesh.start(node)
        if node in self.unrepaired:
            self.unrepaired[node] = now()
        await sleep(3)
        self.busy.discard(node)

    async def tail_logs(self):
        """Copies of the logs as they grow, so that a record can be judged before its end."""
        starts = {}
        while self.watching:
            for log in list(self.keys):
                node, start, t0 = self.rnd.choice(self.honest), starts.get(log, 1), now()
                code, got = await node.get(f"/v1/logs/{self.log_id(log)}?from={start}&limit=5000", 3)
                if code == 200:
                    self.write("tail", n=node.i, log=log, t0=t0, start=start, rows=(rows := rows_of(got)), whole=len(rows) < 5000)
                    starts[log] = start + len(rows)
            self.file.flush()
            await sleep(4)

    async def catch_liar(self):
        prefixes = list({self.prefix(): 0 for _ in range(110)})
        await self.say(self.liar, prefixes, "attack", 90, patience=60)
        await sleep(2)
        judges = [n for n in self.nodes if n not in (self.liar, self.quiet)][:math.ceil(.5 * self.args.nodes)]
        if set(await gather(*(self.say(n, prefixes, "benign", 100, confirms=True, patience=60) for n in judges))) == {200}:
            self.write("caught", n=self.liar.i, t=now())

    async def govern(self, k):
        """A policy, or one node's allowlist, on a blocked /24, on a part of it, or on a prefix that nobody accused."""
        whole, pick = f"99.{k >> 8}.{k & 255}.0/24", self.rnd.choice
        target = pick([whole, whole, whole.replace(".0/24", ".64/26")])
        if self.rnd.random() < .7:
            await self.vote([whole], "attack", 35 * self.args.nodes, patience=20)
        self.governed.append(target)
        home = pick(self.honest)
        for verb in pick([["add"], ["add", "delete"]] if k % 2 else [["allow"], ["deny"], ["allow", "remove"], ["deny", "remove"], ["deny", "allow"], ["allow", "deny"], ["on-call"], ["brief"]]):
            for _ in range(6):
                if not self.loading:
                    return
                node, t0 = home if k % 2 else pick([n for n in self.honest if n.process] or self.honest), now()
                if k % 2:
                    code, got = await (node.call("POST", "/v1/allowlist", dict(prefix=target)) if verb == "add" else node.call("DELETE", f"/v1/allowlist/{target}"))
                    done = code == 200 and got["saved"] or code == 404
                    self.write("allowlist", n=node.i, p=target, verb=verb, t0=t0, t1=now(), code=code, done=done)
                    if code == 0:
                        return
                else:
                    lasts = {"on-call": 70, "brief": 50}.get(verb)
                    word = {"on-call": "allow", "brief": "deny"}.get(verb, verb)
                    self.write("changing", p=target, t0=t0)
                    code, out, err = await self.mesh.policy(node, word, target, *[f"--for={lasts}s"] * bool(lasts), **dict(keys=["on-call"]) if verb == "on-call" else {})
                    self.write("change", n=node.i, p=target, verb=word, lasts=lasts, t0=t0, t1=now(), code=code, done=(done := code == 0), text=(out + err)[-400:])
                if done:
                    break
                await sleep(8)
            await sleep(pick([0, 15, 60]))

    async def governing(self):
        for k in itertools.count():
            if not self.loading:
                return
            self.spawn(self.govern(k))
            await sleep(self.rnd.uniform(5, 20))

    # ---- readers

    async def follow_list(self, k, node, path, pause, items):
        """Lists are long, so the record has what differs from the node's last answer."""
        before = {}
        while self.watching:
            t0, (code, got) = now(), await path() if callable(path) else await node.get(path)
            if code == 200:
                after = items(got)
                self.write(k, n=node.i, t0=t0, t1=now(), stale=got.get("stale"), put={p: v for p, v in after.items() if before.get(p) != v}, gone=[p for p in before if p not in after])
                before = after
            elif code > 0:
                self.write("refusal", n=node.i, t0=t0, t1=now(), code=code, got=got)
            await sleep(pause if code == 200 and not got.get("stale") or pause > 1 else .25)

    async def follow_events(self, node):
        last = "0"
        while self.watching:
            writer = None
            with contextlib.suppress(*rig.BROKEN):
                async with asyncio.timeout(self.rnd.uniform(5, 90)):
                    reader, writer = await node.connect()
                    writer.write(node.message("GET", "/v1/events?states=block", None, {"Last-Event-ID": last}))
                    code, head = await rig.read_head(reader)
                    text = b""
                    if code == 200:
                        self.write("stream", n=node.i, t=now(), asked=last, given=(last := head["last-event-id"]))
                    while code == 200 and (part := await rig.read_chunk(reader)):
                        *whole, text = (text + part).split(b"\n\n")
                        events = [(e.split(b"\n")[0][4:].decode(), json.loads(e.split(b"data: ")[1])) for e in whole if e.startswith(b"id:")]
                        if events:
                            last = events[-1][0]
                            self.write("events", n=node.i, t=now(), rows=[[i, e["prefix"], e["state"], e["stale"], e["time"]] for i, e in events])
            if writer:
                writer.transport.abort()
                self.write("stream_end", n=node.i, t=now())
            await sleep(self.rnd.choice([.3, .3, 6]))

    async def follow_taxii(self, node):
        after = None
        while self.watching:
            t0, rows, more = now(), [], True
            while more:
                code, head, data = await node.raw("GET", "/taxii2/mesh/collections/blocks/objects/" + (f"?added_after={after}" if after else ""))
                got = json.loads(data) if code == 200 else {}
                rows += [[o["id"], o["pattern"].split("'")[1], o["valid_until"], o.get("revoked", False)] for o in got.get("objects", []) if o["type"] == "indicator"]
                after, more = head.get("x-taxii-date-added-last", after), got.get("more")
            if code == 200 or rows:
                self.write("taxii", n=node.i, t0=t0, t1=now(), code=code, rows=rows)
            await sleep(4)

    async def follow_status(self, node):
        for turn in itertools.count():
            if not self.watching:
                return
            t0, (ready, _) = now(), await node.get("/readyz")
            got = await self.ask("status", node, "/v1/status", lambda got: {k: v for k, v in got.items() if k not in ("id", "log", "name", "site", "sensors")}, ready=ready, ready_t0=t0)
            if got and got["repaired"] and t0 > self.unrepaired.get(node, math.inf):
                del self.unrepaired[node]
                self.spawn(self.audit(node, t0))
            if turn % 3 == 0 or got and got["partial"]:
                await self.ask("reporters", node, "/v1/reporters", lambda got: [[r["name"], r["credibility"], r["forked"], r["last_seq"], r["errors"]] for r in got["reporters"]], state=got and got["state"], state_t0=t0)
            if turn % 8 == 0:
                await self.ask("fleet", node, "/v1/fleet", lambda got: dict(stale=got["stale"], nodes={r["name"]: r["state"] for r in got["nodes"]}))
                await self.ask("healthz", node, "/healthz")
            await sleep(.7 if ready == 200 else .3)

    async def audit(self, node, t):
        """What a node holds when it first says repaired."""
        for log, end in list(self.ends.items()):
            for start in (1, self.rnd.randint(1, end), self.rnd.randint(1, end)):
                await self.ask("read", node, f"/v1/logs/{self.log_id(log)}?from={start}&limit=20&local=true", rows_of, log=log, start=start, limit=20, local=True, repaired=t)

    async def count_copies(self, request, got):
        t0, log, seq = now(), self.log_of(request["n"], got["log"]), got["last_seq"]
        answers = await gather(*(self.ask("read", n, f"/v1/logs/{got['log']}?from={seq}&limit=1&local=true", rows_of, log=log, start=seq, limit=1, local=True) for n in self.honest))
        self.write("copies", r=request["r"], t0=t0, t1=now(), held=[None if a is None else len(a["entries"]) for a in answers])

    def some_prefix(self, node):
        luck, mine = self.rnd.random(), [p for p, n in self.recent[-1500:] if n is node]
        return self.rnd.choice((self.governed[-12:] if luck < .12 else mine if luck < .35 else [p for p, _ in self.recent[-400:]] if luck < .65 else self.told) or ["45.0.0.0/24"])

    async def probe(self, node):
        while self.watching:
            prefix = self.some_prefix(node)
            got = await self.ask("prefix", node, f"/v1/prefixes/{prefix}", p=prefix)
            await sleep(.05 if got and got["partial"] and not got["stale"] else .16)

    async def read(self, node):
        luck, log = self.rnd.random(), self.rnd.choice(list(self.keys))
        if luck < .6:
            end, limit, local = self.ends.get(log, 0), self.rnd.choice([1, 20, 200]), self.rnd.random() < .2
            start = max(1, end - self.rnd.randrange(15)) if self.rnd.random() < .6 else self.rnd.randint(1, end + 1)
            await self.ask("read", node, f"/v1/logs/{self.log_id(log)}?from={start}&limit={limit}&local={str(local).lower()}", rows_of, log=log, start=start, limit=limit, local=local)
        elif luck < .72 and self.recent:
            prefix, author = self.rnd.choice(self.recent[-self.rnd.choice([100, 100000]):])
            await self.ask("search", node, f"/v1/logs/{author.id}?prefix={prefix}", lambda got: dict(rows=rows_of(got), complete=got["complete"], resume=got.get("resume")), log=author.log, p=prefix)
        elif luck < .95:
            prefix, at = self.some_prefix(node), self.rnd.choice([None, self.rnd.uniform(self.began, now() - 1), now() - self.rnd.uniform(1, 60)])
            t0 = now()
            for _ in range(8):
                code, got = await node.get(f"/v1/why/{prefix}?exact=true" + (f"&at={rig.iso(at)}" if at else ""))
                if code != 200 or got["search"]["done"]:
                    break
            if code == 200:
                got["verdicts"] = [[v["name"], v["stance"], round(100 * v["confidence"]), v["at"]] for v in got["verdicts"]]
            if code > 0:
                self.write("why", n=node.i, t0=t0, t1=now(), code=code, got=got, p=prefix, at=at)
        else:
            prefixes = [self.some_prefix(node) for _ in range(5)]
            await self.ask("reasons", node, "/v1/reasons?prefixes=" + ",".join(prefixes), lambda got: [r["prefix"] for r in got["reasons"]], asked=prefixes)
            await self.ask("newest", node, "/v1/blocks/newest", lambda got: dict(total=got["total"], since=[b["since"] for b in got["blocks"]]))

    async def reads(self, node):
        while self.watching:
            self.spawn(self.read(node))
            await sleep(self.rnd.expovariate(1.2))

    def watch(self, node):
        async def list_file():
            path = self.mesh.scratch / f"list-{node.i}.txt"
            return (200, {"lines": path.read_text().split("\n")}) if path.exists() else (-1, {})
        for work in [self.follow_events(node), self.follow_status(node), self.probe(node), self.reads(node),
                     self.follow_list("pooled", node, "/v1/blocks?allowed=true", 1, lambda got: {b["prefix"]: [b["until"], b.get("certified"), b.get("stale"), b.get("since")] for b in got["blocks"]}),
                     self.follow_list("blocks", node, "/v1/blocks", 3, lambda got: {b["prefix"] + tag: b.get("certified", True) for part, tag in (("blocks", ""), ("denied", " denied")) for b in got.get(part, [])}),
                     self.follow_list("policy", node, "/v1/policy", 1, lambda got: {f"{e['prefix']} {e['kind']}": 1 for e in got["entries"]}),
                     self.follow_list("allowed", node, "/v1/allowlist", 3, lambda got: {e["prefix"]: 1 for e in got["allowlist"]})]:
            self.spawn(work)
        if node.i % 3 == 0:
            self.spawn(self.follow_taxii(node))
        if self.args.list:
            self.spawn(self.follow_list("file", node, list_file, 1.01, lambda got: {line: 1 for line in got["lines"] if line and line[0] != "#"}))

    # ---- faults

    @contextlib.contextmanager
    def fault(self, kind, nodes=(), **more):
        line = dict(id=next(self.ids), kind=kind, nodes=[n.i for n in nodes], t0=now(), **more)
        print(f"[{now() - self.began:6.1f}]", kind, line["nodes"], {k: v for k, v in more.items() if k != "pairs"}, flush=True)
        self.write("fault", **line, t1=math.inf)
        yield line
        self.write("fault", **line, t1=now())

    def take(self, count):
        free = [n for n in self.nodes if n not in self.busy]
        nodes = self.dice.sample(free, min(count, len(free)))
        self.busy.update(nodes)
        return nodes

    async def down(self, count, how, lasts, spread=0):
        async def one(node, how):
            if how in ("wipe", "old") and (len(self.unrepaired.keys() - {node}) >= 2 or how == "old" and node not in self.copies):
                how = "reboot"  # three copies are promised, so no more than two disks are lost between repairs
            if how in ("wipe", "old"):
                self.unrepaired[node] = math.inf
            with self.fault(how, [node], together=count):
                code = await self.mesh.kill(node, signal.SIGTERM if how == "term" else signal.SIGKILL)
                self.write("exit", n=node.i, t=now(), how=how, code=code)
                if how == "reboot" and self.args.power:
                    await asyncio.to_thread(self.mesh.cut_power, node)
                if how == "reboot" or how in ("wipe", "old") and self.dice.random() < .5:
                    self.mesh.reboot(node)
                if how in ("wipe", "old"):
                    await asyncio.to_thread(self.mesh.wipe, node)
                    if how == "old":
                        await asyncio.to_thread(subprocess.run, ["cp", "-a", f"{self.copies[node]}/.", node.folder / "data"], check=True)
                    if self.args.power:
                        await asyncio.to_thread(subprocess.run, ["sync", "-f", node.folder / "data"])
                await sleep(lasts + self.dice.uniform(0, spread))
                self.mesh.start(node)
            if node in self.unrepaired:
                self.unrepaired[node] = now()
            await sleep(self.dice.choice([1, 3, 6]))
            self.busy.discard(node)
        await gather(*(one(n, how if isinstance(how, str) else self.dice.choice(how)) for n in self.take(count)))

    async def pause(self, count, lasts, times=1):
        nodes = self.take(count)
        for _ in range(times):
            with self.fault("pause", nodes, lasts=lasts):
                for node in nodes:
                    node.process.send_signal(signal.SIGSTOP)
                await sleep(lasts)
                for node in nodes:
                    node.process.send_signal(signal.SIGCONT)
            await sleep(self.dice.uniform(.2, 2))
        self.busy -= set(nodes)

    async def cut(self, shape, lasts, times=1):
        order, N = self.dice.sample(self.nodes, len(self.nodes)), len(self.nodes)
        size = self.dice.choice([1, 1, 2, N // 3, (N - 1) // 2, N // 2])
        coin = {frozenset(pair): self.dice.random() < .5 for pair in itertools.combinations(range(N), 2)}
        is_cut = {"island": lambda a, b: (a < size) != (b < size), "out": lambda a, b: a < size <= b, "in": lambda a, b: b < size <= a,
                  "thirds": lambda a, b: a % 3 != b % 3, "bridge": lambda a, b: size not in (a, b) and (a < size) != (b < size),
                  "star": lambda a, b: 0 not in (a, b), "ring": lambda a, b: min((a - b) % N, (b - a) % N) > N // 5, "random": lambda a, b: coin[frozenset((a, b))]}[shape]
        pairs = [(order[a], order[b]) for a in range(N) for b in range(N) if a != b and is_cut(a, b)]
        action = self.dice.choice(["drop"] * 3 + ["tcp flags & rst == 0 reject with tcp reset"])
        for _ in range(times):
            with self.fault("cut-" + shape, order[:size] * (shape in ("island", "in", "out", "bridge")), lasts=lasts, action=action[-5:], pairs=[(a.i, b.i) for a, b in pairs]):
                table = await asyncio.to_thread(self.mesh.cut_links, pairs, action)
                await sleep(lasts)
                await asyncio.to_thread(self.mesh.heal, table)
            await sleep(self.dice.uniform(.5, 4))

    async def fill(self, count, lasts):
        nodes = self.take(count)
        with self.fault("full", nodes, soft=True, lasts=lasts):
            for node in nodes:
                assert node.folder.is_mount()
                with open(node.folder / "filler", "wb") as file:
                    for size in (64 << 20, 1 << 20, 4096):
                        with contextlib.suppress(OSError):
                            for _ in range(1000):
                                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
            await sleep(lasts)
            for node in nodes:
                (node.folder / "filler").unlink()
                await asyncio.to_thread(subprocess.run, ["sync", "-f", node.folder])
        self.busy -= set(nodes)

    async def overload(self, lasts):
        nodes = self.dice.sample(self.nodes[:-2], 2)
        with self.fault("overload", nodes, soft=True):
            for _ in range(lasts * 3):
                for node in nodes:
                    self.spawn(self.send(self.request(node, fill=4500), 0))
                await sleep(1 / 3)

    async def outage(self, blackout=False):
        """No wide majority for over a life, just after many blocks were renewed."""
        N, lasts, prefixes = len(self.nodes), self.args.life + (40 if blackout else 18), list({self.prefix(): 0 for _ in range(300)})
        self.told += prefixes[::30]
        for wait in (14, 0):
            await self.vote(prefixes, "attack", 35 * N)
            await sleep(wait)
        await self.dice.choice([lambda: self.down(N, "reboot", lasts, 8), lambda: self.pause(N, lasts), lambda: self.down((N - 1) // 2, "kill", lasts, 8), lambda: self.cut("thirds", lasts)][:1 if blackout else 4])()

    async def back_up(self):
        for node in self.take(2):
            if node not in self.copies or self.dice.random() < .3:
                shutil.rmtree(copy := self.mesh.scratch / f"copy-{node.i}", ignore_errors=True)
                await asyncio.to_thread(subprocess.run, ["cp", "-a", "--sparse=always", node.folder / "data", copy], capture_output=True)
                self.copies[node] = copy
            self.busy.discard(node)

    async def nemesis(self, end):
        pick, N = self.dice.choice, len(self.nodes)
        few, span = lambda: pick([1, 1, 2, N // 3, N // 2 + 1]), lambda: pick([.2, 3, 8, 12, 25, 42])
        menu = {"kill": lambda: self.down(few(), pick(["kill", "term"]), span(), 3), "reboot": lambda: self.down(few(), "reboot", span(), 3),
                "wipe": lambda: self.down(pick([1, 2]), "wipe", pick([0, 5, 20])), "old": lambda: self.down(pick([1, 2]), "old", pick([0, 5, 20])),
                "pause": lambda: self.pause(few(), span()), "stutter": lambda: self.pause(few(), pick([1, 3, 6]), 5),
                "island": lambda: self.cut(pick(["island", "island", "island", "thirds"]), pick([6, 14, 40, 62])), "one-way": lambda: self.cut(pick(["in", "out"]), pick([12, 42])),
                "partial": lambda: self.cut(pick(["bridge", "star", "ring", "random"]), pick([25, 45])), "flap": lambda: self.cut("island", pick([3, 9]), 3)}
        everyone = {"all-kill": lambda: self.down(N, pick(["kill", "term"]), pick([0, 15]), pick([0, 15])), "all-reboot": lambda: self.down(N, "reboot", pick([0, 15]), pick([0, 15])),
                    "all-mixed": lambda: self.down(N, ["reboot", "kill", "wipe", "old"], 1, pick([0, 20])), "all-pause": lambda: self.pause(N, pick([8, 15, 35]))}
        if self.args.more:
            menu.update({"full": lambda: self.fill(few(), span())} if self.args.power else {})
            everyone.update(overload=lambda: self.overload(6), **dict(outage=self.outage) if self.args.life < 200 else {})
        names, deck = [k for k in [*menu, *everyone] if not self.args.faults or k in self.args.faults.split(",")], []
        for _ in range(N):
            await self.back_up()

        async def second():
            await sleep(self.dice.uniform(0, 14))
            await menu[pick([k for k in names if k in menu] or ["pause"])]()
        plan = [(int(t), what) for t, what in (step.split(":") for step in self.args.plan.split(",") if step)]
        while names and now() < end - 40:
            if plan and now() - self.began > plan[0][0]:
                await self.spawn({"newkey": lambda: self.new_key(False), "newkey-wipe": lambda: self.new_key(True), "blackout": lambda: self.outage(True), "outage": self.outage}[plan.pop(0)[1]]())
                await sleep(pick([0, 10, 60]))
            deck = deck or self.dice.sample(names, len(names))
            await gather({**menu, **everyone}[deck.pop()](), *(second() for _ in range(pick([0, 1, 1, 2]))))
            await sleep(min(max(0, end - now()), self.args.calm * pick([0, 3, 12, 25, 35])))
            await self.back_up()
            self.file.flush()
        await sleep(end - now())

    async def rosters(self):
        mesh, bad = self.mesh, self.liar
        async def restart(key=None):
            while bad in self.busy:
                await sleep(.2)
            self.busy.add(bad)
            await mesh.kill(bad)
            if key:
                config = bad.folder / "node.toml"
                config.write_text(f'key_file = "{key}"\n' + "".join(l for l in config.read_text().splitlines(True) if not l.startswith("key_file")))
            bad.options = ["--hostile=" + ",".join(self.dice.sample(TRICKS, 5))]
            print(f"[{now() - self.began:6.1f}]", bad.options, flush=True)
            mesh.start(bad)
            self.busy.discard(bad)
        if self.args.hostile:
            await restart()
        for k in itertools.count():
            await sleep(self.dice.uniform(10, 25))
            if not self.loading:
                return
            (folder := mesh.scratch / f"key-{k}").mkdir()
            key = json.loads(await mesh.must("key", "new", folder / "node.key", "--json"))["id"]
            shutil.copy(mesh.folder / "roster.json", file := folder / "next.json")
            await mesh.must("roster", *(["rotate", file, "--name", bad.name] if self.args.hostile else ["add", file, "--name", f"sensor-{100 + k}", "--site", "x", "--address", f"127.9.1.{k + 1}:7401"]), "--key", key)
            for signer in (0, 1):
                await mesh.must("roster", "sign", file, "--with", mesh.folder / "enrolment" / f"{signer}.key")
            for _ in range(60):
                with contextlib.suppress(RuntimeError):
                    await mesh.publish(at := self.dice.choice(self.honest), file)
                    break
                await sleep(2)
            print(f"[{now() - self.began:6.1f}] roster at", at.i, flush=True)
            self.write("roster", n=at.i, t=now(), version=json.loads(file.read_text()).get("version"))
            if self.args.hostile:
                await restart(folder / "node.key")

    async def lateness(self):
        cores, before = {f"cpu{c}" for c in os.sched_getaffinity(0)}, (0, 0)
        while True:
            t = now()
            await sleep(1)
            rows = [list(map(int, line.split()[1:9])) for line in open("/proc/stat") if line.split()[0] in cores]
            after = sum(map(sum, rows)), sum(r[3] + r[4] for r in rows)
            self.write("machine", t=now(), late=round(now() - t - 1, 3), busy=round(1 - (after[1] - before[1]) / max(1, after[0] - before[0]), 2))
            before = after
            for node in self.nodes:
                if node.process and node.process.poll() is not None:
                    with self.fault("died", [node]):
                        self.write("exit", n=node.i, t=now(), how="by itself", code=node.process.returncode)
                        self.mesh.start(node)

    async def read_all(self, node):
        """Every log at every node. One copy goes into the record whole, and the others as hashes."""
        for log, local in itertools.product(list(self.keys), ("false", "true")):
            start, digest, failures = 1, hashlib.sha256(), 0
            while failures < 3:
                code, _, data = await node.raw("GET", f"/v1/logs/{self.log_id(log)}?from={start}&limit=20000&local={local}")
                if code != 200:
                    failures += 1
                    self.write("last_refusal", n=node.i, log=log, local=local, t=now(), code=code, text=data.decode())
                    continue
                digest.update(data)
                if local == "false" and node.i == log % len(self.nodes):
                    self.write("log", log=log, rows=rows_of(json.loads(data)))
                start += (count := data.count(b'"seq"'))
                if count < 20000:
                    break
            self.write("last_read", n=node.i, log=log, local=local == "true", count=start - 1, hash=digest.hexdigest(), code=code, t=now())

    async def go(self):
        args, mesh = self.args, self.mesh
        self.nodes = await mesh.plan(args.nodes, args.sites, args.life, args.hold, power=args.power)
        self.liar, self.quiet, self.began = None if args.no_liar else self.nodes[-1], self.nodes[-2], now()
        self.write("run", **{**vars(args), "out": None}, t=now(), seats=[[n.name, n.site] for n in self.nodes])
        self.log_names, self.skewed, self.key_folders = {}, set(), {}
        for node in self.nodes * args.clocks:
            mesh.shift_clock(node, 0)
        (args.out / "scratch").write_text(str(mesh.scratch))
        if args.delay:
            mesh.delay(args.delay)
        with self.fault("start", self.nodes):
            for node in self.nodes:
                if args.list:
                    with open(node.folder / "node.toml", "a") as file:
                        file.write(f'[enforce.list]\nmode = "enforce"\nstates = ["block"]\nfile = "{mesh.scratch}/list-{node.i}.txt"\n')
                        file.flush()
                        os.fsync(file.fileno())
                mesh.start(node)
        await mesh.ready(self.nodes, 150)
        extras = await gather(*(mesh.newcomer(f"sensor-{args.nodes + k}", self.nodes[k].site, k < args.guests) for k in range(args.guests + args.waiting)))
        await gather(*(mesh.invite(self.nodes[k], n) for k, n in enumerate(extras[:args.guests])))
        if args.waiting:
            await mesh.change_roster(self.nodes[0], *(["add", "--name", n.name, "--site", n.site, "--key", n.id, "--address", n.address + ":7401"] for n in extras[args.guests:]))
        with self.fault("start", extras):
            list(map(mesh.start, extras))
        await mesh.ready(extras)
        self.honest = [n for n in self.nodes if not (args.hostile and n is self.liar)]
        self.keys = {n.i: n.id for n in self.honest}
        self.spawn(self.lateness())
        self.spawn(self.tail_logs())
        if args.clocks:
            self.spawn(self.clocks())
        for node in self.honest:
            self.watch(node)
        if args.hostile or args.rosters:
            self.spawn(self.rosters())
        if self.liar and not args.hostile:
            await self.catch_liar()
            await sleep(5)
        weights = [1 / (k + 1) ** 1.3 for k in range(len(self.nodes))]
        for node in self.honest:
            self.spawn(self.noise(node, .1 if node is self.quiet else args.rate * weights[node.i] / sum(weights)))
            self.spawn(self.steady(node))
        for work in (self.stories(), self.bursts(), self.governing()):
            self.spawn(work)
        end = now() + args.seconds
        await sleep(15)
        await self.nemesis(end)
        self.loading = False
        await sleep(20)
        try:
            await mesh.until(self.honest, "/v1/status", lambda s: s["state"] == "fresh" and s["writable"] and s["repaired"] and not s["short_of_copies"] and not s["partial"], 60)
            self.write("settled", t=now(), why=None)
        except RuntimeError as e:
            self.write("settled", t=now(), why=str(e))
        await sleep(5)
        self.watching = False
        self.write("unwatched", t=now())
        await gather(*map(self.read_all, self.honest))
        for node in self.nodes:
            shutil.copy(log := mesh.scratch / f"{node.name}.log", args.out)
            lines = log.read_text(errors="replace").splitlines()
            self.write("traces", n=node.i, lines=[lines[k - 1] for k, line in enumerate(lines) if line.startswith("\tat ") and not lines[k - 1].startswith("\t")])
        self.write("end", t=now())
        self.file.flush()
        return 0


if __name__ == "__main__":
    args = parser.parse_args()
    rig.main(lambda mesh: Run(mesh, args).go(), args.seconds + 700)
