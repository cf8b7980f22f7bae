#!/usr/bin/env python3
"""A node with `archive_dir` deletes expired pages that it never copied: those that it had got by repair, and still had in its journal.

docs/operating.md, "Archiving": "With archive_dir it also copies each page that expires before it deletes it" (promises 103, 104).
Three seats, of which n1 archives. n1 gets a new data disk, and is repaired. The log grows on. Later the roster gets a retention.
n1's syncs take 50 ms longer from then on, so that copying outlasts a round of the disk's chores. Small volumes only let the run end sooner.
Right: `archive read` gives every entry that the nodes no longer give.
outage: five seats, and n1 is only stopped for the first 22 pages.
control: n1 keeps its data disk. It needs gcc."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, json, need, run, say, shutil, struct, subprocess, time, wait

SYNC_MILLIS, OUTAGE = 50, "outage" in sys.argv[1:]


def main(m):
    m.with_a_clock()
    subprocess.run(["gcc", "-shared", "-fPIC", "-O2", "-o", m.folder / "slow.so", "lab/cases/record/slow_sync.c"], check=True)
    nodes = keeper, author, *_ = m.machines(5 if OUTAGE else 3)
    (cold := keeper.home / "cold").mkdir()
    for n in nodes:
        n.extra = "volume_pages = 4\npage_gap_ms = 10\n" + f'archive_dir = "{cold}"\nretain_days = 90' * (n is keeper)
    m.found(nodes, settings=["verdict_life_seconds=30", "block_hold_seconds=30"])
    acked = {}

    def post(pages):
        for _ in range(pages):
            prefixes = m.prefixes(10)
            need(answer := author.logged(prefixes, confidence=0.1), "a post was not acknowledged")
            acked.update(enumerate(prefixes, answer["first_seq"]))

    if OUTAGE:
        keeper.stop()
    post(22)
    keeper.stop()
    if not CONTROL and not OUTAGE:
        shutil.rmtree(keeper.data)
        keeper.data.mkdir()
    (slow := m.folder / "slow").write_bytes(bytes(8))
    usual, m.env = m.env, {**m.env, "LD_PRELOAD": f"{m.env['LD_PRELOAD']} {m.folder}/slow.so", "SLOW_SYNC": str(slow)}
    m.start([keeper])
    m.env = usual
    m.await_repair(nodes)
    post(130)
    held = keeper.read(author.id, local=True)
    need(held[1] == acked, "n1 does not hold the whole log")
    say("n1 holds all", len(acked), "entries")
    m.skip_minutes(18, nodes)
    post(2)
    with open(slow, "r+b") as file:
        file.write(struct.pack("l", SYNC_MILLIS))
    m.change(("set", "log_retention_days=0.001"))
    m.publish(author)
    mark = lambda seq: bytes([0, 10, 24, *map(int, acked[seq].split(".")[:3])])

    def files(seq, folders):
        found = []
        for file in (it for folder in folders for it in folder.rglob("*")):
            try:
                found += [str(file.relative_to(m.folder))] * (mark(seq) in file.read_bytes())
            except OSError:
                pass
        return found
    seen = [None]

    def is_archived():
        nodes[2].logged(m.prefixes(1), confidence=0.1)
        volumes = [sorted(int(it.name.split(".")[0]) for it in home.glob("**/vault/1/[0-9]*")) for home in (keeper.data, cold)]
        volumes = [[number for number in some if number <= 7] for some in volumes]
        if volumes != seen[0]:
            say("of the first seven volumes, n1 has", volumes[0], "and its archive", volumes[1])
        seen[0] = volumes
        return files(1400, [cold])
    need(wait(150, is_archived, 0.5), "nothing was archived")
    time.sleep(15)
    is_archived()
    kept = {}
    for n in nodes:
        kept.update(n.read(author.id)[1])
    code, text = m.cli("archive", "read", cold, author.name, "--roster", m.roster, "--limit", 10000, check=False)
    kept.update((it["seq"], it["prefix"]) for it in map(json.loads, (line for line in text.splitlines() if line.startswith("{"))))
    say("archive read exits", code, [line for line in text.splitlines() if line[:1] != "{"],
        "| warnings:", [line for line in keeper.output.read_text().splitlines() if "archiv" in line] + keeper.status()["warnings"])
    if lost := [seq for seq, prefix in acked.items() if kept.get(seq) != prefix]:
        need(not files(lost[0], [it for it in keeper.data.glob("*/vault")]), "the race was missed: those pages wait in the vault for the next pass")
        return [f"{len(lost)} acknowledged entries ({lost[0]} to {lost[-1]}) are at no node and not in the archive; "
                f"files that still have entry {lost[0]}: {files(lost[0], [n.home for n in nodes])}"]


run(main)
