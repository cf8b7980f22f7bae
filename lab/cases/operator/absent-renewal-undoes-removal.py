#!/usr/bin/env python3
"""Bob's key is replaced in the manual's order. The first `policy renew` fails, since its node is cut off just then, and is repeated at another node.
In between, the usual import by alice and bob drops a network. At the heal that network is denied again everywhere, for good (promises 69, 120, 121).
control: the first renewal is not published at the cut-off node."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, need, run, say, time, wait

FREED, KEPT = "198.51.100.0/24", "203.0.113.0/24"


def main(m):
    a, b, c, away = nodes = m.found(4, policy_keys=True)
    m.change(("policy", "--key", "carol=" + m.cli("key", "new", "carol.key").split()[0]))
    m.publish(a)

    def load(*networks):
        (m.folder / "drop.txt").write_text("".join(it + "\n" for it in networks))
        say("import:", a.cli("policy", "import", "drop.txt", "--list", "drop", "--with", "alice.key", "--with", "bob.key").splitlines()[-1])

    load(FREED, KEPT)
    m.change(("policy", "--remove", "bob"))
    away.cli("policy", "renew", "--with", "alice.key", "--draft", "all.json")
    m.cli("policy", "sign", "all.json", "--with", "carol.key")
    m.cut([away])
    if not CONTROL:
        say("policy publish:", away.cli("policy", "publish", "all.json", check=False))
    load(KEPT)
    say("renew:", a.cli("policy", "renew", "--with", "alice.key", "--with", "carol.key").splitlines()[-1])
    code, text = m.publish(a, check=False)
    say(f"roster publish: exit {code}:", text.splitlines()[0])
    states = lambda: [n.get(f"/v1/prefixes/{FREED}").get("state") for n in nodes]
    time.sleep(4)
    need(states()[:3] == ["none"] * 3, "the removal did not hold")
    m.heal()
    time.sleep(15)
    need(wait(60, lambda: all(n.ready() for n in nodes)), "not ready after the heal")
    if "denied" in states():
        return [f"the removal was confirmed, and `roster publish` named nothing: expected none; got {states()}, all fresh"]


run(main)
