#!/usr/bin/env -S python3 -B
"""sensor.md: "A prefix that 8 hosts in --home have dialled within an hour is in use". 13 hosts dial it within two minutes, and 25 forged SYNs still get it accused,
because one more host had dialled it an hour earlier. control: without that earlier call."""
import json, subprocess, sys

BEGIN, SERVICE, STRANGER = 1735689600, "198.51.100.8", "192.0.2.8"


def record(at, client, port, server, service, completed):
    sizes = (900, 20000, 10, 1300, 12, 20480) if completed else (0, 0, 1, 44, 0, 0)
    names = ("orig_bytes", "resp_bytes", "orig_pkts", "orig_ip_bytes", "resp_pkts", "resp_ip_bytes")
    return {"ts": BEGIN + at, "uid": f"C{client}-{port}", "id.orig_h": client, "id.orig_p": port, "id.resp_h": server, "id.resp_p": service, "proto": "tcp",
            "duration": 0.5 * completed, "conn_state": "SF" if completed else "S0", "history": "ShADadFf" if completed else "S", **dict(zip(names, sizes))}


records = [record(0, "203.0.113.100", 40000, SERVICE, 443, True)] * ("control" not in sys.argv)
records += [record(3545 + 10 * i, f"203.0.113.{1 + i}", 40001 + i, SERVICE, 443, True) for i in range(13)]
for source in STRANGER, SERVICE:
    records += [record(3700 + i * 0.1, source, 40000 + i, f"203.0.113.{1 + i}", 23, False) for i in range(25)]
log = "".join(json.dumps(r) + "\n" for r in sorted(records, key=lambda r: r["ts"]))
ran = subprocess.run("./repmesh sense --format zeek - --dry-run --home 203.0.113.0/24".split(), input=log, capture_output=True, text=True)
accused = {v["prefix"]: v["confidence"] for v in map(json.loads, ran.stdout.splitlines())}
print("accused:", accused)
sys.exit(2 if "192.0.2.0/24" not in accused else int("198.51.100.0/24" in accused))
