#!/usr/bin/env python3
"""A node restarts under `repmesh feed`, and misses a block and a lift meanwhile. The feed tells of every held block again.

Control: no restart."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, json, mesh, run, subprocess, time, within

HELD, LIFTED, NEW = "198.51.100.0/24", "203.0.113.0/24", "192.0.2.0/24"


def main():
    with mesh(4) as m:
        node, log = m.nodes[0], m.tmp / "lines"
        subprocess.Popen(["./repmesh", "feed", "--states", "block", "--cluster", m.folder, "--node", node.name, "--state", m.tmp / "place"], stdout=open(log, "a"), stderr=subprocess.DEVNULL)
        m.block(HELD, LIFTED)
        within(30, lambda: HELD in log.read_text() and LIFTED in log.read_text(), "the feed wrote no block")
        if not CONTROL:
            node.kill()
        m.block(NEW, at=m.nodes[1])
        m.lift(LIFTED, at=m.nodes[1])
        if not CONTROL:
            node.start("fresh")
        within(30, lambda: NEW in log.read_text(), "the feed did not go on")
        time.sleep(5)
        lines = [json.loads(it) for it in log.read_text().splitlines()]
        told = sorted((it["prefix"], it["state"] == "block") for it in lines if it["event"] == "decision")
        expected = sorted([(HELD, True), (LIFTED, True), (LIFTED, False), (NEW, True)])
        return [] if told == expected else [f"expected one line for each block and lift; the feed wrote {told}"]


run(main)
