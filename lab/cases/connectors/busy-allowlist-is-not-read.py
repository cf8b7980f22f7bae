#!/usr/bin/env python3
"""A script appends a partner to the allowlist file five times a second, for 30 s. Its first line is a blocked network.
Right: the file is read within a second, so that network passes (224). control: a line every 0.7 s."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, NFTABLES, Outside, many, mesh, now, run, say, threading, time, wait, within


def main():
    with mesh(4, edge=NFTABLES + ['allowlist_file = "TMP/allowlist"']) as m:
        edge, outside = m.nodes[0], Outside()
        m.block("11.0.0.0/24")
        within(10, lambda: not outside.passes("11.0.0.9"), "not dropped")

        def append():
            for prefix in many(150):
                with open(m.tmp / "allowlist", "a") as file:
                    file.write(prefix + "\n")
                time.sleep(0.7 if CONTROL else 0.2)
        threading.Thread(target=append, daemon=True).start()
        start = now()
        if not wait(15, lambda: outside.passes("11.0.0.9")):
            say("after 15 s:", edge.decision("11.0.0.0/24"), edge.state(), "warnings:", edge.status().get("warnings"))
            within(60, lambda: outside.passes("11.0.0.9"), "it never passed")
        say(f"the partner passed {now() - start:.1f} s after its line was written")
        if now() - start > 3:
            return ["an allowed network was dropped for as long as the appends went on"]


run(main)
