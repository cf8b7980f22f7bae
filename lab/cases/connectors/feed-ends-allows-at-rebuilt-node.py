#!/usr/bin/env python3
"""The policy allows a partner, and `repmesh feed` has told so. The node is rebuilt from its key, and starts in a cut. The allow never ends.
Right: no line says that it has ended, or it is marked stale (102, 225, 8). control: the node keeps its folders."""
import sys; sys.dont_write_bytecode = True
import json, shutil, subprocess, time
from kit import CONTROL, at, mesh, run, say, within

PARTNER = "198.51.100.0/24"


def main():
    with mesh(4) as m:
        edge, out = m.nodes[0], m.tmp / "feed.jsonl"
        m.policy("allow", PARTNER, "--note", "partner")
        m.block("11.0.0.0/24")
        edge.say("attack", ["11.0.1.0/24"], 0.1)
        subprocess.Popen(["./repmesh", "feed", "--state", m.tmp / "position", *map(str, at(edge))], stdout=open(out, "a"), stderr=subprocess.DEVNULL)

        def told():
            return [it for it in map(json.loads, out.read_text().splitlines()) if it.get("prefix") == PARTNER]
        within(30, told, "the allow was not told")
        edge.stop()
        if not CONTROL:
            shutil.rmtree(edge.home / "data")
            shutil.rmtree(edge.home / "last-seal")
        with m.cut(edge):
            edge.start(until="stale")
            time.sleep(5)
            say("/v1/policy:", edge.text("/v1/policy"))
        within(60, lambda: edge.state() == "fresh", "not fresh")
        time.sleep(5)
        print(out.read_text())
        return [f"the feed said {it}" for it in told() if not it["allowed"] and not it.get("stale")]


run(main)
