#!/usr/bin/env python3
"""A seat that does not count yet has 4 entries acknowledged, the last 3 while two of seven seats are down. It and the other five are lost,
and the roster is forced. Every node then answers 200 with 1 entry, as if that were the whole log. A lost data folder turns up, a new key
starts on it, and the roster is forced again: a counted seat's entries come back, and this seat's never do.
Right: a 503 at the log's end, and then all 4 (promises 25, 113, 157; runbook, "Over 40% of the seats are lost"). Harness: lab/cases/operator/kit.py.
control: the same is asked of a lost seat that counted."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, Node, each, need, run, shutil, time, wait


def main(m):
    nodes = m.found(7)
    lost, left = nodes[:5], nodes[5:]
    waiting, = m.machines(1)
    m.change(m.adding(waiting))
    m.publish(left[0])
    waiting.install(m.roster)
    m.start([waiting])
    authors, counted = [waiting, lost[0]], lost[0].id
    log = counted if CONTROL else waiting.id

    def post():
        need(all(each(lambda n: n.logged(m.prefixes(1), confidence=0.1), authors)), "a post was not acknowledged")

    def force(keyed, *more, found=None):
        each(Node.stop, keyed)
        for n in keyed:
            shutil.rmtree(n.etc / "last-seal")
            shutil.rmtree(n.data) if found else shutil.move(n.data, n.home / "found")
        if found:
            shutil.move(found.home / "found", found.data)
        m.change(*m.rotating(keyed), *more, ("force",))
        each(m.give_key, keyed)
        m.start(keyed, 0)
        need(wait(60, lambda: all(n.status() for n in nodes)), "a node did not start")
        m.publish(left[0], check=False)
        need(wait(90, lambda: all(n.ready() for n in nodes)), left[0].brief)

    def read(log_id):
        return {(str(code)[:3], len(entries)) for code, entries in each(lambda n: n.read(log_id), nodes)}
    post()
    time.sleep(3)
    each(Node.stop, left)
    [post() for _ in range(3)]
    each(Node.lose_power, lost + [waiting])
    m.start(left, 0)
    force(lost, ("retire", "--name", waiting.name))
    faults = [f"4 entries were acknowledged, and a read to the end gives 200 with {count}" for code, count in read(log) if code == "200" and count < 4]
    force([lost[1]], found=lost[1])
    need(wait(60, lambda: {count for _, count in read(counted)} == {4}), "the found folder brought nothing back")
    if not wait(20, lambda: {count for _, count in read(log)} == {4}):
        faults.append(f"with a holder's folder back and the roster forced again, reads give {read(log)}")
    return faults


run(main)
