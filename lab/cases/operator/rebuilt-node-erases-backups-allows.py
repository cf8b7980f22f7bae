#!/usr/bin/env python3
"""A machine is lost and rebuilt with a new key. One network is allowed there. Then the backup of its data folder is put back. The node deletes the backup's allows, which nobody removed (promises 43, 69, 70). --control: that one network is allowed after the restore."""
import sys; sys.dont_write_bytecode = True


from ops import run, say, shutil, subprocess, time
CONTROL = any("control" in it for it in sys.argv[1:])


def main(m):
    a, b, c, n = m.found(4)
    *partners, urgent = sorted(m.block([a, b], 4))
    for network in partners:
        n.cli("allow", "add", network)
    n.stop(); subprocess.run(["cp", "-a", n.data, m.folder / "backup"], check=True)
    n.reboot(); shutil.rmtree(n.data); shutil.rmtree(n.etc / "last-seal")
    m.give_key(n, m.rotate([n], a)[n]); m.start([n])
    if not CONTROL:
        n.cli("allow", "add", urgent)
    n.stop(); n.data.rename(n.home / "aside"); (m.folder / "backup").rename(n.data); m.start([n])
    if CONTROL:
        n.cli("allow", "add", urgent)
    time.sleep(3)
    got = [(it.get("state"), it.get("stale")) for p in partners + [urgent] for it in [n.get(f"/v1/prefixes/{p}")]]
    say(got, n.brief(), [l for l in n.tail(40).splitlines() if "allowlist" in l])
    say("files of this machine that still name a partner:", subprocess.run(["grep", "-rlF", partners[0], n.home], capture_output=True, text=True).stdout.split())
    if any(state != "allowed" for state, _ in got):
        return [f"expected all four allowed; got {got}"]


run(main)
