#!/usr/bin/env -S python3 -B
"""The policy has long allowed one address. Its neighbour in the /24 connects to a honeypot. A piped `sense -` reads that while its node is still syncing after a restart.
Control: the node is fresh."""
from kit import CONTROL, at, contextlib, mesh, need, run, subprocess, time, within


def main():
    with mesh(4) as m:
        n = m.nodes[0]
        m.nodes[1].cli("policy", "allow", "45.0.1.200/32", "--for", "8h", "--note", "partner")
        within(30, lambda: n.get("/v1/policy").get("entries"), "no allow came")
        with contextlib.nullcontext() if CONTROL else m.cut(n):
            CONTROL or (n.stop(), n.start("syncing"))
            sensor = subprocess.Popen(["./repmesh", "sense", "--format", "flows", "-", "--honeypot", "203.0.113.66", "--state", m.tmp / "state", *at(n)], stdin=subprocess.PIPE, text=True)
            sensor.stdin.write("".join(f"{int(time.time() * 1000)},{src},203.0.113.66,80,completed,8,900,200\n" for src in ("45.0.1.7", "45.0.2.7")))
            sensor.stdin.close()
            time.sleep(5)
        code = sensor.wait(90)
        logged = [e["prefix"] for e in n.get(f"/v1/logs/{n.id}?from=1&limit=100").get("entries", [])]
        need("45.0.2.0/24" in logged, "the sensor posted nothing")
        return [f"the sensor exits 0, and the log lacks 45.0.1.0/24: {logged}"] * (code == 0 and "45.0.1.0/24" not in logged)


run(main)
