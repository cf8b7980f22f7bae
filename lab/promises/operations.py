"""What an operator does to a mesh, or has to live through: rollouts, rosters with nodes away, and long outages."""
import asyncio
import shutil
import signal
from asyncio import gather, sleep

from directed import DAY, Directed, directed
from scenarios import lasting
from wire import PEER_PORT


class Operations(Directed):
    async def roll(self, nodes, **how):
        """Restarts one node after another, and waits for nothing but /readyz."""
        for node in nodes:
            t0 = self.now()
            await lasting(self.down([node], how=signal.SIGTERM, **how), 0)
            done, _ = await asyncio.wait([node.ready], timeout=60)
            self.record.write("turn", t0=t0, t1=self.now(), others=[other.i for other in nodes if other is not node])
            self.require(done, f"node {node.i} is not ready 60 s after its start")

    async def rotate(self, old):
        """The seat goes on at another machine, under a new key. The old one is switched off."""
        new = await self.newcomer(f"sensor-{len(self.nodes)}", old.site)
        roster, t0, t1 = await self.publish([["rotate", "--name", old.name, "--key", new.fields["id"]],
                                             ["move", "--name", old.name, "--address", f"{new.fields['address']}:{PEER_PORT}"]], skip=[old])
        self.seats.append(new)
        self.note_retired([old], t0, t1)
        await gather(self.kill(old), self.join([new], roster))
        return new

    def founders(self):
        return [node for node in self.sound() if node.site != "site-new"]


@directed(Operations, nodes=7, sites=3, liars=0, rate=150.0)
async def rollout(m):
    """Rolling restarts and reboots that follow /readyz, with all up and with one dead. With two dead, each node must write again after a restart."""
    await m.roll(m.sound())
    await m.roll(m.sound(), reboot=True)
    async with m.down(m.some(0)):
        await m.roll(m.sound())
        await m.roll(m.sound(), reboot=True)
        async with m.down(m.some(0)):
            for node in m.sound():
                await m.roll([node])


@directed(Operations, nodes=9, sites=4, liars=0)
async def roster_with_nodes_away(m):
    """The mesh grows while one node is dead and one cut off. It retires a dead seat while another is wiped. Then all reboot."""
    dead, cut = m.sound()[:2]
    async with m.down([dead]), m.cut([cut]):
        await m.grow(3, 35)
        await sleep(15)
    await sleep(20)
    await m.until_repaired(m.honest())
    leaving, wiped, cut = m.founders()[:3]
    async with m.down([leaving]), m.down([wiped], "wipe", reboot=True), m.cut([cut]):
        await m.retire([leaving])
        await sleep(25)
    await m.until_repaired(m.honest())
    await lasting(m.down(m.honest(), reboot=True), 5)
    await sleep(30)


@directed(Operations, nodes=8, sites=4, liars=0)
async def rotation(m):
    """A key is replaced while one node is dead and one cut off; and that of a dead seat while another is wiped. Then all reboot."""
    one, two, dead, cut, wiped = m.sound()[:5]
    await sleep(10)
    async with m.down([dead]), m.cut([cut]):
        await m.rotate(one)
        await sleep(30)
    await m.must_write(m.honest())
    await m.until_repaired(m.honest())
    async with m.down([two]), m.down([wiped], "wipe"):
        await m.rotate(two)
        await sleep(20)
    await m.until_repaired(m.honest())
    await lasting(m.down(m.honest(), reboot=True), 0)
    await sleep(25)


@directed(Operations, nodes=5, sites=3, liars=0)
async def all_seats_replaced(m):
    """Five founders are joined by five seats, and retired in three steps. Every block and every log must outlive them, and a restart."""
    await m.grow(5, 40)
    await sleep(15)
    while leaving := m.founders()[:2]:
        await m.until_repaired(m.honest())
        await m.retire(leaving)
        await gather(*map(m.kill, leaving))
        await sleep(15)
    await m.until_repaired(m.honest())
    await lasting(m.down(m.honest()), 0)
    await sleep(25)
    await m.lose_disk(m.sound()[0], "wipe")


@directed(Operations, nodes=5, sites=3, liars=0, life=40)
async def roster_waits(m):
    """Four seats are to count at once, but are started a minute later. Until then the founders' roster must stay in force, and the nodes say so."""
    await sleep(20)
    late = [await m.newcomer(f"sensor-{len(m.nodes)}", "site-new") for _ in range(4)]
    roster, _, _ = await m.publish([["add", "--name", n.name, "--site", n.site, "--key", n.fields["id"], "--counts-after", 0,
                                     "--address", f"{n.fields['address']}:{PEER_PORT}"] for n in late])
    await sleep(20)
    await lasting(m.down(m.seats, reboot=True), 0)
    await sleep(65)
    status = await m.repmesh("status", *m.at(m.seats[0]))
    t0 = m.now()
    await m.join(late, roster)
    await asyncio.wait([node.ready for node in late], timeout=60)
    m.seats += late
    m.record.write("roster", t0=t0, t1=m.now() + 1, seats=[node.i for node in m.seats])
    await sleep(30)
    m.require("waits" in status, f"the status does not say that the roster waits: {status}")


