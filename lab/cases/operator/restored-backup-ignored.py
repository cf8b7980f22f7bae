#!/usr/bin/env python3
"""The only copies are in a backup. It is unpacked into the data folder, as the runbook says, and the node ignores it in silence."""
import sys
sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, say, subprocess, time, wait


def main(m):
    a, b, c = nodes = m.found(3)
    for n in nodes:
        need(all(m.post(n, m.fresh_prefixes(2), confidence=0.1) for _ in range(10)), "no post")  # last-seal holds the last 4 pages
    time.sleep(5)
    each(Node.stop, nodes)
    subprocess.run(["tar", "-C", a.data, "-cf", m.folder / "backup.tar", "."], check=True)
    for n in nodes:
        subprocess.run(["find", n.data, "-mindepth", "1", "-delete"], check=True)
    m.start(nodes, 0)
    need(wait(90, lambda: all(n.status().get("state") == "fresh" for n in nodes)), "not fresh after the loss")
    wait(5, lambda: all(n.status().get("short_of_copies") for n in nodes))
    m.show()
    say("after the loss:", m.audit([a]))
    a.stop()
    if CONTROL:
        subprocess.run(["find", a.data, "-mindepth", "1", "-delete"], check=True)
    subprocess.run(["tar", "-C", a.data, "-xf", m.folder / "backup.tar"], check=True)
    say("in the data folder:", sorted(it.name for it in a.data.iterdir()))
    say("node --check:", m.cli("node", "--check", "--config", a.etc / "repmesh.toml", check=False))
    a.start()
    need(wait(90, lambda: a.status().get("state") == "fresh" or not a.up), "not fresh")
    if not a.up:
        say("refused:", a.tail(2))
        need("store-" in a.tail(5), "it stopped for another reason")
        return []
    wait(25, lambda: not m.audit(nodes), 3)
    m.show()
    say(a.tail(10))
    return m.audit(nodes)


run(main)
