#!/usr/bin/env -S python3 -B
"""The real nfcapd collects from two routers, at 1:1,000 and 1:10,000. The second samples two packets of a phone call, 0.8 s apart.
The file is read as docs/sensor.md says. In the control both routers sample at 1:10,000."""
from rig import ACK, CONTROL, dry_run, flow, need, netflow5, nfcapd, nfdump, run


def main(folder):
    one, other = ("127.0.0.2", 10_000 if CONTROL else 1000), ("127.0.0.3", 10_000)
    with nfcapd(folder):
        for router in other, one:
            netflow5(*router, [flow(f"192.0.2.{i + 1}", 50000 + i, "203.0.113.5", 443, ACK, 1, 52) for i in range(30)], 9995)
        netflow5(*other, [flow("198.51.100.7", 16384, "203.0.113.9", 16386, 0, 2, 400, 800, proto=17)], 9995)
    text = nfdump(folder)
    need("20000" in text.splitlines()[-1], "nfcapd did not apply the rate: " + text[-300:])
    got, said = dry_run("nfdump", text)
    return "no verdict from two samples", f"{got}; warnings: {said}", not got


run(main, "nfcapd", "nfdump")
