#!/usr/bin/env python3
"""Seven nodes of 651dea09 (or of the commit in OLD) run with no fault. Five clear a blocked prefix, and each post is acknowledged.
The mesh is stopped for the upgrade right then, within the seconds that the old release takes to lift. The heads are merged, and all seven start.
Right: the block is lifted, since a newer quorum of clears was acknowledged (promises 33, 36, 175).
control: the mesh stops once the old release shows the lift. `restart`: the same stop, but the old release starts again."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, NEW, Node, each, need, os, release, run, say, shutil, time, wait

OLD = os.environ.get("OLD", "651dea09")


def main(m):
    m.program = release(OLD)
    nodes = m.found(7)
    (prefix,) = m.block(nodes[:2])
    m.await_repair(nodes)
    time.sleep(3)
    need(all(each(lambda n: n.logged([prefix], "clear"), nodes[2:])), "a clear was not acknowledged")
    if CONTROL:
        need(wait(20, lambda: not any(prefix in n.blocks() for n in nodes)), "the old release did not lift")
    each(Node.stop, nodes)
    if "restart" not in sys.argv:
        m.program = NEW
        each(lambda n: n.cli("migrate", "heads", f"{n}.heads"), nodes)
        m.cli("migrate", "merge", *[f"{n}.heads" for n in nodes], "--roster", m.roster, "--out", "merged-heads")
        for n in nodes:
            shutil.copy(m.folder / "merged-heads", n.etc / "last-seal")
    m.start(nodes)
    if wait(40, lambda: not any(prefix in n.blocks() for n in nodes), 1):
        return []
    need(all(n.fresh() for n in nodes), "not all are fresh")
    clears = [n for n in nodes[2:] if prefix in nodes[0].read(n.id)[1].values()]
    say(nodes[0].cli("why", prefix, check=False)[1])
    return [f"40 s after all are fresh, {[n for n in nodes if prefix in n.blocks()]} still block {prefix}; the logs of {clears} have the acknowledged, newer clears"]


run(main, OLD)
