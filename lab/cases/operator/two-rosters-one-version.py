#!/usr/bin/env python3
"""One node of 4 is cut off. On the larger side Bob takes a stolen policy key out. At the lone node Ann adds a seat. Each has fetched
the roster in force there, so both make version 3. After the heal the nodes must agree on the roster, or one must say that they
do not (promises 49, 69). control: Ann fetches and publishes after the heal. It needs nft."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, json, run, say, wait


def main(m):
    nodes = m.found(4, policy_keys=True)
    lone, (new,) = nodes[-1], m.machines(1)

    def change(at, name, words):
        at.cli("roster", "fetch", m.folder / name)
        m.change(words, file=m.folder / name)
        say(name, m.publish(at, file=m.folder / name, check=False)[1].splitlines()[0])
    m.cut([lone])
    change(nodes[0], "bob.json", ("policy", "--remove", "night"))
    if not CONTROL:
        change(lone, "ann.json", m.adding(new))
    m.heal()
    wait(60, lambda: all(n.ready() and n.status()["roster_version"] >= 3 for n in nodes))
    if CONTROL:
        change(lone, "ann.json", m.adding(new))

    def agree():
        return len({json.dumps(n.get("/v1/roster")) for n in nodes}) == 1
    if wait(40, agree):
        return []
    m.show()
    if not any("roster" in it.lower() for n in nodes for it in n.status().get("warnings", [])):
        seen = [(n.name, n.status()["state"], f"{len(it['rows'])} rows", "has the key" if "night" in str(it["settings"]) else "no key")
                for n in nodes for it in [n.get("/v1/roster")]]
        return [f"expected one roster, or a warning; got {seen}"]


run(main)
