#!/usr/bin/env python3
"""A seat gets a new key. `key new` never overwrites, so the key goes into a file of another name, in the same folder, and key_file names that.
The data folder is emptied, and last-seal stays. The runbook says that the node then restores its allowlist, but it starts with none, in silence (promises 43, 69).
control: the new key is moved over the old file."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, need, run, say, shutil, subprocess, time, wait


def main(m):
    a, b, c = m.found(3)
    [partner] = m.block([a, b])
    say(c.cli("allow", "add", partner))
    ids = m.rotate([c], a)
    need(ids, "the new key was refused")
    c.stop()
    shutil.rmtree(c.data)
    if CONTROL:
        m.give_key(c, ids[c])
        c.start()
    else:
        c.install(m.roster)
        config = c.etc / "repmesh.toml"
        config.write_text(config.read_text().replace('"node.key"', '"next.key"'))
        c.process = subprocess.Popen([m.program, "node", "--config", config], stdout=open(c.home / "log", "a"), stderr=subprocess.STDOUT)
    need(wait(90, c.ready), "not ready")
    time.sleep(2)
    got = c.get(f"/v1/prefixes/{partner}").get("state")
    say(c.brief(), "; allow list:", c.cli("allow", "list"), "; in last-seal:", [it.name for it in (c.etc / "last-seal").glob("*allowlist")])
    if got != "allowed":
        return [f"last-seal was never lost: expected allowed; got {got}"]


run(main)
