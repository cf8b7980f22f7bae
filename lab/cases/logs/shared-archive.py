#!/usr/bin/env python3
"""All nodes archive to one disk, which then has the only copies. The control gives each a disk. Needs root, for the disks."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, command, need, run, say, subprocess
from aged import aged


def disk(m, name):
    image, folder = m.scratch / f"{name}.img", m.scratch / name
    if not folder.exists():
        folder.mkdir()
        for step in ["truncate", "-s", "64M", image], ["mkfs.ext4", "-q", image], ["mount", "-o", "loop", image, folder]:
            subprocess.run(step, check=True)
    return folder


def main(m):
    nodes = aged(m, "plain")
    for n in nodes:
        done = command("archive", "move", disk(m, f"cold-{n.name}" if CONTROL else "cold") / n.name, "--older-than-days", 0, *n.at)
        say(n, (done.stdout + done.stderr).strip())
        need("Moved 4,096" in done.stdout or not (CONTROL or n is nodes[0]), "nothing was archived")
    disks = len(list(m.scratch.glob("cold*.img"))) + sum(bool(list(n.data.glob("store-*/vault/0/1.full"))) for n in nodes)
    return [f"expected the first volume on 3 disks. It is on {disks}"] * (disks < 3)


run(main)
