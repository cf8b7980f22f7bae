#!/usr/bin/env -S python3 -B
"""An sFlow agent sends every packet. A source sends 12,000 UDP packets a second for 28 s. In the control the agent sends every second packet, and says so."""
import struct
from rig import CONTROL, drain, listener, run, socket, time


def main(folder):
    sensor, rate = listener(folder), 2 if CONTROL else 1
    summary = struct.pack("!IIII4s4sIIII", 3, 32, 200, 17, socket.inet_aton("198.51.100.7"), socket.inet_aton("203.0.113.9"), 16384, 16386, 0, 0)
    sample = struct.pack("!10I", 1, 32 + len(summary), 1, 1, rate, 0, 0, 1, 2, 1) + summary
    link, start = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.time()
    for i in range(28 * 600 // rate):
        link.sendto(struct.pack("!7I", 5, 1, 1, 0, i, 1000, 20) + sample * 20, ("127.0.0.1", 2055))
        time.sleep(max(0, start + i * rate / 600 - time.time()))
    got, said = drain(sensor)
    return "no verdict under 20,000 packets a second", f"{got}; warnings: {said}", not got


run(main)
