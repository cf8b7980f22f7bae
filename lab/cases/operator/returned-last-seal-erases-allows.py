#!/usr/bin/env python3
"""A node starts once without last-seal (left behind in a move), and takes no verdicts. An allow and a removal are confirmed. last-seal is then put back, and both are undone, though the data folder is current (promises 43, 69). --control: last-seal never leaves."""
import sys; sys.dont_write_bytecode = True


from ops import need, run, say, shutil, time, wait
CONTROL = any("control" in it for it in sys.argv[1:])


def main(m):
    a, b, n = m.found(3)
    partner, attacker = sorted(m.block([a, b], 2))
    n.cli("allow", "add", attacker)
    n.stop()
    if not CONTROL:
        (n.etc / "last-seal").rename(n.home / "left")
    n.start(); need(wait(60, lambda: n.status().get("state") == "fresh"), "not fresh"); say(n.brief())
    say(n.cli("allow", "add", partner), n.cli("allow", "remove", attacker))
    n.stop()
    if not CONTROL:
        shutil.rmtree(n.etc / "last-seal"); (n.home / "left").rename(n.etc / "last-seal")
    m.start([n]); time.sleep(3)
    got = [n.get(f"/v1/prefixes/{p}").get("state") for p in (partner, attacker)]
    say(got, n.brief())
    return [f"expected allowed and block; got {got}"] * (got != ["allowed", "block"])


run(main)
