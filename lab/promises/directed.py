"""Scenarios aimed at faults that once broke a promise: wrong clocks, bad disks, captured seats, rosters and archives."""
import asyncio
import contextlib
import json
import os
import shutil
import signal
import struct
import subprocess
import time
from asyncio import gather, sleep
from pathlib import Path

from history import load
from reference import wide_majority
from scenarios import DUE, GAP, Play, lasting, scenario
from wire import PEER_PORT, from_json, verdict

DAY = 86_400
VOLUME_PAGES = 4096


class Directed(Play):
    """The first `plan.captives` nodes after node 0 are honest until they are captured. They have no part in the stories."""
    before_publishing = None

    def __init__(self, plan, out, scratch):
        super().__init__(plan, out, scratch)
        self.scratch, self.began_millis, self.mute = scratch, int(time.time() * 1000), set(range(1, 1 + plan.captives))
        if plan.preloaded:
            subprocess.run(["gcc", "-shared", "-fPIC", "-o", scratch / "faults.so", Path(__file__).with_name("faults.c")], check=True)

    @property
    def captives(self):
        return self.nodes[1:1 + self.plan.captives]

    def sound(self):
        return [node for node in super().sound() if node.i not in self.mute]

    def shares(self, total, voters=None, but=()):
        return super().shares(total, voters, [*but, *(self.nodes[i] for i in self.mute)])

    def start(self, node):
        if self.plan.preloaded and not node.env:
            (node.folder / "faults").write_bytes(bytes(24))
            node.env = {"LD_PRELOAD": str(self.scratch / "faults.so"), "FAULTS": str(node.folder / "faults")}
        node.takes_orders = node in self.captives
        super().start(node)

    async def repmesh(self, *words):
        if words[:2] == ("roster", "publish") and self.before_publishing:
            await self.before_publishing()
        return await super().repmesh(*words)

    def note(self, text):
        self.say(text)
        self.record.write("note", text=text)

    def require(self, fact, what):
        if not fact:
            raise RuntimeError(f"the scenario did not reach its case: {what}")

    async def must_write(self, nodes, seconds=60):
        """Each node has no fault on it, and must acknowledge a request with a key."""
        async def one(node):
            t0, request = self.now(), node.api.draft([verdict(self.record.unique(), hundredths=1)])
            while await node.api.attempt(request) != 200 and self.now() < t0 + seconds:
                await sleep(1)
            self.record.write("must_write", node=node.i, t0=t0, t1=self.now(), id=request["id"])
        await gather(*map(one, nodes))

    async def audit(self):
        await self.must_write(self.honest())
        await super().audit()

    # ---- clocks and disks

    def turn(self, nodes, offset, value):
        for node in nodes:
            with open(node.folder / "faults", "r+b") as file:
                os.pwrite(file.fileno(), struct.pack("q", value), offset)

    @contextlib.asynccontextmanager
    async def switched(self, kind, nodes, offset, value):
        async with self.fault(kind, nodes, value=value) as note:
            self.turn(nodes, offset, value)
            note["stopped"] = self.now()
            yield
            note["resumed"] = self.now()
            self.turn(nodes, offset, 0)

    def wrong_clocks(self, nodes, seconds):
        return self.switched("clock", nodes, 8, seconds)

    def hung(self, nodes):
        return self.switched("hung", nodes, 0, 1)

    def unreadable(self, nodes):
        return self.switched("unreadable", nodes, 16, 1)

    async def give_small_disk(self, node):
        data = node.folder / "data"
        async with self.down([node], how=signal.SIGTERM):
            data.rename(node.folder / "moved")
            data.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=192m", "none", data], check=True)
            shutil.copytree(node.folder / "moved", data, dirs_exist_ok=True)
        await self.must_write([node])

    @contextlib.asynccontextmanager
    async def full(self, node):
        """Whatever space the node frees is taken at once."""
        async def fill():
            with open(filler, "ab", buffering=0) as file:
                while True:
                    try:
                        file.write(bytes(1 << 20))
                        await sleep(0)
                    except OSError:
                        await sleep(0.05)

        filler = node.folder / "data" / "filler"
        async with self.fault("full", [node]):
            filling = self.spawn(fill())
            yield
            filling.cancel()
            await asyncio.wait([filling])
            filler.unlink()

    async def ask_if_ready(self, node):
        t0, (code, _) = self.now(), await node.api.call("/readyz")
        self.record.write("readyz", node=node.i, t0=t0, t1=self.now(), code=code)

    # ---- captured seats

    async def capture(self, nodes):
        """What they have had acknowledged until now stays under the promises."""
        for node in nodes:
            node.gone = True
            self.order(self.drivers, forget=node.i)
            self.record.write("captured", node=node.i, t=self.now())
        self.say("captured", [node.i for node in nodes])
        await sleep(2)

    def command_all(self, nodes, *orders):
        for node in nodes:
            print(*orders, sep="\n", file=node.process.stdin, flush=True)

    def fork(self, node):
        """No page is empty, so both hold one entry. It is recorded as a request whose outcome is unknown."""
        prefix = self.record.unique()
        self.record.write("post", t=self.now(), id=prefix, node=node.i, keyed=False, entries=[verdict(prefix, category="other")])
        self.record.write("send", t=self.now(), id=prefix)
        self.command_all([node], f"repeat-page attack {prefix}")

    async def last_read(self, node, author, local):
        """A log whose captured key has forked may have no known end. Every acknowledged entry is still owed to a read that asks for no more."""
        read = await super().last_read(node, author, local)
        if read["code"] == 503 and author in self.captives and author.gone:
            _, got = await node.api.get("/v1/reporters")
            if any(reporter["forked"] for reporter in got.get("reporters", []) if reporter["id"] == author.fields["id"]):
                self.record.write("read", **read)
                self.note(f"node {node.i} knows no end of the forked log {author.i}, with local={local}")
                return await node.api.read_log(author.fields, count=self.last_acknowledged(author), local=local)
        return read

    def last_acknowledged(self, author):
        lines = load(self.out)
        requests = {line["id"] for line in lines if line["k"] == "post" and line["node"] == author.i}
        return max(line["last"] for line in lines if line["k"] == "try" and line["code"] == 200 and line["id"] in requests)

    async def read_everywhere(self, author, first, count):
        for read in await gather(*(node.api.read_log(author.fields, first, count, local) for node in self.honest() for local in (False, True))):
            self.record.write("read", **read)

    async def holders(self, author):
        request = await author.api.post([verdict(self.record.unique(), hundredths=1)])
        await sleep(2)
        reads = await gather(*(node.api.read_log(author.fields, 1, request["first"], True) for node in self.nodes))
        return [node for node, read in zip(self.nodes, reads) if node is not author and len(read["entries"]) == request["first"]]

    # ---- archives

    async def archive(self, node):
        long_ago = time.time() - 7200  # as after an outage, or to a clock that is ahead
        for volume in (node.folder / "data").glob("store-*/vault/*/*.full"):
            os.utime(volume, (long_ago, long_ago))
        moved = await self.repmesh("archive", "move", node.folder / "archive", "--older-than-days=0", "--json", *self.at(node))
        return json.loads(moved.splitlines()[-1])["pages"]

    async def archived(self, node, author):
        words = [self.command, "archive", "read", node.folder / "archive", author.fields["id"], "--roster", self.folder / "roster.json"]
        run = await asyncio.to_thread(subprocess.run, words, capture_output=True, text=True)
        return [[entry["seq"], *from_json(entry)] for entry in map(json.loads, run.stdout.splitlines())]

    def read_through_archive(self, node, authors):
        """From now on a whole log is what the node's archive has, and then what the node gives."""
        plain = node.api.read_log

        async def read_log(author, first=1, count=None, local=False, timeout=20):
            old = await self.archived(node, self.nodes[author["i"]]) if (first, count) == (1, None) and self.nodes[author["i"]] in authors else []
            read = await plain(author, old[-1][0] + 1 if old else first, count, local, timeout)
            return {**read, "first": first, "entries": old + read["entries"]}
        node.api.read_log = read_log


