#!/usr/bin/env python3
"""Each read of one node's disk takes 0.1 s. One read of a log there then stops the whole node: it gives no decision, shows no new
block within 10 s, and names no fault of its disk. The control has the slow disk and no reader; `hang` has reads that never end."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, READ_HANGS, READ_SLOW, each, need, now, prefixes, run, say, threading, time, wait
from aged import accuse

PREFIX = "45.1.2.0/24"


def main(m):
    *others, victim = nodes = m.up(4, faults=True)
    each(range(2), lambda k: [others[0].logged(prefixes(i, 1)) for i in range(500)])
    victim.stop(), m.start([victim])  # a start moves the journal into volumes
    need(wait(30, lambda: list(victim.data.glob("store-*/vault/?/1.part"))) and m.all_repaired(nodes), "no volume")
    time.sleep(35)  # until then it may bypass the shim, by reads of the kernel's cache
    victim.fault(data=READ_HANGS if "hang" in sys.argv else READ_SLOW)
    if not CONTROL:
        threading.Thread(target=lambda: say("the read:", victim.call(f"/v1/logs/{others[0].id}", timeout=90)[0]), daemon=True).start()
    time.sleep(1)
    [accuse(n, PREFIX, 0.9) for n in others[1:]]
    due, answers = now(), []

    def blocked(node):
        code, got = node.call(f"/v1/prefixes/{PREFIX}", timeout=6)
        answers.append((code, got.get("state"), "stale" if got.get("stale") else "") if code else "no answer")
        return got.get("state") == "block"
    need(wait(10, lambda: all(map(blocked, others))), "no block at the others")
    answers.clear()
    wait(120, lambda: blocked(victim))
    say(line := f"{victim} shows the block after {(took := now() - due):.0f} s; answers {answers[:8]}; disk_failure: {victim.status().get('disk_failure')}")
    return [line] * (took > 10)


run(main)
