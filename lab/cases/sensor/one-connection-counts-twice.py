#!/usr/bin/env -S python3 -B
"""8 or 9 short SSH sessions, where a verdict needs 15, and 10 failed connections, where one needs 20.
45.0.1: two softflowd, before and behind a port forward. 45.0.2: nfcapd and nfdump, of two routers whose clocks are 3 s apart.
45.0.3: Zeek's records, in which a SYN that is sent again after over 5 s is a new line with the same ports.
45.0.4: Zeek's records of two taps. 45.0.5: Suricata's, of one trunk with two VLANs.
Control: one record of each connection, and for nfdump equal clocks."""
from exporters import Ipfix
from rig import ACK, CONTROL, FIN, PSH, SESSION, SYN, conn, drain, dry_run, flow, json, listener, nfcapd, nfdump, pcap, run, softflowd, stamp, time
HOST, COPIES = "203.0.113.5", 1 if CONTROL else 2


def main(folder):
    sensor, now = listener(folder), time.time() - 500
    talk = [(SYN, 0)] + [(ACK | PSH, 150)] * 20 + [(ACK | FIN, 0)]
    for dst in (HOST, "10.0.0.5")[:COPIES]:
        softflowd(pcap(folder / "ssh", [(now + i * 50 + k / 20, "45.0.1.7", 50000 + i, dst, 22, 6, *p) for i in range(8) for k, p in enumerate(talk)]), "-v", 9)
    got = drain(sensor)[0]
    with nfcapd(folder):
        routers = Ipfix("127.0.0.2", 9995).template(), Ipfix("127.0.0.3", 9995, skew=0 if CONTROL else 3).template()
        for i in range(8):
            for router in routers:
                router.send([flow("45.0.2.7", 50000 + i, HOST, 22, SESSION, 22, 4100, 900, ended=now + i * 50)])
    got += dry_run("nfdump", nfdump(folder))[0]
    got += dry_run("zeek", "".join(conn(now + later, "45.0.3.7", 40000 + i, f"203.0.113.{100 + i}", 25, "S0", "S", 1, 60, 0) for later in (0, 7)[:COPIES] for i in range(10))
                   + "".join(conn(now + i * 50, "45.0.4.7", 40000 + i, HOST, 22, packets=22, octets=4100) * COPIES for i in range(9)))[0]
    got += dry_run("eve", "".join(json.dumps({
        "timestamp": stamp(now + i * 50 + 61), "event_type": "flow", "vlan": [vlan], "src_ip": "45.0.5.7", "src_port": 40000 + i, "dest_ip": HOST, "dest_port": 22, "proto": "TCP",
        "flow": {"pkts_toserver": 22, "pkts_toclient": 20, "bytes_toserver": 4400, "bytes_toclient": 4000, "start": stamp(now + i * 50), "end": stamp(now + i * 50 + 1), "age": 1, "state": "closed"},
        "tcp": {"tcp_flags_ts": "1b", "tcp_flags_tc": "1b"}}) + "\n" for i in range(9) for vlan in (10, 20)[:COPIES]))[0]
    return "no verdict", got, not got


run(main, "softflowd", "nfcapd", "nfdump")