def directed(stage=Directed, **defaults):
    def register(play):
        play.stage = stage
        return scenario(**defaults)(play)
    return register


@directed(nodes=7, sites=3, preloaded=True)
async def clocks(m):
    """One clock a day ahead and one behind; then most two hours ahead for 10 s, and all a day ahead; then a restart of all."""
    one, two = m.sound()[:2]
    await gather(lasting(m.wrong_clocks([one], DAY), 15), lasting(m.wrong_clocks([two], -DAY), 15))
    await sleep(5)
    await lasting(m.wrong_clocks(m.some(0.75), 7_200), 10)
    await sleep(25)
    await lasting(m.wrong_clocks(m.nodes, DAY), 15)
    await sleep(25)
    await lasting(m.down(m.nodes), 0)
    await sleep(30)


@directed(nodes=7, sites=3, preloaded=True)
async def clocks_and_a_start(m):
    """Most clocks are two hours behind for a while; then as far ahead, while a node with a right clock and one with a wrong one restart."""
    await lasting(m.wrong_clocks(m.some(0.75), -7_200), 15)
    await sleep(22)
    right, *wrong = m.sound()
    async with m.wrong_clocks(wrong, 7_200):
        await sleep(3)
        await lasting(m.down([right, wrong[0]]), 0)
        await sleep(20)
    await sleep(45)


