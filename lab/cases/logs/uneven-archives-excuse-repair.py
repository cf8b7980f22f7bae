#!/usr/bin/env python3
"""All have archived a log's first volume, and one node its second too. A wiped node leaves the second out, though a running
holder has it, and says `repaired`. The control archives only the first. About 10 minutes; AGED=FOLDER keeps the aged mesh."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Node, Path, each, http, json, need, os, prefixes, run, say, subprocess, time, wait
from aged import archive_all


def pages(node):
    link = http.client.HTTPConnection(node.api[7:], timeout=25)
    link.request("GET", "/metrics", headers={"Authorization": f"Bearer {node.token}"})
    return next(float(line.split()[-1]) for line in link.getresponse().read().decode().splitlines() if line.startswith("repmesh_pages_sealed"))


def age(m, volume):
    """Returns the number of an entry in the middle of that volume."""
    author, middle = m.nodes[0], None
    author.logged(prefixes(0, 1))
    base = pages(author)
    while (made := pages(author) - base) < (4110 if volume == 1 else 3750):
        each(range(4), lambda k: [(time.sleep(0.01 * k), author.logged(prefixes(1 + i, 1))) for i in range(40)])
        middle = middle or (made > 1000 and author.logged(prefixes(0, 1))["last_seq"])
    for i in range(370):
        m.skipped += 10
        [n.fault(skipped=m.skipped) for n in m.nodes]
        author.logged(prefixes(1 + i, 1))
    time.sleep(6)
    each(m.nodes, Node.stop)  # a start moves the journal into volumes
    m.start(m.nodes)
    need(wait(40, lambda: all(list(n.data.glob(f"store-*/vault/?/{volume}.full")) for n in m.nodes)), "no full volume")
    say(f"volume {volume} is full, and an hour old")
    return middle


def two_volumes(m):
    saved = Path(os.environ["AGED"]) / "two-volumes" if "AGED" in os.environ else None
    if saved and saved.exists():
        subprocess.run(["cp", "-a", f"{saved}/.", m.scratch], check=True)
        m.shim, m.skipped = m.scratch / "faults.so", 7400
        m.nodes = [Node(m, n) for n in json.loads((m.folder / "cluster.json").read_text())["nodes"]]
    else:
        m.up(3, faults=True)
        age(m, 1)
        archive_all(m, m.nodes)
        (m.scratch / "entry").write_text(str(age(m, 2)))
        each(m.nodes, Node.stop)
        if saved:
            subprocess.run(["cp", "-a", m.scratch, saved], check=True)
    m.start(m.nodes)
    return int((m.scratch / "entry").read_text())


def main(m):
    entry = two_volumes(m)
    a, b, c = nodes = m.nodes
    faults = []

    def copies():
        disks = [n for n in nodes if n.read(a.id, f"from={entry}&limit=1&local=true")[1].get("entries")]
        return disks, len(list(m.scratch.glob("cold/store-*/vault/*/2.full")))
    if not CONTROL:
        archive_all(m, [a])
    disks, archives = copies()
    need(len(disks) + archives == 3, f"at first {disks} and {archives} archives")
    for node in (b, c):
        need(m.all_repaired(nodes), "not repaired before the wipe")
        node.stop(), node.wipe(), m.start([node])
        need(m.all_repaired(nodes), "not repaired after the wipe")
        time.sleep(20)
        disks, archives = copies()
        say(line := f"{node} has a new disk and all say repaired: entry {entry} is on the disks of {disks} and in {archives} archive(s)")
        faults += [line] * (len(disks) + archives < 3 and all(n.repaired() for n in nodes))
    say("a read:", c.read(a.id, f"from={entry}&limit=1"), "warnings:", [n.status().get("warnings") for n in nodes])
    return faults


run(main)
