"""Beyond the usual times, sizes and counts: the default life and hold, large changes of roster, thin links, read errors and bursts."""
import contextlib
import shutil
from asyncio import gather, sleep

from directed import directed
from operations import Operations
from scenarios import DUE, GAP, lasting
from theft import SMALL_JVM
from wire import PEER_PORT, confirmation, verdict

MOST_ENTRIES = 4_999  # with its marker, the largest request


class Extremes(Operations):
    skipped = 0

    async def outage(self, seconds):
        """All are down for so long. Nobody waits for that: the nodes' clocks skip it, and the record's."""
        nodes = self.honest()
        async with self.down(nodes, reboot=True):
            await sleep(3)  # for the last answers
            self.skipped += seconds
            self.turn(nodes, 8, self.skipped)
            self.record.zero -= seconds
            self.order(self.drivers, skip=seconds)
            await sleep(3)
        await self.must_write(nodes)

    async def rotate_together(self, old):
        """One roster gives them all new keys. Each then restarts with its data folder, as operating.md says."""
        new = [await self.newcomer(f"sensor-{len(self.nodes)}", node.site) for node in old]
        changes = []
        for before, after in zip(old, new):
            after.seat = getattr(before, "seat", before.name)
            changes += [["rotate", "--name", after.seat, "--key", after.fields["id"]],
                        ["move", "--name", after.seat, "--address", f"{after.fields['address']}:{PEER_PORT}"]]
        roster, t0, t1 = await self.publish(changes, skip=old if set(self.sound()) - set(old) else ())
        self.seats += new
        self.note_retired(old, t0, t1)
        await sleep(2)
        await gather(*map(self.kill, old))
        for before, after in zip(old, new):
            shutil.move(before.folder / "data", after.folder / "data")
        await self.join(new, roster)

    @contextlib.asynccontextmanager
    async def linked_only(self, are_linked):
        """Drops the packets between every other two nodes."""
        self.record.write("thinned", t=self.now())
        async with contextlib.AsyncExitStack() as cuts:
            for node in self.nodes:
                kept = [other for other in self.nodes if other.i < node.i or other is not node and are_linked(node.i, other.i)]
                if len(kept) < len(self.nodes) - 1:
                    await cuts.enter_async_context(self.cut([node], bridge=kept))
            yield

    async def read_all_logs(self):
        for author in self.nodes:
            self.record.write("read", **await self.random.choice(self.honest()).api.read_log(author.fields))

    async def tell(self, prefixes, stance, percent):
        await self.cast(prefixes, stance, self.shares(self.share(percent)), 0)


def extreme(**defaults):
    return directed(Extremes, **{"nodes": 7, "sites": 3, "liars": 0, "jvm": SMALL_JVM, **defaults})


@extreme(preloaded=True)
async def default_hold(m):
    """With the default life and hold, all stop for over a life, just after a quorum. They stop again just after a renewal, until only that holds; and until it has ended."""
    await m.attack("once", 30, 100)
    renewed, _ = await m.attack("renewed", 30, 300)
    await m.outage(m.plan.life + 120)
    await sleep(25)
    await m.tell(renewed, "attack", 30)
    await m.outage(m.plan.hold)
    await sleep(30)
    await m.outage(m.plan.life)
    await sleep(20)


@extreme()
async def many_new_keys(m):
    """One roster gives most seats new keys, and the next gives them to all. Then all reboot."""
    for part in 0.6, 1:
        await sleep(10)
        await m.rotate_together(m.some(part))
        await m.must_write(m.honest())
        await m.read_all_logs()
        await m.until_repaired(m.honest())
    await lasting(m.down(m.honest(), reboot=True), 0)
    await sleep(20)


@extreme(nodes=9, sites=4)
async def large_retirement(m):
    """Just under half the seats are retired while one that stays is down, and one is cut off. Then the mesh doubles, and a cut comes as the new seats begin to count."""
    dead, cut, *rest = m.sound()
    leaving = rest[:(len(m.seats) - 1) // 2]
    async with m.down([dead]), m.cut([cut]):
        await sleep(15)
        await m.retire(leaving)
        await sleep(2)
        await gather(*map(m.kill, leaving))
        await sleep(10)
    await m.read_all_logs()
    await m.until_repaired(m.honest())
    most, m.seats_count_from = m.some(0.6), None
    growing = m.spawn(m.grow(len(m.seats), 45, waits=20 + DUE))
    while not m.seats_count_from or m.now() < m.seats_count_from - 1.2:
        await sleep(0.05)
    async with m.cut([node for node in m.honest() if node not in most]):
        await gather(growing, sleep(20))
    await m.read_all_logs()
    await sleep(25)


async def restart_over(m, are_linked):
    async with m.linked_only(are_linked):
        await sleep(20)
        await lasting(m.down(m.nodes[-1:]), 0)
        await gather(m.must_write(m.nodes), sleep(25))
        await m.read_all_logs()
    await sleep(10)


@extreme()
async def thin_links(m):
    """Every node stays in reach, but one has a single link, and then all hang on one node. One restarts each time."""
    await restart_over(m, lambda a, b: b < len(m.nodes) - 1 or a == 0)
    await restart_over(m, lambda a, b: a == 0)


@extreme()
async def ring(m):
    """Each node reaches only its two neighbours, and one restarts."""
    await restart_over(m, lambda a, b: b - a in (1, len(m.nodes) - 1))


@extreme(preloaded=True)
async def read_errors(m):
    """Reads fail at two disks while a third is repaired from them. Then they fail at most, while the other nodes restart. Then all reboot."""
    await sleep(15)
    async with m.unreadable(m.some(0.3)):
        await m.lose_disk(m.sound()[0], "wipe")
        await m.read_all_logs()
    await sleep(20)
    async with m.unreadable(m.some(0.6)):
        await lasting(m.down(m.sound()), 0)
        await sleep(25)
        await m.read_all_logs()
    await sleep(20)
    await lasting(m.down(m.nodes, reboot=True), 0)
    await sleep(20)


@extreme(nodes=6, story_every=5, look_every=1.0, hurry=2, jvm="-XX:TieredStopAtLevel=1")
async def large_counts(m):
    """Requests of the largest size make more blocks, renewals, confirmations and lifts than a claim or a vote holds. All are killed as each is acknowledged."""
    prefixes = m.prefixes("many", MOST_ENTRIES)
    for stance, percent in ("attack", 30), ("attack", 30), ("clear", 45):
        await m.tell(prefixes, stance, percent)
        await lasting(m.down(m.nodes), 0)
        await m.must_write(m.nodes)
        await sleep(DUE + GAP)
    await gather(*(node.api.post([confirmation(prefix) for prefix in prefixes], keyed=False) for node in m.some(0.4)))
    await m.nodes[0].api.post([verdict(m.record.unique(), hundredths=1) for _ in range(MOST_ENTRIES)])
    await m.lose_disk(m.nodes[0], "wipe")