@directed(nodes=6, sites=3, liars=0)
async def guest_seat(m):
    """A guest that has had entries acknowledged is given a seat: under its key, or if that is refused, under a new one."""
    guest = await m.invite(m.sound()[0])
    await m.must_write([guest])
    await sleep(10)
    wall = int(time.time() + 30)
    counts, when = m.now() + wall - time.time(), time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(wall))
    try:
        roster, _, published = await m.publish([["add", "--name", "seated-guest", "--site", guest.site, "--key", guest.fields["id"],
                                                 "--counts-from", when, "--address", f"{guest.fields['address']}:{PEER_PORT}"]])
    except RuntimeError as refusal:
        m.note(f"the guest's key was refused a seat: {str(refusal).split(': ', 1)[-1].strip()}")
        await m.grow(1, 30)
    else:
        m.note("the guest's key was given a seat")
        m.record.write("roster", t0=counts - 1, t1=max(counts, published) + 1, seats=[n.i for n in m.seats + [guest]])
        async with m.down([guest], how=signal.SIGTERM):
            config = guest.folder / "node.toml"
            config.write_text(config.read_text().replace('invitation_file = "invitation.json"\n', ""))
            shutil.copy(roster, guest.folder / "roster.json")
        await sleep(counts - m.now())
        m.seats.append(guest)
    await sleep(15)


async def lose_disk_of_an_island(m, island, deniers, disk):
    """The island acknowledges. Its author then starts on the other side without its disk, and only `deniers` come with it."""
    author, lost = island[0], [island[0], *deniers]  # a denier that kept its disk would give the page away in its gossip
    for node in lost:
        m.back_up(node)
    async with contextlib.AsyncExitStack() as later:
        async with m.cut(island):
            posts = [m.spawn(author.api.post([verdict(m.record.unique(), hundredths=1)] * 20)) for _ in range(3)]
            done, _ = await asyncio.wait(posts, timeout=20)
            m.note(f"an island of {len(island)} acknowledged {len(done)} requests of 3")
            await gather(*map(m.kill, lost))
            await later.enter_async_context(m.cut([node for node in island[1:] if node not in deniers]))
        await lasting(m.down(lost, disk), 0)
        await sleep(45)
    honest = [node for node in lost if not node.tricks]
    await m.must_write(honest)
    await m.until_repaired(honest)
    return bool(done)


@directed(nodes=5, sites=3, liars=0, story_every=4)
async def two_disks(m):
    """Three of five acknowledge. Two of them lose their disks, and start while the third is out of reach."""
    island = m.sound()[:3]
    m.require(await lose_disk_of_an_island(m, island, island[1:2], "wipe"), "no island acknowledged")


@directed(nodes=10, sites=4, liars=0, captives=3, rate=8, story_every=3)
async def old_roster(m):
    """The mesh grows from 10 to 16 while node 0 is cut off with three founders. Those are then captured, and attest a made-up block."""
    m.mute.add(0)
    async with contextlib.AsyncExitStack() as later:
        async def cut_late():  # a node that has been cut off for long asks its peers nothing
            await sleep(m.seats_count_from - 12 - m.now())
            await later.enter_async_context(m.cut(m.nodes[:4]))

        m.before_publishing = cut_late
        await m.grow(6, 55)
        await m.capture(m.captives)
        m.command_all(m.captives, "hide-papers", *(f"attest attack {prefix}" for prefix in m.prefixes("attested", 2)))
        await sleep(25)
    await sleep(35)


