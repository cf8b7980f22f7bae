#!/usr/bin/env python3
"""Follows "Backup and restore" in docs/operating.md, among five seats. Each data folder is backed up in turn, and the mesh writes on.
One data folder is lost and put back. Then all five machines are lost, and new keys start on the backups under a forced roster.
Right: after the first, all entries and blocks; after the second, all from before the backups. control: nothing is lost."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, Mesh, Node, each, need, run, shutil, subprocess, time, wait


def unpack(node: Node) -> None:
    subprocess.run(["find", node.data, "-mindepth", "1", "-delete"], check=True)
    subprocess.run(["tar", "-C", node.data, "-xf", node.home / "backup.tar"], check=True)


def main(m: Mesh) -> list[str]:
    nodes = m.found(5)
    blocked = m.block(nodes, 3)
    written = {n.id: set(m.prefixes(4)) for n in nodes}
    need(all(n.logged(sorted(written[n.id]), confidence=0.1) for n in nodes), "no acknowledgement")
    time.sleep(5)
    for n in nodes:
        n.stop()
        subprocess.run(["tar", "-C", n.data, "--exclude=evidence", "-cf", n.home / "backup.tar", "."], check=True)
        m.start([n])
    later = m.prefixes(2)
    need(nodes[0].logged(later, confidence=0.1), "no acknowledgement")

    def faults(when: str, wanted: dict[str, set[str]]) -> list[str]:
        def look() -> list[str]:
            return [f"{when}, {n} lacks blocks" for n in nodes if not blocked <= n.blocks()] + [
                f"{when}, {n} lacks entries of {log[:8]}" for n in nodes for log in wanted if not wanted[log] <= set(n.read(log)[1].values())]
        wait(60, lambda: not look(), 3)
        return look()

    if not CONTROL:
        nodes[0].lose_power()
        unpack(nodes[0])
        m.start(nodes[:1])
    found = faults("after one data folder came back", {**written, nodes[0].id: written[nodes[0].id] | set(later)})
    if not CONTROL:
        each(Node.lose_power, nodes)
        each(lambda n: shutil.rmtree(n.etc / "last-seal"), nodes)
        m.change(*m.rotating(nodes), ("force",))
        for n in nodes:
            unpack(n)
            m.give_key(n)
        m.start(nodes)
    found += faults("after all machines came back", written)
    return found + [f"{n} takes no posts" for n in nodes if not n.logged(m.prefixes(1), confidence=0.1, key=n.id + "-new")]


run(main)
