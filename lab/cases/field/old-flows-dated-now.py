#!/usr/bin/env -S python3 -B
"""A host fails once every two minutes, 24 times, the last 11 minutes ago. softflowd keeps such flows for an hour, and exports them, rightly dated, when it stops.
In the control the sensor gets the same export through nfcapd."""
from rig import CONTROL, Mesh, SYN, about, listener, need, nfcapd, nfdump, pcap, repmesh, run, softflowd, time, wait


def main(folder):
    mesh, now = Mesh(folder), time.time()
    tries = [(now - 660 - 120 * i, "198.51.100.7", 50000 + i, f"203.0.113.{10 + i}", 25, 6, SYN, 0) for i in range(24)]
    scan = [(now - i / 100, "198.18.99.1", 40000, "203.0.113.250", 200 + i, 6, SYN, 0) for i in range(25)]
    capture = pcap(folder / "hour.pcap", tries + scan)
    if CONTROL:
        with nfcapd(folder):
            softflowd(capture, "-v", 9, port=9995)
        need(nfdump(folder).count("198.51.100.7") == 24, "nfcapd lacks flows")
        repmesh("sense", "--format", "nfdump", "-", *mesh.at(0), stdin=nfdump(folder))
    else:
        listener(folder, *mesh.at(0))
        softflowd(capture, "-v", 9)
    need(wait(30, lambda: about("198.18.99.0/24", mesh.log(0))), "the sensor did not find a plain scan")
    time.sleep(2)
    got = about("198.51.100.0/24", mesh.log(0))
    return "no verdict", got, not got


run(main, "softflowd")
