#!/usr/bin/env python3
"""A site of two of seven seats is cut off. A post there gets a 503, as it should. One of the two is given a new key meanwhile, and after the heal
it starts with that key and both its folders. The client retries with the same Idempotency-Key.
Right: the entries are in the seat's logs once (promises 19, 112), and a log that was read to its end stays so. control: the cut heals before the roster."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, need, run, say, wait


def main(m):
    site, rest = m.machines(2, "island"), m.machines(5)
    nodes = m.found(site + rest)
    author, old_id = site[0], site[0].id
    need(author.logged(m.prefixes(3), confidence=0.1), "no post")
    m.change(*m.rotating([author]))
    m.cut(site)
    prefixes = m.prefixes(2)
    need(author.post(prefixes, confidence=0.1, key="once")[0] == 503, "no 503 in the cut")
    if CONTROL:
        m.heal()
        need(wait(40, lambda: all(n.ready() for n in nodes)), "not ready")
    need("may be stopped" in m.publish(rest[0]), "no handover")
    say("the old log, read to its end:", rest[0].read(old_id))
    m.give_key(author)
    if not CONTROL:
        m.heal()
    author.start()
    answer = author.logged(prefixes, confidence=0.1, key="once", seconds=90)
    need(answer, "the retry was not acknowledged")
    say("the retry:", answer, "in the", "old" if answer["reporter"] == old_id else "new", "log")

    def copies():
        return [(name, seq) for name, log in (("old", old_id), ("new", author.id)) for seq, it in rest[0].read(log)[1].items() if it == prefixes[0]]
    wait(45, lambda: len(copies()) > 1, 2)
    say("the old log now:", rest[0].read(old_id))
    if len(copies()) != 1:
        return [f"one request under one key is logged at {copies()}"]


run(main)