@directed(nodes=7, sites=4, liars=0, captives=3, rate=8, story_every=3)
async def old_roster_file(m):
    """A founder of 7 is rebuilt with its first roster file after the mesh has grown to 16, and at first reaches only three captured founders."""
    victim = m.nodes[0]
    m.mute.add(0)
    await m.grow(9, 60)
    await m.capture(m.captives)
    m.command_all(m.captives, "hide-papers", *(f"attest attack {prefix}" for prefix in m.prefixes("attested", 2)))
    async with m.fault("rebuilt", [victim]), m.cut([victim], bridge=m.captives):
        async with m.down([victim], "wipe", reboot=True):
            shutil.rmtree(victim.folder / "newest-roster", ignore_errors=True)
            for proof in victim.folder.glob("last-seal/*.roster"):
                proof.unlink()
        await sleep(40)
    await sleep(35)


@directed(nodes=20, liars=0, captives=2, rate=8, story_every=3)
async def rewritten_log(m):
    """Two seats are captured. One sends pages whose entry numbers run backwards; the other serves another branch. Both are then retired."""
    one, two = m.captives
    await sleep(10)
    await m.capture(m.captives)
    last = (await one.api.post([verdict(m.record.unique(), hundredths=1)] * 19))["first"] + 19
    await sleep(1)
    m.command_all(m.captives, "stop-writing")
    await sleep(1)
    m.command_all([one], f"renumber {last - 19} 20")
    m.command_all([two], f"rewrite {m.began_millis}")
    for then in lambda: sleep(DUE), lambda: m.retire(m.captives), lambda: m.lose_disk(m.sound()[0], "wipe"):
        await sleep(2)
        await m.read_everywhere(one, last - 19, 20)
        await m.read_everywhere(two, 1, 50)
        await then()


@directed(nodes=11, liars=0, captives=3, rate=8, story_every=3)
async def forkers(m):
    """One seat more than can be liars forks, so that they have no credibility. They then send notices and attest, for blocks and for lifts."""
    blocked, _ = await m.attack("forkers-lift", 50, 2)
    await m.capture(m.captives)
    m.command_all(m.captives, "stop-writing")
    await sleep(1)
    for node in m.captives:
        m.fork(node)
    await sleep(40)
    for _, got in await gather(*(node.api.get("/v1/reporters") for node in m.honest())):
        weights = {reporter["id"]: reporter["credibility"] for reporter in got.get("reporters", [])}
        m.require(all(weights.get(node.fields["id"]) == 0 for node in m.captives), "a forker has credibility")
    for way, innocent, guilty in zip(("notice", "attest"), m.prefixes("forkers-block", 2), blocked):
        m.command_all(m.captives, f"{way} attack {innocent}", f"{way} clear {guilty}")
        await sleep(DUE + GAP)
    await lasting(m.down(m.some(0)), 0)
    await m.cast(m.prefixes("weak-after-a-restart"), "attack", m.shares(20))
    await sleep(25)


@directed(nodes=6, sites=3, liars=0, captives=1, story_every=5, rate=5)
async def archiving(m, after_seconds=0):
    """Two logs fill a volume, and all try to archive it too early. One author restarts, and a disk is wiped. The other is captured, and rewrites its past."""
    authors = [m.nodes[0], *m.captives]

    async def write(node):
        for _ in range(VOLUME_PAGES + 100):  # each request waits for the last, so it has a page to itself
            await node.api.post([verdict(m.record.unique(), hundredths=1)])

    await gather(*map(write, authors))
    await sleep(after_seconds)
    await lasting(m.down(m.nodes, how=signal.SIGTERM), 0)  # pages leave the journal only when its file is closed
    await m.must_write(m.nodes)
    await sleep(5)
    for node in m.nodes:
        m.read_through_archive(node, authors)
    moved = await gather(*map(m.archive, m.nodes))
    m.say("archived pages", moved)  # none, unless a log has written for an hour since it filled a volume
    m.require(all(moved) or not after_seconds, f"the pages that were archived are {moved}")
    await lasting(m.down(authors[:1]), 0)
    await m.must_write(authors[:1])
    await m.capture(m.captives)
    m.command_all(m.captives, "stop-writing", f"rewrite {m.began_millis}")
    await sleep(8)
    await m.read_everywhere(authors[1], 1, 50)
    await gather(*map(m.archive, m.honest()))
    await m.lose_disk(m.nodes[-1], "wipe")


@directed(nodes=6, sites=3, liars=0, captives=1, story_every=5, rate=5)
async def archiving_after_an_hour(m):
    """The same once the volumes are old enough to leave, which they must. It takes 70 minutes, so it runs only when it is named."""
    await archiving(m, 3_700)


archiving_after_an_hour.is_long = True


