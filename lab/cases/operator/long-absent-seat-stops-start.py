#!/usr/bin/env python3
"""One of 7 seats has been down for an hour. The other six then stop for a few seconds, and three of them start again with it. All clocks agree.
The four never learn the time, and so sign nothing and pool nothing, though the mesh was down for seconds and they are a majority (promise 5).
Four are too few for a 200, which is owed once a fifth has started (promise 27).
The hour passes in an earlier restart of the six, with all clocks moved on.
control: the fourth is one of the six."""
import sys; sys.dont_write_bytecode = True
import struct
from ops import CONTROL, Node, Path, each, os, run, say, subprocess, time, wait


def main(m):
    *six, absent = nodes = m.found(7)
    m.block(six[:3])
    time.sleep(5)
    each(Node.stop, nodes)
    library, clock = m.folder / "clock.so", m.folder / "clock"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).parent.parent / "decisions" / "clock.c", "-ldl"], check=True)
    clock.write_bytes(struct.pack("l", 3600))
    os.environ.update(LD_PRELOAD=str(library), CLOCK_FILE=str(clock))
    m.start(six)
    m.block(six[:3])
    time.sleep(5)
    each(Node.stop, six)
    four = six[:3] + [six[3] if CONTROL else absent]
    m.start(four, 0)
    prefixes = m.fresh_prefixes(1)

    def is_pooled():  # no verdict is sure enough for a local block by itself
        each(lambda n: n.post(prefixes, confidence=0.7, key="pooled"), four[:3])
        return all(prefixes[0] in n.blocks() for n in four)

    pooled = wait(75, is_pooled)
    m.show(four)
    if not pooled:
        return ["a majority is up after an outage of seconds: expected its quorum in all four lists; got none in 75 s"]
    m.start(six[4:5], 0)
    acknowledged = each(lambda n: m.post(n, m.fresh_prefixes(1), seconds=30), four)
    say("acknowledged:", acknowledged)
    if not all(acknowledged):
        return ["five of seven are up: expected a 200; got none in 30 s"]


run(main)