@directed(Operations, nodes=7, sites=3, liars=0, life=40)
async def bare_majority(m):
    """Four of seven go on for several lives, through restarts and a wipe. The others return and die again, and are then retired."""
    dead = m.sound()[:3]
    async with m.down(dead):
        await sleep(60)
        await lasting(m.down(m.some(0)), 0)
        await sleep(30)
        await lasting(m.down(m.some(0), "wipe"), 0)
        await sleep(30)
        await lasting(m.down(m.sound()), 0)
        await sleep(75)
    await m.until_repaired(m.honest())
    await sleep(15)
    async with m.down(dead):
        await sleep(50)
        await m.retire(dead)
        await sleep(40)


@directed(Operations, nodes=6, sites=3, liars=0)
async def guests(m):
    """Guests write and follow the blocks while their sponsor is dead or wiped, and after their own cut, reboot and wipe."""
    sponsor = m.sound()[0]
    one, two = m.guests = [await m.invite(sponsor), await m.invite(sponsor)]
    await m.must_write(m.guests)
    async with m.down([sponsor], "wipe"):
        await sleep(10)
        await lasting(m.down([one], reboot=True), 0)
        await m.must_write(m.guests)
    await m.until_repaired([sponsor])
    await gather(lasting(m.cut([one]), 40), m.lose_disk(two, "wipe"))
    await sleep(15)
    await lasting(m.down(m.nodes, reboot=True), 0)
    await sleep(25)


@directed(Operations, nodes=7, sites=3, life=40, hold=150)
async def long_outages(m):
    """With a life of 40 s and a hold of 150 s: all are down for two lives, then most, and then all for longer than any block lasts."""
    await sleep(40)
    await lasting(m.down(m.nodes, reboot=True), 85)
    await sleep(45)
    await lasting(m.down(m.some(0.6)), 85)
    await sleep(45)
    await lasting(m.down(m.nodes, reboot=True), 200)
    await sleep(40)


@directed(Operations, nodes=7, sites=3, preloaded=True)
async def boots_with_wrong_clocks(m):
    """A node boots a day behind, and one a day ahead. Then all boot, with those two clocks still wrong."""
    behind, ahead = m.sound()[:2]
    async with m.wrong_clocks([behind], -DAY), m.wrong_clocks([ahead], DAY):
        for nodes in [behind], [ahead], m.nodes:
            await lasting(m.down(nodes, reboot=True), 2)
            await m.must_write(nodes)
            await sleep(20)
    await sleep(25)


@directed(Operations, nodes=7, sites=3, rate=150.0, post_every=0.2, story_every=5, copies_every=4, look_every=1.0)
async def full_evidence(m):
    """After a whole life of verdicts, when there is most to fetch again: a restart, a wipe, and a reboot of all. Takes a quarter of an hour."""
    await sleep(m.plan.life + 30)
    await m.roll(m.some(0))
    await m.lose_disk(m.sound()[0], "wipe")
    await lasting(m.down(m.nodes, reboot=True), 0)
    await sleep(70)


@directed(Operations, nodes=7, sites=3, power_cuts=1)
async def power_cuts(m):
    """All lose power under load: twice in a row, just after a crash, and as two lose their data. Then one does, again and again, during its repair."""
    for wait in 25, m.random.uniform(4, 8):
        await sleep(wait)
        await lasting(m.down(m.nodes, reboot=True), 0)
    await m.must_write(m.nodes)
    await sleep(10)
    await lasting(m.down(m.nodes), 0)
    await m.must_write(m.nodes)
    async with m.down(m.nodes, reboot=True):
        async with m.fault("wipe", wiped := m.random.sample(m.nodes, 2)):
            for node in wiped:
                shutil.rmtree(node.folder / "data")
    await m.must_write(m.nodes)
    await m.until_repaired(m.nodes)
    node = m.sound()[0]
    await lasting(m.down([node], "wipe"), 0)
    for _ in range(4):
        await sleep(m.random.uniform(3, 7))
        await lasting(m.down([node], reboot=True), 0)
    await m.until_repaired([node])
    await lasting(m.down(m.nodes, reboot=True), 0)
    await sleep(25)
