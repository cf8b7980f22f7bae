#!/usr/bin/env python3
"""`archive read` exits 0 although it could not read the archive. Needs root, to read as another user too."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Node, each, need, os, run, say, subprocess
from aged import aged, archive_all


def main(m):
    os.umask(0o027)  # as repmesh.service
    a, _, _ = nodes = aged(m, "plain")
    archive_all(m, [a])
    each(nodes, Node.stop)
    cold = m.scratch / "cold"

    def read(case, *runner):
        done = subprocess.run([*runner, "./repmesh", "archive", "read", cold, a.name, "--roster", m.folder / "roster.json"], capture_output=True, text=True)
        line = f"{case}: exit {done.returncode}, {len(done.stdout.splitlines())} entries, stderr {done.stderr[-200:]!r}"
        say(line)
        return done.returncode, len(done.stdout.splitlines()), line
    code, whole, _ = read("sound")
    need(code == 0 and whole >= 4096, "the archive is not whole")
    store, = cold.glob("store-*")
    volume, = cold.glob("store-*/vault/*/1.full")
    if not CONTROL:
        os.chown(store, 4711, 4711)  # the service's user; the reader has no right to override modes
    results = [read("another user's store", "setpriv", "--bounding-set=-all", "--inh-caps=-all")]
    if not CONTROL:
        os.truncate(volume, volume.stat().st_size // 2)
    results += [read("cut short"), read("cut short, read again")]
    say("files:", [it.name for it in volume.parent.iterdir()])
    return [f"of {whole} entries, {line}" for code, count, line in results if code == 0 and count < whole]


run(main)
