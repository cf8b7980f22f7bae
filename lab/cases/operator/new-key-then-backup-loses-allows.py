#!/usr/bin/env python3
"""A node loses its key and last-seal, keeps its data folder, and gets a new key. The allowlist's copies are then numbered from 1 again.
So a later restore of an older backup of the data folder passes for newer, and confirmed changes are lost with both copies (promises 43, 69).
control: the key and last-seal are not lost."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, need, run, say, shutil, time

OLD, PARTNER = [f"203.0.{i}.0/24" for i in range(110, 115)], "198.51.100.0/24"


def main(m):
    a, b, c = m.found(3)
    listed = lambda: sorted(it["prefix"] for it in c.get("/v1/allowlist")["allowlist"])
    for network in OLD:
        c.cli("allow", "add", network)
    c.stop()
    shutil.copytree(c.data, m.folder / "backup")
    if not CONTROL:
        shutil.rmtree(c.etc)
        c.etc.mkdir()
    ids = m.rotate([c], a)
    need(ids, "the new key was refused")
    m.give_key(c, ids[c])
    m.start([c])
    say(c.cli("allow", "add", PARTNER))
    say(c.cli("allow", "remove", OLD[0]))
    expected = listed()
    c.stop()
    shutil.rmtree(c.data)
    shutil.copytree(m.folder / "backup", c.data)
    m.start([c])
    time.sleep(2)
    say("beside the key:", (c.etc / "last-seal" / "node.key.allowlist").read_text().splitlines())
    if listed() != expected:
        return [f"the node restores the allowlist if its data folder is put back: expected {expected}; got {listed()}"]


run(main)
