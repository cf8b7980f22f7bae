#!/usr/bin/env python3
"""Two lists name a network, and both drop it. Alice drafts both imports, bob signs them, and both are published with exit 0.
The network stays denied everywhere, in the name of a list that has dropped it (promises 120, 121). No fault.
control: the first import is published before the second is drafted."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, need, run, say, time, wait

FREED, KEPT = "198.51.100.0/24", {"one": "203.0.113.0/24", "two": "203.0.114.0/24"}


def main(m):
    nodes = m.found(3, policy_keys=True)
    states = lambda: [(it.get("state"), it.get("stale")) for n in nodes for it in [n.get(f"/v1/prefixes/{FREED}")]]

    def load(name, networks, *how):
        (m.folder / "list.txt").write_text("".join(it + "\n" for it in networks))
        nodes[0].cli("policy", "import", "list.txt", "--list", name, "--with", "alice.key", *how)

    def publish(name):
        m.cli("policy", "sign", name + ".json", "--with", "bob.key")
        code, text = nodes[0].cli("policy", "publish", name + ".json", check=False)
        say(f"list {name}: exit {code}\n{text}")
        return code

    for name, kept in KEPT.items():
        load(name, [FREED, kept], "--with", "bob.key")
    need(wait(10, lambda: states() == [("denied", False)] * 3), "no deny came")
    codes = []
    for name, kept in KEPT.items():
        load(name, [kept], "--draft", name + ".json")
        if CONTROL:
            codes.append(publish(name))
    if not CONTROL:
        codes = [publish(name) for name in KEPT]
    time.sleep(5)
    if not any(codes) and ("denied", False) in states():
        return [f"both lists have dropped {FREED}: expected none; got (state, stale) {states()}"]


run(main)
