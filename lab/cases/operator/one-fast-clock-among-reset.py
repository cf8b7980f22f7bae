#!/usr/bin/env python3
"""All 5 restart. Four clocks have been set back, and one is two hours fast. The four have no say, so the one sets the mesh's time,
and a block with over an hour left is gone at fresh nodes (promises 34, 45).
control: the fifth clock is right."""
import sys; sys.dont_write_bytecode = True
import struct
from ops import CONTROL, Node, Path, each, need, os, run, say, subprocess, time, wait


def main(m):
    nodes = m.found(5)
    [prefix] = m.block(nodes[:2])
    time.sleep(5)
    each(Node.stop, nodes)
    library = m.folder / "clock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).parent.parent / "decisions" / "clock.c", "-ldl"], check=True)
    for node, shift in zip(nodes, [-3600] * 4 + [0 if CONTROL else 7200]):
        (node.home / "clock").write_bytes(struct.pack("l", shift))
        os.environ.update(LD_PRELOAD=str(library), CLOCK_FILE=str(node.home / "clock"))
        node.start()
    need(wait(90, lambda: all(n.ready() for n in nodes)), "not ready")
    got = [(it.get("state"), it.get("stale")) for n in nodes for it in [n.get(f"/v1/prefixes/{prefix}")]]
    say("the mesh's time:", nodes[0].status()["mesh_time"], got)
    if ("none", False) in got:
        return [f"only one clock of 5 is ahead: expected the block; got (state, stale) {got}"]


run(main)
