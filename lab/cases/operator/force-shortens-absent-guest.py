#!/usr/bin/env python3
"""A guest of a surviving seat has 4 entries acknowledged, the last 3 while the two survivors of seven seats are down. The other five are lost,
and the roster is forced while the guest is down. Every node then answers 200 with 1 entry, as if that were the whole log.
Right: a 503 at the log's end, and all 4 once the guest is back (promises 25, 113, 157). Harness: lab/cases/operator/kit.py.
control: the guest runs while the roster is forced."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, Node, each, need, run, say, shutil, time, wait


def main(m):
    nodes = m.found(7)
    lost, left = nodes[:5], nodes[5:]
    guest, = m.machines(1)
    left[0].cli("guest", "invite", guest.etc / "invitation.json", "--name", "shop", "--key", guest.id)
    guest.extra = 'invitation_file = "invitation.json"'
    guest.install(m.roster)
    m.start([guest])

    def post():
        need(guest.logged(m.prefixes(1), confidence=0.1), "a post was not acknowledged")

    def read():
        answers = each(lambda n: n.read(guest.id), nodes)
        say(answers[0])
        return {(str(code)[:3], len(entries)) for code, entries in answers}
    post()
    time.sleep(8)
    each(Node.stop, left)
    [post() for _ in range(3)]
    each(Node.lose_power, lost + [guest])
    for n in lost:
        shutil.rmtree(n.etc / "last-seal")
        shutil.rmtree(n.data)
    m.change(*m.rotating(lost), ("force",))
    each(m.give_key, lost)
    m.start(nodes + [guest] * CONTROL, 0)
    need(wait(90, lambda: all(n.status() for n in nodes)), "a node did not start")
    m.publish(left[0], check=False)
    need(wait(90, lambda: all(n.ready() for n in nodes)), left[0].brief)
    faults = [f"4 entries were acknowledged, and a read to the end gives 200 with {count}" for code, count in read() if code == "200" and count < 4]
    m.start([guest] * (not CONTROL), 0)
    if not wait(90, lambda: read() == {("200", 4)}, 3):
        faults.append(f"with the guest running, reads give {read()}")
    return faults


run(main)
