#!/usr/bin/env python3
"""A guest has posted. One seat gets a new disk by the runbook, and starts while it is cut off. Soon `repmesh status` fails with a 500,
and so does `roster publish` there. --control: the mesh has no guest."""
import sys; sys.dont_write_bytecode = True
from ops import need, run, say, shutil, time, wait
CONTROL = any("control" in it for it in sys.argv[1:])


def main(m):
    a, b, c, n = m.found(4)
    author = a
    if not CONTROL:
        author, = m.machines(1)
        a.cli("guest", "invite", author.etc / "invitation.json", "--name", "shop", "--key", author.id)
        author.extra = 'invitation_file = "invitation.json"'
        author.install(m.roster); author.start()
    need(all(m.post(author, m.fresh_prefixes(5), confidence=0.1, seconds=60) for _ in range(10)), "not acknowledged")
    time.sleep(5)
    n.stop(); shutil.rmtree(n.data); m.cut([n]); n.start()
    need(wait(60, n.status), "it did not start")
    if wait(60, lambda: n.call("/v1/status")[0] == 500):
        say({it: n.call(it)[0] for it in ("/metrics", "/readyz", "/v1/blocks", "/v1/fleet")}, n.cli("status", check=False))
        m.heal()
        say("200 after the heal:", wait(40, lambda: n.call("/v1/status")[0] == 200))
        return ["/v1/status: expected 200; got 500"]


run(main)
