#!/usr/bin/env python3
"""An invitation fails in a cut, and reaches one other seat, which goes down. The sponsor loses its data folder, and then confirms another guest in the same place.
Once back, that seat never learns of the confirmed guest (promises 25, 69, 109).
control: the first invitation is left out."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, need, run, say, shutil, time


def main(m):
    sponsor, away, *_ = nodes = m.found(5)
    failed, guest = m.machines(2)
    m.cut([sponsor, away])
    if not CONTROL:
        code, reply = sponsor.call("/v1/guests", {"key": failed.id, "name": "failed"})
        say("first invitation:", code, reply.get("detail"))
        need(code == 503, "it did not fail")
    sponsor.stop()
    away.stop()
    m.heal()
    shutil.rmtree(sponsor.data)
    m.start([sponsor])
    say(sponsor.cli("guest", "invite", guest.etc / "invitation.json", "--name", "shop", "--key", guest.id))
    m.start([away])
    guest.install(m.roster)
    guest.extra = 'invitation_file = "invitation.json"'
    m.start([guest])
    need(all(m.post(guest, m.fresh_prefixes(5)) for _ in range(5)), "the guest got no 200")
    time.sleep(20)
    m.show()
    say({n.name: [it["name"] for it in n.get("/v1/reporters").get("reporters", [])] for n in nodes})
    return m.audit(nodes)


run(main)
