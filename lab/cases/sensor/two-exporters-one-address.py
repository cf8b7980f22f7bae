#!/usr/bin/env -S python3 -B
"""One host runs the real softflowd on two interfaces, on one with `-T vlan`. Both call their template 1024, in domain 0, and send from a port of their own.
The first sees 2,000 honest web sessions and a scan of 60 ports. The second sees honest sessions only. Their datagrams reach the sensor in turns.
In the control they come from two addresses."""
import itertools, random
from rig import ACK, CONTROL, FIN, PSH, SYN, contextlib, drain, listener, need, pcap, run, socket, softflowd, time


def exported(folder, seed, more, *options):
    draw, now, packets = random.Random(seed), int(time.time()) - 100, []
    for _ in range(2000):
        at, ends = now + draw.random() * 60, (f"192.0.2.{draw.randrange(1, 255)}", draw.randrange(32768, 61000), f"203.0.113.{draw.randrange(1, 30)}", 443, 6)
        packets += [(at + k / 10, *ends, flags, size) for k, (flags, size) in enumerate([(SYN, 0), (ACK | PSH, draw.randrange(100, 1400)), (ACK | FIN, 0)])]
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as tap:
        tap.bind(("127.0.0.1", 9000))
        tap.settimeout(1)
        softflowd(pcap(folder / "packets", packets + [(now + at, *rest) for at, *rest in more]), "-v", 10, *options, port=9000)
        datagrams = []
        with contextlib.suppress(TimeoutError):
            while True:
                datagrams.append(tap.recv(65536))
    need(len(datagrams) > 55, "softflowd sent too little")
    return datagrams


def main(folder):
    scan = [(20 + i / 10, "198.51.100.7", 45000, "203.0.113.5", 200 + i, 6, SYN, 0) for i in range(60)]
    streams = exported(folder, 1, scan), exported(folder, 2, [], "-T", "vlan")
    sensor = listener(folder)
    links = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in streams]
    links[0].bind(("127.0.0.2", 0)), links[1].bind(("127.0.0.3" if CONTROL else "127.0.0.2", 0))
    for pair in itertools.zip_longest(*streams):
        for link, datagram in zip(links, pair):
            if datagram:
                link.sendto(datagram, ("127.0.0.1", 2055))
        time.sleep(0.005)
    got, said = drain(sensor)
    return "only scan on 198.51.100.0/24", f"{len(got)} verdicts: {got[:8]}; warnings: {said}", got == ["198.51.100.0/24 scan 0.7"]


run(main, "softflowd")
