#!/usr/bin/env -S python3 -B
"""A running sensor's node is down. The policy allows a partner. Only then the partner looks like a scan. The node returns. Control: the allow comes before the node stops."""
import sys; sys.dont_write_bytecode = True
import subprocess, time
from kit import CONTROL, at, mesh, run, within
P, OTHER = "198.51.100.0/24", "45.9.9.0/24"


def main():
    with mesh(4) as m:
        n, log = m.nodes[0], m.tmp / "f.csv"
        log.write_text("at_ms,src,dst,dst_port,state,packets,bytes,duration_ms\n")
        def scan(src):
            with open(log, "a") as f: f.write("".join(f"{int(time.time() * 1000)},{src},203.0.113.{k + 1},23,unanswered,1,40,0\n" for k in range(25)))
        logged = lambda: [e["prefix"] for e in n.get(f"/v1/logs/{n.id}?from=1&limit=100").get("entries", [])]
        allow = lambda: m.nodes[1].cli("policy", "allow", P, "--for", "8h", "--note", "partner")
        subprocess.Popen(["./repmesh", "sense", "--format", "flows", log, "--follow", "--state", m.tmp / "state", "--home", "203.0.113.0/24", *at(n)])
        scan("45.8.8.8")
        within(60, logged, "the sensor posts nothing")
        if CONTROL: allow(); time.sleep(15)
        n.stop()
        if not CONTROL: allow(); time.sleep(15)
        scan("198.51.100.7"); scan("45.9.9.9"); time.sleep(2)
        n.start()
        within(60, lambda: OTHER in logged(), "the waiting verdicts did not come")
        return [f"the log accuses {P}, which was allowed 15 s before its first record: {logged()}"] * (P in logged())


run(main)
