#!/usr/bin/env -S python3 -B
"""The real pmacctd exports at 1:1,000, and is restarted with no sampling, so it states no rate. Then come a phone call of 50 packets a second, and 20 SSH guesses.
In the control it did not sample before either."""
from rig import ACK, CONTROL, FIN, PSH, SYN, about, drain, listener, need, pcap, pmacctd, run, time


def main(folder):
    sensor, now = listener(folder), time.time()
    before = [(now + i / 1000, "192.0.2.200", 50000, "203.0.113.5", 443, 6, ACK, 100) for i in range(20_000)]
    pmacctd(pcap(folder / "before", before), 1 if CONTROL else 1000)
    call = [(now + 10 + i / 50, "198.51.100.7", 16384, "203.0.113.9", 16386, 17, 0, 172) for i in range(2999)]
    guesses = [(now + 10 + 3 * i + k / 10, "192.0.2.9", 41000 + i, "203.0.113.5", 22, 6, flags, size)
               for i in range(20) for k, (flags, size) in enumerate([(SYN, 0), (ACK, 0)] + [(ACK | PSH, 200)] * 9 + [(ACK | FIN, 0)])]
    pmacctd(pcap(folder / "after", call + guesses))
    got, said = drain(sensor)
    need(got, "pmacctd sent nothing")
    return "nothing on the caller 198.51.100.0/24, and bruteforce on 192.0.2.0/24", f"{got}; warnings: {said}", not about("198.51.100.0/24", got) and about("192.0.2.0/24", got)


run(main, "pmacctd")
