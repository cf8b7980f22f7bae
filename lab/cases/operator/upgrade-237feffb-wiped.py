#!/usr/bin/env python3
"""The known bug upgrade-237feffb. Seven nodes of 237feffb are stopped, and their heads merged. One has lost its disk. It starts with four others.
"They turn fresh once over 60% are up", and a wiped node counts if it has the merged heads (upgrading.md; promises 38, 175).
Right: the five are fresh with no operator's word. control: no disk is lost."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, NEW, Node, each, release, run, say, shutil, time, wait

OLD = "237feffb"


def main(m):
    m.program = release(OLD)
    nodes = m.found(7)
    blocked = m.block(nodes, 5)
    m.await_repair(nodes)
    time.sleep(3)
    each(Node.stop, nodes)
    m.program = NEW
    up, wiped = nodes[:5], nodes[0]
    if not CONTROL:
        shutil.rmtree(wiped.data)
    givers = nodes if CONTROL else nodes[1:]
    each(lambda n: n.cli("migrate", "heads", f"{n}.heads"), givers)
    m.cli("migrate", "merge", *(f"{n}.heads" for n in givers), "--roster", m.roster, "--out", "merged-heads")
    for n in nodes:
        (n.etc / "last-seal").mkdir(exist_ok=True)
        shutil.copy(m.folder / "merged-heads", n.etc / "last-seal")
    m.start(up, 0)
    fresh = lambda: all(n.fresh() for n in up)
    if wait(60, fresh):
        return [f"{n} is fresh without the blocks" for n in up if not blocked <= n.blocks()]
    m.show(up[:2])
    code, text = wiped.cli("recover", "--disk-is-current", check=False)
    say("recover at the wiped node:", code, text)
    is_fresh = wait(20, fresh)
    return [f"5 of 7 are up with the merged heads, one of them wiped, and none is fresh in 60 s; after `recover` (exit {code}) fresh: {is_fresh}, blocks kept: {all(blocked <= n.blocks() for n in up)}"]


run(main, OLD)
