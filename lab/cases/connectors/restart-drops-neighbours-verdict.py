#!/usr/bin/env -S python3 -B
"""The policy has long allowed one host. The node is down while its neighbour scans. The sensor restarts, and the node returns: the verdict is dropped in silence. Control: the sensor does not restart."""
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
        n.cli("policy", "allow", "198.51.100.200/32", "--for", "8h", "--note", "partner")
        start = lambda: subprocess.Popen(["./repmesh", "sense", "--format", "flows", log, "--follow", "--state", m.tmp / "state", "--home", "203.0.113.0/24", *at(n)])
        sensor = start()
        scan("45.8.8.8")
        within(60, logged, "the sensor posts nothing")
        n.stop(); time.sleep(3)
        scan("198.51.100.7"); scan("45.9.9.9"); time.sleep(3)
        if not CONTROL:
            sensor.terminate(); sensor.wait(60); start(); time.sleep(3)
        n.start()
        within(60, lambda: OTHER in logged(), "the waiting verdicts did not come")
        time.sleep(10)
        return [f"the log lacks the scan from {P}: {logged()}"] * (P not in logged())


run(main)
