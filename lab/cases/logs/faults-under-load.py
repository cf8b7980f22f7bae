#!/usr/bin/env python3
"""Faults aimed at the spool, the tail and the relays, while clients post, retry and read. A word picks the scene; the default is `shelving`."""
import sys
sys.dont_write_bytecode = True
import random
from ledger import Ledger, cut_power, power
from rig import READ_FAILS, SYNC_FAILS, SYNC_HANGS, SYNC_SLOW, WRITE_FAILS, Node, command, each, need, os, prefixes, repmesh, run, say, shutil, subprocess, time, wait


def up(m, seats, faults=False):
    nodes = m.plan(seats, faults=faults)
    [power.move_to_own_disk(n.folder) for n in nodes]
    m.start(nodes)
    say("up")
    return nodes


def volumes(nodes):
    return {f: f.stat().st_size for n in nodes for f in n.data.glob("store-*/vault/*/*.part")}


def restart(nodes):
    [n.start() for n in nodes]


def shelving(m):
    """All die as the first of them moves spooled pages to a volume."""
    nodes = up(m, 7)
    ledger = Ledger(nodes, nodes[:4], gap=0.1)
    for turn in range(6):
        ledger.flows()
        before = volumes(nodes)
        need(wait(90, lambda: volumes(nodes) != before, 0.002), "nothing was shelved")
        time.sleep(random.choice([0, 0.02, 0.2]))
        if turn % 3 == 1:  # what a killed process had not synced can be read, and is lost later
            [n.process.kill() for n in nodes], each(nodes, Node.kill), restart(nodes)
            before = volumes(nodes)
            wait(20, lambda: volumes(nodes) != before, 0.002)
        cut_power(nodes)
        ledger.count_on_disks(3)
        restart(nodes)
    ledger.flows()
    return ledger.close()


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


def long_tail(m):
    """In a cut with no side that can acknowledge, one author is wiped, one gets an old disk, one loses power and one has its tail damaged."""
    wiped, old, unpowered, other, torn, *_ = nodes = up(m, 7)
    ledger = Ledger(nodes, [wiped, old, unpowered, other, torn])
    ledger.flows()
    ledger.counts_copies = False
    for turn in range(2):
        with m.cut(nodes[:3]):
            time.sleep(15)
            old.kill(), copy(old.data, m.scratch / "old"), old.start()
            time.sleep(30)
            each([wiped, old, torn], Node.kill), cut_power([unpowered])
            wiped.wipe(), copy(m.scratch / "old", old.data)
            os.truncate(torn.folder / "last-seal" / torn.id, 4200)
            restart([wiped, old, unpowered, torn])
            time.sleep(25)
        say("healed")
        if turn:  # while the backlogs are being stored
            time.sleep(3)
            cut_power(nodes), restart(nodes)
        need(wait(90, lambda: torn.ready() or command("recover", "--disk-is-current", *torn.at).returncode == 0, 3), f"no recovery: {torn.status()}")
        ledger.flows()
        need(m.all_repaired(nodes), "not repaired")
    return ledger.close()


def new_key(m):
    """Two authors sign a long tail in a cut and stop. Both get new keys, one of them on a new machine. No retry may be logged again."""
    nodes = up(m, 7)
    authors, sent = nodes[3:5], []
    [n.logged(prefixes(i, 1)) for i, n in enumerate(authors)]
    with m.cut(nodes[:3]):
        for i in range(9):
            sent += (batch := [(n, prefixes(100 + 2 * i + k, 1)) for k, n in enumerate(authors)])
            each(batch, lambda it: it[0].post(it[1], it[1][0]))
        each(authors, Node.kill)
    logs = [n.id for n in authors]
    authors[0].wipe(), shutil.rmtree(authors[0].folder / "last-seal")
    for node in authors:
        (node.folder / "node.key").unlink()
        node.id = repmesh("key", "new", node.folder / "node.key").split()[-1]
    roster = m.publish(nodes[0], *(("rotate", "--name", n.name, "--key", n.id) for n in authors))
    shutil.copy(roster, m.folder / "roster.json")
    m.start(authors)
    for _ in range(3):
        replies = each(sent, lambda it: it[0].post(it[1], it[1][0]))
        say([(n.name, code, reply.get("log", "")[-4:], reply.get("first_seq")) for (n, _), (code, reply) in zip(sent, replies)])
        time.sleep(10)
    bodies = [nodes[0].read(log) for log in logs + [n.id for n in authors]]
    say([(code, len(body.get("entries") or body.get("proved") or [])) for code, body in bodies])
    names = [e["prefix"] for _, body in bodies for e in body.get("entries") or body.get("proved") or []]
    return [f"{name} is logged twice" for name in set(names) if names.count(name) > 1]


