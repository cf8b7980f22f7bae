#!/usr/bin/env -S python3 -B
"""The real nfcapd collects from a router that does not sample and from one at 1:10,000, which samples two packets of a phone call.
In the control there is only the second."""
from rig import ACK, CONTROL, SESSION, dry_run, flow, need, netflow5, nfcapd, nfdump, run


def main(folder):
    with nfcapd(folder):
        if not CONTROL:
            netflow5("127.0.0.2", 1, [flow(f"192.0.2.{i + 1}", 50000 + i, "203.0.113.5", 443, SESSION, 14, 2600, 900) for i in range(30)], 9995)
        netflow5("127.0.0.3", 10_000, [flow(f"192.0.2.{i + 1}", 51000 + i, "203.0.113.5", 443, ACK, 1, 52) for i in range(30)], 9995)
        netflow5("127.0.0.3", 10_000, [flow("198.51.100.7", 16384, "203.0.113.9", 16386, 0, 2, 400, 800, proto=17)], 9995)
    text = nfdump(folder)
    need("20000" in text.splitlines()[-1], "nfcapd did not apply the rate")
    got, said = dry_run("nfdump", text)
    return "no verdict from two samples", f"{got}; warnings: {said}", not got


run(main, "nfcapd", "nfdump")