@directed(nodes=7, sites=3, preloaded=True)
async def bad_disks(m):
    """One disk is full, also across a kill, while another's syncs hang. Then syncs hang at all nodes but two."""
    full, hung = m.sound()[:2]
    await m.give_small_disk(full)
    async with m.full(full), m.hung([hung]):
        await sleep(40)
        await gather(m.ask_if_ready(full), m.ask_if_ready(hung))
        await lasting(m.down([full]), 0)
        await sleep(12)
    await m.must_write([full, hung])
    await sleep(20)
    async with m.hung(m.random.sample(m.nodes, len(m.nodes) - 2)):
        await sleep(15)
    await sleep(25)


@directed(nodes=11, liars=0, captives=2, rate=8, story_every=3)
async def liars_bridge(m):
    """A cut that only captured seats bridge. They answer both sides, and pass nothing on."""
    await m.capture(m.captives)
    honest = m.honest()
    island = m.random.sample(honest, len(honest) // 2)
    rest = [node for node in honest if node not in island]
    m.command_all(m.captives, "bridge " + " ".join(str(node.i) for node in island))
    m.liars = m.captives
    async with m.cut(island, bridge=m.captives):
        for _ in range(5):
            await gather(m.attack("one-side", 25, voters=island), m.attack("one-side", 25, voters=rest), sleep(10))
    await sleep(25)


@directed(nodes=11, liars=0, captives=2, rate=4, post_every=1.0, story_every=5, copies_every=3)
async def liars_bridge_three_sides(m):
    """One side acknowledges only with the captured seats. Those choose anew every 12 s what they pass to the other two, in one of which a node is wiped."""
    await m.capture(m.captives)
    honest = m.random.sample(m.honest(), len(m.honest()))
    size = wide_majority(m.nodes) - len(m.captives)
    most, second, third = honest[:size], honest[size::2], honest[size + 1::2]
    m.liars = m.captives
    async with m.cut(second, bridge=m.captives), m.cut(third, bridge=m.captives):
        m.spawn(m.lose_disk(third[0], "wipe"))
        for _ in range(6):
            m.command_all(m.captives, "bridge " + " ".join(str(node.i) for node in second + third))
            m.spawn(m.attack("one-side", 25, voters=most))
            m.spawn(m.attack("three-sides", 25, voters=[most[0], second[0], third[1]]))
            await sleep(12)
    await sleep(25)


@directed(nodes=10, liars=0, captives=1, rate=4, post_every=1.0, story_every=5, power_cuts=1)
async def second_path(m):
    """With 30% and then 40% dead, posts wait for final heads, through a wipe too. A thief then gives the dead another branch as they return, and all lose power."""
    thief, away = m.captives[0], m.sound()[:4]
    async with contextlib.AsyncExitStack() as later:
        async with m.down(away[:3]):
            await sleep(15)
            await lasting(m.down(m.sound()[-1:], "wipe"), 0)
            await sleep(25)
            async with m.down([node for node in away if node.process]):
                await sleep(35)
                await m.capture([thief])
                m.command_all([thief], "second-heads")
                await later.enter_async_context(m.cut(away + [thief]))
        await m.until_all(away, bool, 60)
        await sleep(8)
        m.command_all([thief], "branch 5 " + " ".join(str(node.i) for node in away))
        await sleep(5)
        for local in False, True:
            for read in await gather(*(node.api.read_log(thief.fields, local=local) for node in m.honest())):
                m.record.write("read", **read)
    await m.kill(thief)
    await lasting(m.down(m.honest(), reboot=True), 0)
    await sleep(25)


@directed(nodes=11, liars=0, rate=2, post_every=2, look_every=1.0, hurry=3, story_every=15, copies_every=6)
async def two_outages(m):
    """Under half the seats are away for longer than news is kept. They return as all but a few of the others leave. Takes a quarter of an hour."""
    seats, nodes = len(m.seats), m.sound()
    away = (seats - 1) // 2
    first, second = nodes[:away], nodes[away:seats - (seats - 1) // 5]
    lifted, _ = await m.attack("lifted-in-an-outage", 30, 2)
    await sleep(DUE)
    async with contextlib.AsyncExitStack() as later:
        async with m.down(first):
            await sleep(GAP)
            await gather(m.attack("blocked-in-an-outage", 45, 2, m.sound()), m.cast(lifted, "clear", m.shares(m.share(45), m.sound())))
            await sleep(715)
            await later.enter_async_context(m.down(second))
        await sleep(80)
