#!/usr/bin/env python3
"""Longer than a life and a hold, with more attackers than the heap of a machine of 1 GiB holds.
Seven nodes are offered 2 million attackers, two seats each, a fifth of them anew each five minutes, and every 429 is obeyed.
Right: no node exits, and all are fresh 20 s after the load. It takes 81 minutes, so cases.tsv does not list it. Control: 20,000 attackers."""
import sys; sys.dont_write_bytecode = True
from rig import CONTROL, Load, Mesh, metric, now, option, prefixes, run, say, sleep_until, spread, wait


def main() -> list[str]:
    mesh = Mesh(7)
    for node in mesh.nodes:
        node.env = {"REPMESH_JAVA_OPTS": "-XX:MaxRAM=1g"}
    nodes, began = mesh.up(), now()
    Load(nodes, 150)
    names = prefixes(3_000_000, 20_000 if CONTROL else 2_000_000)
    for turn in range(option("minutes", 80) // 5):
        first, end = turn % 5 * len(names) // 5, began + 300 * (turn + 1)
        taken = spread(nodes, "attack", names[first:] + names[:first], 2, rate=len(names) / 280, confidence=0.8, until=lambda: now() > end)
        sleep_until(end)
        if dead := [n for n in nodes if n.process.poll() is not None]:
            return [f"{len(dead)} nodes had exited by minute {5 * turn + 5}: {(dead[0].folder / 'out.log').read_text()[-300:]}"]
        figures = ", ".join(f"{name} {max(metric(n, name) for n in nodes):,.2f}" for name in ("blocks", "block_memory_ratio"))
        say(f"minute {5 * turn + 5}: {taken:,} taken, {sum(n.state() == 'fresh' for n in nodes)} fresh, {figures}")
    took = wait(20, lambda: all(n.state() == "fresh" for n in nodes))
    return ["not all were fresh 20 s after the load"] * (took is None)


run(main)