def spoil(file):
    data = bytearray(file.read_bytes())
    if len(data) > 16:
        at, how = random.randrange(len(data) * 3 // 4, len(data)), random.choice(["torn", "zeros", "bit"])
        if how == "torn":
            del data[at:]
        elif how == "zeros":
            data[at // 512 * 512:at // 512 * 512 + 512] = bytes(512)
        else:
            data[at] ^= 4
        file.write_bytes(data)


def damage(m):
    """All lose power. Three have damaged spools, and one a damaged file beside its key."""
    nodes = up(m, 7)
    ledger = Ledger(nodes, nodes[:4], gap=0.1)
    ledger.counts_copies = False
    for turn, suffix in enumerate([".kept-pages", ".request-keys", ".marks", ".kept-pages"]):
        ledger.flows()
        need(m.all_repaired(nodes), f"not repaired: {[n.status() for n in nodes if not n.repaired()]}")
        time.sleep(8)
        cut_power(nodes) if turn % 2 else each(nodes, Node.kill)
        for node in (victims := random.sample(nodes[:5], 3)):
            [spoil(f) for f in node.data.glob("store-*/heard/*.pages")]
        author = next(n for n in victims if n in ledger.authors)
        spoil(author.folder / "last-seal" / (author.id + suffix))
        if turn:
            author.wipe()
        say("damaged", victims, "and", suffix, "of", author)
        restart(nodes)
    ledger.flows()
    return ledger.close()


def failing_disks(m):
    """Disks fail and mend at random. All then lose power while some still fail."""
    nodes = up(m, 7, faults=True)
    ledger = Ledger(nodes, nodes[:4], gap=0.1)
    ledger.counts_copies = False
    for _ in range(3):
        ledger.flows()
        for _ in range(10):
            [n.fault(data=0, seal=0) for n in nodes]
            for node in random.sample(nodes, random.choice([1, 2, 2, 5])):
                node.fault(**{random.choice(["data", "data", "seal"]): random.choice([WRITE_FAILS, SYNC_FAILS, READ_FAILS, SYNC_HANGS, SYNC_SLOW])})
            time.sleep(random.uniform(1, 6))
        cut_power(nodes)
        ledger.count_on_disks(3)
        [n.fault(data=0, seal=0) for n in nodes]
        restart(nodes)
    ledger.flows()
    return ledger.close()


def relays(m):
    """Among 24 seats four drop what they should relay and store nothing. Then links are thin, authors are wiped, and all lose power."""
    nodes = m.plan(24, sites=3)
    liars, honest = nodes[5::6], [n for n in nodes if n not in nodes[5::6]]
    [power.move_to_own_disk(n.folder) for n in nodes]
    for liar in liars:
        liar.options = ["--hostile=drop-pages,store-nothing,lie-about-tails"]
    restart(nodes)
    ledger = Ledger(honest, honest[::4], gap=0.5)
    ledger.flows(seconds=240), say("up"), time.sleep(25)
    subprocess.run("tc qdisc add dev lo root tbf rate 4mbit burst 128k latency 300ms".split(), check=True)
    time.sleep(20)
    subprocess.run("tc qdisc del dev lo root".split(), check=True)
    ledger.flows(), say("the links are wide again")
    ledger.counts_copies = False
    wiped = ledger.authors[:2]
    each(wiped, Node.kill), [n.wipe() for n in wiped], restart(wiped)
    ledger.flows(), say("two authors were wiped")
    with m.cut(nodes[:12]):
        time.sleep(25)
    ledger.flows(), say("healed")
    cut_power(nodes)
    ledger.count_on_disks(3)
    restart(nodes)
    ledger.flows(seconds=240)
    return ledger.close()


run({f.__name__.replace("_", "-"): f for f in (shelving, long_tail, new_key, damage, failing_disks, relays)}[next((w for w in sys.argv[1:] if w != "control"), "shelving")])
