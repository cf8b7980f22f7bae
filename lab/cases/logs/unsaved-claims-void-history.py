#!/usr/bin/env python3
"""A block is held and long saved, and one of its accusers has since been retired. All disks fill up for seven minutes, space is
freed, and all nodes are killed once they call their disks sound. The block is gone. With `inodes` the disks run out of those, which
no status shows, and the nodes are stopped cleanly before that is mended. The control has no full disk. Needs root, for tmpfs."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Node, contextlib, each, need, run, say, shutil, skip, subprocess, time, wait
from aged import accuse

PREFIX, INODES = "45.1.2.0/24", "inodes" in sys.argv


def states(nodes):
    answers = [n.call(f"/v1/prefixes/{PREFIX}")[1] for n in nodes]
    return [(it.get("state"), "stale" if it.get("stale", True) else "fresh") for it in answers]


def fill(node):
    with contextlib.suppress(OSError):
        for i in range(0 if CONTROL else 3000):
            (node.data / "junk" / str(i)).write_bytes(bytes(0 if INODES else 1 << 20))


def main(m):
    *nodes, leaver = m.plan(5, faults=True)
    for n in nodes:
        n.data.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,nr_inodes=2000", "data", n.data], check=True)
        (n.data / "junk").mkdir()
    m.start(m.nodes)
    [accuse(n, PREFIX, 0.6) for n in (nodes[0], leaver)]
    held = [("block", "fresh")] * 4
    need(wait(15, lambda: states(nodes) == held) and m.all_repaired(m.nodes), "no block")
    m.publish(nodes[0], ("retire", "--site", leaver.site))
    time.sleep(15)
    leaver.stop()
    skip(m, nodes, 120)
    each(nodes, fill)
    skip(m, nodes, 420)
    need(states(nodes) == held, "the block ended before the restart")
    say("failed disks:", [n for n in nodes if n.status().get("disk_failure")])
    if INODES:
        each(nodes, Node.stop)
    [shutil.rmtree(n.data / "junk") for n in nodes]
    need(wait(10, lambda: not any(n.status().get("disk_failure") for n in nodes)), "the disks stay failed")
    time.sleep(1)
    each(nodes, Node.kill)
    m.start(nodes)
    wait(20, lambda: states(nodes) == held)
    say("after the restart:", end := states(nodes))
    return [f"{n} is fresh and says {state}, an hour early" for n, (state, age) in zip(nodes, end) if (state, age) != held[0] and age == "fresh"]


run(main)
