#!/usr/bin/env python3
"""Entries expire on six nodes, one of which is away. Then disks are replaced, all are killed, and the retention is lifted.
With the word `real`, no time is skipped, and it takes 40 minutes."""
import datetime, json, sys, time
sys.dont_write_bytecode = True
from rig import CONTROL, Node, command, each, need, prefixes, run, say, skip, wait

BLOCKED = "45.77.201.0/24"
OLD = [f"45.{80 + i // 256}.{i % 256}.0/24" for i in range(300)]


def on_disk(node, names):
    """The files that still have one of those entries, as a page encodes it."""
    marks = [bytes([0, 5, 24, *map(int, name.split(".")[:3])]) for name in names]
    found = []
    for file in node.data.rglob("*"):
        try:
            content = file.read_bytes()
        except OSError:
            continue
        found += [str(file.relative_to(node.data))] * any(mark in content for mark in marks)
    return found


def minutes(m, nodes, count):
    if "real" in sys.argv:
        time.sleep(60 * count)
    else:
        skip(m, m.nodes, 60 * count, nodes)


def main(m):
    nodes = m.up(6, "log_retention_days=" + ("forever" if CONTROL else "0.001"), "volume_pages=16", "verdict_life_seconds=30", "block_hold_seconds=30",
                 faults="real" not in sys.argv)
    author, idle, away = nodes[0], nodes[1], nodes[5]
    faults = []

    def expect(what, got, wanted):
        if got != wanted:
            faults.append(f"{what}: expected {wanted}, got {got}")

    def reads(when, readers):
        for n in readers:
            for log, through in ((author, 300), (idle, 2)):
                status, answer = n.read(log.id)
                expect(f"{when}, {n} reads {log}", (status, answer.get("expired_through")), (410, through))
            expect(f"{when}, {n} reads what is kept", [e["prefix"] for e in n.read(author.id, "from=301")[1].get("entries", [])], prefixes(0, 40))
            expect(f"{when}, {n} reads the idle log's end", [e["seq"] for e in n.read(idle.id, "from=3")[1].get("entries", [])], [3])
        expect(f"{when}, repaired", bool(m.all_repaired(readers, 30)), True)
        say(when, "checked")

    for i, name in enumerate(OLD):
        author.logged([name], f"old-{i}")
    for name in (*OLD[:2], "45.79.0.0/24"):
        idle.logged([name])
    verdict = json.dumps([{"prefix": BLOCKED, "stance": "attack", "category": "scan", "confidence": 0.9}]).encode()
    each(nodes[2:], lambda n: n.call("/v1/verdicts", verdict))
    need(wait(20, lambda: author.call(f"/v1/prefixes/{BLOCKED}")[1].get("state") == "block"), "no block")
    time.sleep(3)
    then = datetime.datetime.fromisoformat(author.status()["mesh_time"]).strftime("%Y-%m-%dT%H:%M:%SZ")
    need(on_disk(author, OLD), "the entries are not found on the disk")
    away.stop()
    running = nodes[:5]
    minutes(m, running, 17)
    for name in prefixes(0, 40):
        author.logged([name])
    if CONTROL:
        expect("the log", len(nodes[2].read(author.id)[1].get("entries", [])), 340)
        return faults
    wait(150, lambda: not any(on_disk(n, OLD) for n in running), 5)
    expect("files with expired entries", {n: files for n in running if (files := on_disk(n, OLD))}, {})
    reads("after the expiry", running)

    status, found = nodes[2].read(author.id, f"prefix={OLD[7]}")
    expect("a search", (status, found.get("entries"), found.get("complete"), "expired_before" in found), (200, [], True, True))
    expect("a search of that time", nodes[2].read(author.id, f"until={then}")[0], 410)
    why = nodes[2].call(f"/v1/why/{BLOCKED}?at={then}")[1]
    expect("why", (why.get("state"), "expired_before" in why, why.get("search", {}).get("unreachable")), ("block", True, 0))
    expect("a proof", nodes[2].call(f"/v1/why/{BLOCKED}?at={then}&proof=true")[0], 410)
    done = command("log", author.name, "--all", "--json", *nodes[2].at)
    expect("log --all", (done.returncode, '"expired_through":300' in done.stdout, done.stdout.count('"seq"')), (0, True, 40))
    expect("log --from 1", command("log", author.name, "--from", 1, *nodes[2].at).returncode, 1)
    expect("log of an idle seat", command("log", idle.name, "--json", *nodes[2].at).stdout.count('"seq"'), 1)
    expect("a retry", author.post([OLD[4]], "old-4")[1].get("first_seq"), 5)
    done = command("policy", "outcome", BLOCKED, "--outcome", "benign", "--from", then, "--to", then, "--cluster", m.folder)
    expect("an outcome for that time", (done.returncode, "expired" in done.stderr), (1, True))
    say(why.get("summary"), done.stderr)

    m.start([away])
    need(wait(60, away.ready), "not ready")
    minutes(m, nodes, 2)  # it believes only the time that it has run itself

    def outside_spool():
        """A start can spool old pages anew, for the quarter of an hour that any page stays there."""
        return [file for file in on_disk(away, OLD) if "/heard/" not in file]
    wait(150, lambda: away.read(author.id)[0] == 410 and not outside_spool(), 5)
    expect("files of the seat that was away", outside_spool(), [])
    reads("after a return", nodes)
    m.publish(author, ("set", "log_retention_days=forever"))
    for n in (author, idle, nodes[2]):
        n.kill(), n.wipe()
        m.start([n])
        need(m.all_repaired(nodes), "not repaired")
    each(nodes, Node.kill)
    each(nodes, Node.reboot)
    m.start(nodes)
    reads("with new disks, after a crash of all", nodes)
    minutes(m, nodes, 15)
    reads("under no retention", nodes)
    for _ in range(5):  # the spool ages by the mesh's progress, which leaves out each outage
        if on_disk(away, OLD):
            minutes(m, nodes, 1)
    expect("files with expired entries at the end", {n: files for n in nodes if (files := on_disk(n, OLD))}, {})
    expect("the next post", idle.logged(["45.79.1.0/24"])["first_seq"], 4)
    expect("warnings of loss", [line for n in nodes for line in n.output().splitlines() if "missing" in line or "cannot tidy" in line], [])
    return faults


run(main)
