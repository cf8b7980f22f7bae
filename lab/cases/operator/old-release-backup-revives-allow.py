#!/usr/bin/env python3
"""The data folder is backed up before the upgrade from 32a8cf83. After it, `allow remove` is confirmed, and later that backup is put back.
The removed network is allowed again (promises 43, 69). control: the backup is made after the upgrade."""
import sys; sys.dont_write_bytecode = True
import ops
from ops import CONTROL, NEW, need, old_version, run, say, shutil, time

ops.OLD_COMMIT = "32a8cf83"


def main(m):
    m.program = old_version()
    a, b, c = nodes = m.found(3)
    [attacker] = m.block([a, b])
    c.cli("allow", "add", attacker)
    c.stop()
    shutil.copytree(c.data, m.folder / "before")
    m.program = NEW
    for node in nodes:
        node.stop()
    m.start(nodes)
    c.stop()
    shutil.copytree(c.data, m.folder / "after")
    m.start([c])
    say(c.cli("allow", "remove", attacker))
    state = lambda: c.get(f"/v1/prefixes/{attacker}").get("state")
    need(state() == "block", "the block did not return")
    c.stop()
    shutil.rmtree(c.data)
    shutil.copytree(m.folder / ("after" if CONTROL else "before"), c.data)
    m.start([c])
    time.sleep(2)
    if state() != "block":
        return [f"the removal was confirmed, and last-seal was kept: expected block; got {state()}"]


run(main)
