#!/usr/bin/env python3
"""Three nodes archive by themselves what is older than a day (`retain_days = 1`), and the roster deletes what is older than 86 s.
Days in which the mesh is stopped do not count toward that, so the retention is short.
So every entry that expires must be in the archive: "To keep old entries on another disk, archive them" (promises 103, 166).
Right: `archive read` gives each entry for which the nodes say 410. The days pass in stops of the whole mesh, with every clock moved on.
control: the roster has no retention, and the entries are still read from the nodes."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, Node, each, json, need, run, say, time, wait

DAY = 86_400


def main(m):
    m.with_a_clock()
    nodes = m.machines(3)
    for n in nodes:
        (n.home / "cold").mkdir()
        n.extra = f'archive_dir = "{n.home}/cold"\nretain_days = 1'
    # A short life and hold only let the run end sooner.
    m.found(nodes, settings=["verdict_life_seconds=30", "block_hold_seconds=30"] + ["log_retention_days=0.001"] * (not CONTROL))
    author, acked = nodes[0], {}

    def post(count):
        for _ in range(count):
            prefixes = m.prefixes(10)
            answer = author.logged(prefixes, confidence=0.1)
            need(answer, "a post was not acknowledged")
            acked.update(enumerate(prefixes, answer["first_seq"]))

    def days_pass(count):
        each(Node.stop, nodes)
        m.skipped[0] += count * DAY
        m.start(nodes)
    post(100)
    old = dict(acked)
    for days in 0, 20:
        days_pass(days)
        post(1)
        time.sleep(8)
    say("on day 20, by hand too:", each(lambda n: n.cli("archive", "move", n.home / "cold", "--older-than-days", 1), nodes))
    days_pass(11)
    post(1)
    m.skip_minutes(17, nodes)
    gone = lambda: all(n.call(f"/v1/logs/{author.id}?from=1")[0] == 410 for n in nodes)
    need(CONTROL or wait(60, gone), "nothing has expired")
    mark = bytes([0, 10, 24, *map(int, old[500].split(".")[:3])])

    def files():
        found = []
        for file in (it for n in nodes for it in n.home.rglob("*")):
            try:
                found += [str(file.relative_to(m.folder))] * (mark in file.read_bytes())
            except OSError:
                pass
        return found
    if not CONTROL:
        wait(90, lambda: not files(), 3)
    kept = {}
    for n in nodes:
        kept.update(n.read(author.id)[1])
        code, text = m.cli("archive", "read", n.home / "cold", author.name, "--roster", m.roster, check=False)
        kept.update((it["seq"], it["prefix"]) for it in map(json.loads, (line for line in text.splitlines() if line.startswith("{"))))
        say(n, "archive read:", code, text[-110:], "| warnings:", [line for line in n.output.read_text().splitlines() if "archiv" in line] + n.status()["warnings"])
    lost = [seq for seq, prefix in old.items() if kept.get(seq) != prefix]
    if lost:
        return [f"{len(lost)} of {len(old)} acknowledged entries are at no node and in no archive; files that still have entry 500: {files()}"]


run(main)
