#!/usr/bin/env -S python3 -B
"""A honeypot fetches a file from an honest mirror, as in honeypot-own-download. By the router's own times the honeypot began 50 ms earlier. The halves come in two datagrams.
45.0.1: IPFIX from a router whose clock is 5 s ahead. 45.0.2: right clocks, but the sensor is paused for 2 s.
45.0.3: the honeypot calls out from port 20 (active FTP, to whatever address its visitor named).
Control: a right clock, no pause, and port 40000."""
from exporters import Ipfix
from rig import ACK, CONTROL, FIN, SESSION, SYN, drain, flow, listener, run, signal, time
POT = "203.0.113.66"


def main(folder):
    sensor = listener(folder, "--dry-run", "--honeypot", POT)

    def download(router, mirror, port=40000):
        time.sleep(1.9 - time.time() % 1)
        ended = time.time() - 20
        router.send([flow(POT, port, mirror, 50000, SYN | ACK | FIN, 23, 1300, 2200, ended=ended)])
        time.sleep(0.2)
        router.send([flow(mirror, 50000, POT, port, SESSION, 23, 30000, 2200, ended=ended + 0.05)])
    download(Ipfix("127.0.0.4").template(), "45.0.3.7", 40000 if CONTROL else 20)
    download(Ipfix("127.0.0.2", skew=0 if CONTROL else 5).template(), "45.0.1.7")
    time.sleep(1)
    CONTROL or sensor.process.send_signal(signal.SIGSTOP)
    download(Ipfix("127.0.0.3").template(), "45.0.2.7")
    time.sleep(1.1)
    sensor.process.send_signal(signal.SIGCONT)
    got, said = drain(sensor)
    return "no verdict and no confirmation", f"{got}; warnings: {said}", not got


run(main)
