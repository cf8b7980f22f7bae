#!/usr/bin/env python3
"""With a hold of a week, archiving moves the verdicts behind blocks that are still held."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, command, need, run, say
from aged import accuse, aged, archive_all
P = "198.51.100.0/24"


def main(m):
    a, b, c = nodes = aged(m, "hold", "block_hold_seconds=604800", first=lambda nodes: accuse(nodes[0], P, 0.9))
    if not CONTROL:
        archive_all(m, nodes)
    why = command("why", "198.51.100.7", "--proof", m.scratch / "proof.json", *c.at)
    say("why: exit", why.returncode, why.stdout, why.stderr)
    need("block" in why.stdout.lower(), "not blocked")
    say(c.call("/v1/why/" + P))
    check = command("verify", m.scratch / "proof.json", "--roster", m.folder / "roster.json")
    say("verify: exit", check.returncode, check.stdout, check.stderr)
    return ["the block is held, but `why` names no accuser"] * (a.name not in why.stdout) + ["its proof fails `verify`"] * (check.returncode != 0)


run(main)
