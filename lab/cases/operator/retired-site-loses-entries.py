#!/usr/bin/env python3
"""Of 11 seats, 4 are down for a while. The other 7 acknowledge posts. A site of 6 of those is then retired by the runbook, and the
4 that were down come back. The site is switched off only when all that stay are ready and `repaired`.
Its logs must read back whole (promises 2, 24, 25, 110). control: the 4 come back before the roster is published."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, Node, each, need, run, say, time, wait


def main(m):
    site, rest = m.machines(6, "old-town"), m.machines(5)
    m.found(site + rest)
    stays, *away = rest

    def post():
        need(all(each(lambda n: m.post(n, m.fresh_prefixes(5), confidence=0.1), site)), "a post was not acknowledged")
    post()
    m.change(("retire", "--site", "old-town"))
    time.sleep(5)
    each(Node.stop, away)
    for _ in range(3):
        post()
    if CONTROL:
        m.start(away)
        need(wait(90, lambda: m.repaired(rest)), "not repaired")
    code, text = m.publish(stays, check=False)
    say(text.splitlines()[0])
    if not CONTROL:
        m.start(away)
    if wait(90, lambda: all(n.ready() and not n.status().get("roster_waits") for n in rest) and m.repaired(rest)) and code == 0:
        each(Node.stop, site)
    if wait(60, lambda: not m.audit([stays, away[0]], whole=False), 3):
        return []
    m.show()
    return ["expected every acknowledged entry; got " + it for it in m.audit([stays, away[0]], whole=False)]


run(main)
