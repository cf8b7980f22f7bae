#!/usr/bin/env python3
"""After the upgrade the operator adds a policy key, as the changelog's table says. Then the mesh goes back: the backups of step 4
(each data folder and last-seal) and the old roster_file are restored, and the old version is started. It must run (promise 143).
control: no policy key is added. Set OLD_CHECKOUT to a built 33831a28 to save its build."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, NEW, Node, Path, each, need, old_version, os, run, shutil, time, wait


def main(m):
    old = m.program = old_version()
    nodes = m.found(3)
    blocked = m.block(nodes)
    need(wait(60, lambda: m.repaired(nodes)), "the old mesh is not repaired")
    each(Node.stop, nodes)
    # If the manual comes to name newest-roster in its steps, that folder is restored too.
    also = "newest-roster" in Path("CHANGELOG.md").read_text() + Path("docs/upgrading.md").read_text()
    folders = [it for n in nodes for it in [n.data, n.etc / "last-seal"] + [n.etc / "newest-roster"] * also]
    for folder in filter(Path.exists, folders):
        shutil.copytree(folder, f"{folder}.backup")
    m.program = NEW
    m.start(nodes)
    if not CONTROL:
        m.change(("policy", "--on-call-key", "night=" + m.cli("key", "new", "night.key")))
        m.publish(nodes[0])
    time.sleep(3)
    each(Node.stop, nodes)
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)
        if os.path.exists(f"{folder}.backup"):
            os.rename(f"{folder}.backup", folder)
    m.program = old
    m.start(nodes, 0)
    wait(90, lambda: all(n.blocks() == blocked for n in nodes) or not any(n.up for n in nodes))
    return [f"expected {n} to run again with its block; got: {n.tail(1)}" for n in nodes if n.blocks() != blocked]


run(main, needs_old=True)
