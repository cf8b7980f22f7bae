"""Scenarios aimed at the logs: stolen keys, lost folders and machines that are put back whole."""
import asyncio
import contextlib
import shutil
from asyncio import gather, sleep

from directed import Directed, directed
from reference import most_liars, wide_majority
from scenarios import lasting
from wire import verdict

FINAL = 15
FORTY = dict(nodes=40, sites=8, stagger=0.5, start_patience=240, weigh_every=20.0)
LYING_HOLDERS = dict(nodes=11, tricks="store-nothing,lie-about-tails")
SMALL_JVM = "-Xms32m -Xmn16m -Xmx1g -XX:-UseTransparentHugePages -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1"


class Theft(Directed):
    """Nothing is posted but by the scenario, so that it knows which seats hold which pages."""

    async def run(self, play):
        self.last, self.told = {}, []
        try:
            await self.begin()
            await asyncio.wait([node.ready for node in self.nodes if not node.tricks], timeout=self.plan.start_patience)  # each posts, which `last` must cover
            await gather(*(self.write(node, 5) for node in self.nodes))
            await play(self)
            await self.audit()
        except Exception as failure:
            self.record.write("broken", why=repr(failure))
        finally:
            await self.end()

    async def start_all(self, nodes):
        await super().start_all(nodes)
        await self.until_all(nodes, bool, self.plan.start_patience)

    async def audit(self):
        await self.must_write(self.honest())
        await sleep(FINAL)
        for author in self.nodes:
            await self.read(author, self.honest() if author.gone else self.random.sample(self.honest(), 3), owed=True)
            for read in await gather(*(node.api.read_log(author.fields, 1, self.last[author] if author.gone else None, local=True) for node in self.honest())):
                self.record.write("read", **read, final=True)

    async def write(self, author, pages):
        for _ in range(pages):
            request = author.api.draft([verdict(self.record.unique(), hundredths=1)])
            for _ in range(12):
                if await author.api.attempt(request) == 200:
                    break
            self.require("first" in request, f"node {author.i} did not acknowledge")
            self.last[author] = request["first"] + 1

    async def read(self, author, nodes, owed=False, local=False):
        """Asks for all that was acknowledged. A short 200 is wrong, and so is a 503 if the entries are `owed`."""
        reads = await gather(*(node.api.read_log(author.fields, 1, self.last[author], local) for node in nodes))
        for read in reads:
            self.record.write("read", **read, owed=owed)
        self.say(f"log {author.i} has {self.last[author]} entries; read:", sorted({(read["code"], len(read["entries"])) for read in reads}))

    async def holders(self, author):
        """A slow start calls in stand-ins and keepers, which some calm pages dismiss."""
        for _ in range(8):
            await gather(self.write(author, 1), sleep(2))
        return await super().holders(author)

    def others(self, nodes):
        return [node for node in self.nodes if node not in nodes]

    async def snapshot(self, node):
        async with self.paused([node]):
            await sleep(0.1)
            for part in "data", "last-seal":
                shutil.copytree(node.folder / part, node.folder / "snapshot" / part)

    async def put_back(self, node):
        async with self.down([node], reboot=True):
            for part in "data", "last-seal":
                shutil.rmtree(node.folder / part)
                (node.folder / "snapshot" / part).rename(node.folder / part)

    @contextlib.asynccontextmanager
    async def hidden_pages(self, author, island):
        """Only the island has the author's last pages. The rest were down, or their sockets would deliver them later."""
        async with self.cut(island):
            async with self.down(self.others(island)):
                await sleep(1)
                await self.write(author, 3)
            await lasting(self.down([author]), 0)
            await sleep(10)
            yield

    @contextlib.asynccontextmanager
    async def barely_stored(self, author):
        """Seats join the author and the liars until a page is acknowledged. The author is killed, those seats are cut off, and the rest return."""
        rest = self.others([author] + self.liars)
        rest, size = self.random.sample(rest, len(rest)), 1 + len(rest) // 16
        holders, rest = rest[:len(rest) // 4], rest[len(rest) // 4:]
        waiting = [(rest[k:k + size], contextlib.AsyncExitStack()) for k in range(0, len(rest), size)]
        for group, cut in waiting:
            await cut.enter_async_context(self.cut(group))
        await sleep(FINAL)  # until their links have ended, or sockets would deliver the page later
        post = self.spawn(author.api.post([verdict(self.record.unique(), hundredths=1)]))
        while not (await asyncio.wait([post], timeout=9))[0]:
            self.require(len(waiting) > 1, "nothing was acknowledged until nearly all seats were back")
            group, cut = waiting.pop()
            holders += group
            await cut.aclose()
        self.last[author] = post.result()["first"] + 1
        self.note(f"the author, {len(self.liars)} liars and {len(holders)} other seats acknowledged")
        async with self.cut(self.others(holders) if 2 * len(holders) > len(self.nodes) else holders):
            await self.kill(author)
            await lasting(self.down(self.liars, "wipe"), 0)  # or their honest cores would give the page away
            for _, cut in waiting:
                await cut.aclose()
            yield [node for group, _ in waiting for node in group]


def theft(**defaults):
    return directed(Theft, **{"nodes": 7, "sites": 3, "liars": 0, "look_every": 2.0, "jvm": SMALL_JVM, **defaults})


@theft(captives=1)
async def squatted_page(m):
    """A thief fills a page's place on every disk, and then gossips another page of that number."""
    await m.capture(m.captives)
    m.command_all(m.captives, "squat")
    await sleep(5)
    await m.kill(m.captives[0])


@theft(captives=1)
async def unstored_head(m):
    """A thief gossips pages and asks nobody to store them. All nodes are killed just after they have saved their marks."""
    thief = m.captives[0]
    await sleep(FINAL)
    await m.capture([thief])
    marks = next((m.nodes[0].folder / "last-seal").glob("*.marks"))
    saved, begun = None, m.now()
    while saved in (None, marks.read_bytes()):
        m.command_all([thief], "vote attack 192.0.2.0/24 " + " ".join(str(node.i) for node in m.honest()))
        saved = saved or (marks.read_bytes() if m.now() > begun + 1 else None)
        await sleep(0.1)
    await sleep(0.2)
    await gather(m.kill(thief), lasting(m.down(m.honest()), 0))


@theft(captives=1)
async def stolen_after_a_cut(m):
    """A wide majority stores pages. The thief gives the rest others. No read may give a forgery, and the true pages are still owed."""
    await split_log(m, m.nodes[:wide_majority(m.nodes)])


@theft(**LYING_HOLDERS, liars=1, captives=1)
async def stolen_with_a_liar(m):
    """The same among eleven, where a liar that endorses nothing is one of the fewest that acknowledge at once, and then denies it."""
    captured = m.captives + m.liars
    await split_log(m, (captured + m.others(captured))[:wide_majority(m.nodes) + most_liars(m.nodes)])


async def split_log(m, island):
    thief = m.captives[0]
    rest = m.others(island)
    await sleep(FINAL)
    async with m.cut(m.others(rest + [thief]), bridge=[thief]):
        async with m.hidden_pages(thief, island):
            await m.write(thief, 1)  # a node that turns fresh is posted to, so its last entry is not known
            await m.capture([thief])
            m.command_all([thief], "second-heads")
        await sleep(8)
        m.command_all([thief], "branch 3 " + " ".join(str(node.i) for node in rest))
        await sleep(3)
        await m.read(thief, m.honest())
    await sleep(FINAL + 10)
    await gather(m.read(thief, m.honest()), m.read(thief, m.honest(), local=True))


@theft(captives=1)
async def stolen_past(m):
    """A thief hands out another past, also to the 40% of the seats that have just been wiped."""
    thief = m.captives[0]
    await m.write(thief, 30)
    await sleep(FINAL)
    await m.capture([thief])
    wiped = m.some(0.4)
    async with m.cut(wiped + m.liars, bridge=[thief]):
        await lasting(m.down(wiped, "wipe"), 0)
        await sleep(12)
        m.command_all([thief], "rewrite 0")
        await sleep(3)
        await gather(m.read(thief, m.honest()), m.read(thief, m.honest(), local=True))
    await sleep(FINAL + 10)
    await m.read(thief, m.honest(), local=True)


@theft(captives=1)
async def page_beyond_a_gap(m):
    """A thief has pages stored far beyond its log's end, and is retired. A read that asks for more than there is must still be answered."""
    thief = m.captives[0]
    await m.capture([thief])
    m.command_all([thief], "renumber 1 5")
    await sleep(2)
    await m.retire([thief])
    await m.kill(thief)
    m.last[thief] += 1000


@theft(liars=1, tricks="lie-about-tails")
async def put_back(m):
    """An author is put back whole, and at first reaches only a liar. It then restarts."""
    author = m.nodes[0]
    await m.snapshot(author)
    await m.write(author, 3)
    async with m.cut([author], bridge=m.liars):
        await m.put_back(author)
        await sleep(10)
    await m.must_write([author], 30)
    await lasting(m.down([author]), 0)


@theft()
async def lost_marks(m):
    """The fewest seats store pages. All of them but the author and one holder lose both their folders, and join the seats that missed them."""
    island = m.nodes[:wide_majority(m.nodes)]
    author, lost = island[0], island[2:]
    async with contextlib.AsyncExitStack() as later:
        async with m.hidden_pages(author, island):
            await later.enter_async_context(m.cut(island[:2]))
            await m.capture(lost)  # they will never write again
            async with m.down(lost, "wipe"):
                for node in lost:
                    shutil.rmtree(node.folder / "last-seal")
        await sleep(FINAL + 10)
        await m.read(author, m.others(island))


@theft(**LYING_HOLDERS, liars=1, captives=1, power_cuts=1)
async def stolen_barely_stored(m):
    """The fewest seats store a page, and are cut off. A thief gives the rest another, and then all lose power. No read may give it, or end early."""
    thief = m.captives[0]
    await sleep(FINAL)
    await m.snapshot(thief)
    async with m.barely_stored(thief) as rest:
        await m.capture([thief])
        await m.put_back(thief)
        await sleep(FINAL)
        await m.read(thief, rest)
        m.command_all([thief], "branch 0 " + " ".join(str(node.i) for node in rest + m.liars))
        await sleep(FINAL)
        await m.read(thief, rest)
    await sleep(FINAL)
    await m.read(thief, m.honest())
    await lasting(m.down(m.honest(), reboot=True), 0)
    await sleep(FINAL)
    await gather(m.read(thief, m.honest()), m.read(thief, m.honest(), local=True))


@theft(**LYING_HOLDERS, liars=-1)
async def put_back_barely_stored(m):
    """The fewest seats store a page, and are cut off. Its author is put back whole among the liars and the rest, and must not use the number again."""
    author = m.nodes[0]
    await m.snapshot(author)
    async with m.barely_stored(author) as rest:
        await m.put_back(author)
        for _ in range(6):
            await gather(author.api.post([verdict(m.record.unique(), hundredths=1)], keyed=False), sleep(5))
        await m.read(author, rest + [author])
    await sleep(FINAL)


@theft(**{**FORTY, **LYING_HOLDERS, "nodes": 34}, liars=-1)
async def lost_disk_barely_stored(m):
    """The fewest seats store a page, and are cut off. Its author starts among the liars and the rest, on an old disk and then on none."""
    author = m.nodes[0]
    m.back_up(author)
    async with m.barely_stored(author) as rest:
        for disk in "old", "wipe":
            await lasting(m.down([author], disk), 0)
            for _ in range(4):
                await gather(author.api.post([verdict(m.record.unique(), hundredths=1)], keyed=False), sleep(5))
            await m.read(author, rest + [author])
    await sleep(FINAL)


@theft(**LYING_HOLDERS, liars=1, captives=1, power_cuts=1)
async def holders_put_back(m):
    """40% of the seats are put back whole, marks too, and reach only the liars and a thief, who gives them other pages in place of final ones."""
    thief, old = m.captives[0], m.some(0.4)
    await gather(*map(m.snapshot, old))
    await m.write(thief, 10)
    await sleep(FINAL)
    await m.capture([thief])
    async with m.cut(m.others(old + m.liars + [thief])):
        await gather(*map(m.kill, old))
        await lasting(m.down(m.liars, "wipe"), 0)
        m.command_all([thief], "second-heads")
        await gather(*map(m.put_back, old))
        await sleep(5)
        m.command_all([thief], "branch 10 " + " ".join(str(node.i) for node in old + m.liars))
        await sleep(10)
        await m.read(thief, m.honest())
    await lasting(m.down(m.honest(), reboot=True), 0)
    await sleep(FINAL + 10)
    await m.read(thief, m.honest(), local=True)


@theft(nodes=11, captives=2)
async def missed_final_head(m):
    """A head turns final while three seats are down. A thief then gives those another branch, and its one accomplice falls silent."""
    (thief, accomplice), away = m.captives, m.some(0.3)
    async with contextlib.AsyncExitStack() as later:
        async with m.down(away):
            await m.write(thief, 5)
            await sleep(FINAL + 5)
            await m.capture(m.captives)
            m.command_all([thief], "second-heads")
            await m.kill(accomplice)
            await later.enter_async_context(m.cut(away + [thief]))
        await sleep(8)
        m.command_all([thief], "branch 5 " + " ".join(str(node.i) for node in away))
        await sleep(5)
    await sleep(FINAL + 10)


@theft(**FORTY)
async def island_of_witnesses(m):
    """A third of the seats, with most witnesses, are posted to while they are cut off, and then the fewest that can acknowledge are. The others are asked where the log ends."""
    author = m.nodes[0]
    witnesses = await m.holders(author)
    async with m.cut([author] + witnesses[:12]):
        request = author.api.draft([verdict(m.record.unique(), hundredths=1)])
        m.require(await author.api.attempt(request) == 503, "a third of the seats acknowledged")
    await m.write(author, 1)
    island = [author] + (witnesses + m.others([author] + witnesses))[:wide_majority(m.nodes) - 1]
    async with m.cut(island):
        await m.write(author, 2)
        await sleep(FINAL)
        await m.read(author, m.others(island)[:6])
    await sleep(FINAL)


@theft(**FORTY)
async def island_of_stand_ins(m):
    """The fewest seats that can, with the fewest witnesses, store pages behind a cut. Their author is put back whole among the others."""
    author = m.nodes[0]
    witnesses = await m.holders(author)
    stand_ins = (m.others([author] + witnesses) + witnesses)[:wide_majority(m.nodes) - 1]
    await m.snapshot(author)
    async with m.cut(stand_ins, bridge=[author]), contextlib.AsyncExitStack() as later:
        async with m.cut(m.others([author] + stand_ins)):
            await sleep(FINAL)  # until its links have ended, or their sockets would deliver the pages later
            await m.write(author, 2)
            await m.kill(author)
            await later.enter_async_context(m.cut(stand_ins))
        await m.put_back(author)
        for _ in range(8):
            await gather(author.api.post([verdict(m.record.unique(), hundredths=1)], keyed=False), sleep(5))
    await sleep(FINAL)
