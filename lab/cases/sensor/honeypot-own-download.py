#!/usr/bin/env -S python3 -B
"""A honeypot fetches a file by passive FTP from an honest mirror, whose data port is above the honeypot's own. The honeypot's half begins first.
In the control the mirror's port is the lower one."""
from rig import ACK, CONTROL, FIN, PSH, SYN, drain, listener, pcap, run, softflowd, time


def main(folder):
    port, now = 30000 if CONTROL else 50000, time.time() - 60
    out, back = ("203.0.113.66", 40000, "198.51.100.7", port, 6), ("198.51.100.7", port, "203.0.113.66", 40000, 6)
    talk = [(out, SYN, 0), (back, SYN | ACK, 0), (out, ACK, 0)] + [(back, ACK | PSH, 1400), (out, ACK, 0)] * 20 + [(back, ACK | FIN, 0), (out, ACK | FIN, 0), (back, ACK, 0)]
    sensor = listener(folder, "--dry-run", "--honeypot", "203.0.113.66")
    softflowd(pcap(folder / "ftp", [(now + i / 20, *ends, flags, size) for i, (ends, flags, size) in enumerate(talk)]), "-v", 9)
    got, said = drain(sensor)
    return "no verdict and no confirmation", f"{got}; warnings: {said}", not got


run(main, "softflowd")
