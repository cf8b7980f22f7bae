#!/usr/bin/env python3
"""The runbook says to "force the roster again" once a survivor that was down is back. `roster fetch` and `roster force` then fail with
"is forced already; sign it, and publish it", and to do so is refused as old. The survivor's acknowledged entries stay a 503.
Right: the runbook's commands bring them back (promise 157). Harness: lab/cases/operator/kit.py.
control: an idle change is made before `roster force`."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, Node, each, need, run, say, shutil, time, wait


def main(m):
    nodes = m.found(7)
    lost, late, left = nodes[:4], nodes[4], nodes[5:]
    log = lost[0].id
    each(Node.stop, left)
    need(all(lost[0].logged(m.prefixes(1), confidence=0.1) for _ in range(3)), "a post was not acknowledged")
    time.sleep(2)
    late.stop()
    each(Node.lose_power, lost)
    for n in lost:
        shutil.rmtree(n.data), shutil.rmtree(n.etc / "last-seal")
    m.change(*m.rotating(lost), ("force",))
    each(m.give_key, lost)
    m.start(lost + left, 0)
    need(wait(60, lambda: all(n.status() for n in lost + left)), "a node did not start")
    m.publish(left[0], check=False)
    need(wait(90, lambda: all(n.ready() for n in lost + left)), left[0].brief)
    m.start([late])
    left[0].cli("roster", "fetch", m.roster)
    if CONTROL:
        m.cli("roster", "set", m.roster, "log_retention_days=3650")
    answers = [m.cli("roster", "force", m.roster, check=False), m.cli("roster", "sign", m.roster, "--with", "enrol.key", check=False), m.publish(left[0], check=False)]
    for code, text in answers:
        say(code, text[-160:].replace("\n", " "))
    if wait(45, lambda: all(each(lambda n: n.call(f"/v1/logs/{log}?from=1&limit=3")[0] == 200, nodes)), 2):
        return []
    return [f"force, sign and publish exit {[code for code, _ in answers]}, and 3 acknowledged entries that {late} holds are not read"]


run(main)
