#!/usr/bin/env python3
"""A roster is forced while one surviving seat is down. That seat returns, writes on, and its log reads 200 to its end at every node.
Later its machine dies, and the others restart together, as for an upgrade. Its log's end is then a 503 at every node, "its author has not
shown where it ends". The runbook's new key for that seat makes this last for good. Nobody lies, and no entry is lost.
Right: 200, as for any dead seat's log (promises 101, 113, 154).
control: the others are not restarted. `up`: the seat runs while the roster is forced, which passes too."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, Mesh, Node, each, need, run, say, shutil, time, wait


def main(m: Mesh) -> list[str]:
    nodes = m.found(7)
    lost, author, others = nodes[:3], nodes[6], nodes[:6]
    need(author.logged(m.prefixes(2), confidence=0.1), "no acknowledgement")
    time.sleep(5)
    each(Node.lose_power, lost + [author] * ("up" not in sys.argv))
    for n in lost:
        shutil.rmtree(n.etc / "last-seal")
        shutil.rmtree(n.data)
    m.change(*m.rotating(lost), ("force",))
    each(m.give_key, lost)
    m.start(lost, 0)
    need(wait(90, lambda: all(n.status() for n in others)), "a node did not start")
    m.publish(nodes[3], check=False)
    need(wait(90, lambda: all(n.ready() for n in others)), nodes[3].brief)
    m.start([author] * (not author.up))
    need(author.logged(m.prefixes(2), confidence=0.1), "no acknowledgement")
    log = author.id

    def wrong(when: str) -> list[str]:
        bad = [f"{when}, {n} reads {len(got)} of 4 entries, and then {code}" for n, (code, got) in zip(others, each(lambda n: n.read(log), others)) if (code, len(got)) != (200, 4)]
        say(f"{when}: {len(bad)} of 6 nodes fail the read")
        return bad
    time.sleep(15)
    need(not wrong("with the author back"), "the log has no end")
    author.lose_power()
    if not CONTROL:
        each(Node.stop, others)
        m.start(others)
    time.sleep(10)
    faults = wrong("with the author dead")
    shutil.rmtree(author.etc / "last-seal")
    shutil.rmtree(author.data)
    m.change(*m.rotating([author]))
    say(m.publish(nodes[3], check=False))
    m.give_key(author)
    m.start([author], 0)
    wait(60, author.ready)
    faults = wrong("after its new key") + faults
    if not author.logged(m.prefixes(1), confidence=0.1, seconds=30):
        faults.insert(0, f"the new key refuses posts: {author.post(m.prefixes(1), key='another')}")
    m.show()
    return faults


run(main)
