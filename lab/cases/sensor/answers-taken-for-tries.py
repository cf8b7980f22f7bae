#!/usr/bin/env -S python3 -B
"""Servers that only answer forged packets are accused of scans.
45.0.1: a SYN flood's victim at port 50051 sends SYN-ACKs to random ports of one forged address of ours; the router exports no flags.
45.0.2: a reflector at UDP port 37810 (DHDiscover) answers to port 80 of 30 of our hosts, in Zeek's log.
Control: the victim's port is 25565, and the reflector's 1900."""
import random
from exporters import Ipfix
from rig import CONTROL, conn, drain, dry_run, flow, listener, run, time


def main(folder):
    sensor, lot, now = listener(folder), random.Random(1), time.time()
    Ipfix().template().send([flow("45.0.1.7", 25565 if CONTROL else 50051, "203.0.113.5", lot.randint(1024, 65535), 0, 1, 60) for _ in range(200)])
    got = drain(sensor)[0]
    got += dry_run("zeek", "".join(conn(now, "45.9.9.9", 40000 + i, "203.0.113.5", 443) for i in range(30))
                   + "".join(conn(now, "45.0.2.7", 1900 if CONTROL else 37810, f"203.0.113.{100 + i}", 80, "S0", "D", 1, 760, 0, "udp") for i in range(30)))[0]
    return "no verdict", got, not got


run(main)
