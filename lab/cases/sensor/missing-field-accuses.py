#!/usr/bin/env -S python3 -B
"""Innocent traffic is accused because a record lacks a field that the sensor does not demand. Control: the same records with that field.
Zeek: 45.0.1 traceroute, no proto or history. 45.0.2 a reflector's DNS answers, no id.orig_p. 45.0.3 whole HTTPS sessions that end in a reset, no history or orig_bytes.
45.0.4 SSH sessions of 15 minutes, no duration. IPFIX: 45.0.5 video of 25,000 large packets/s, no byte count. 45.0.6 a call of 5 minutes, both uptimes 0."""
from exporters import FLOW, Ipfix, TIMED
from rig import CONTROL, conn, drain, dry_run, flow, json, listener, run, time
HOST = "203.0.113.5"
less = lambda fields, *names: {k: v for k, v in fields.items() if CONTROL or k not in names}


def main(folder):
    now, line = time.time(), lambda text, *names: json.dumps(less(json.loads(text), *names)) + "\n"
    log = [conn(now, "45.9.9.9", 40000 + i, HOST, 443) for i in range(30)]
    log += [line(conn(now, "45.0.1.7", 40000 + i, HOST, 33434 + i, "S0", "D", 1, 60, 0, "udp"), "proto", "history") for i in range(30)]
    log += [line(conn(now, "45.0.2.7", 53, HOST, 2000 + i, "S0", "D", 1, 600, 0, "udp"), "id.orig_p") for i in range(30)]
    log += [line(conn(now, "45.0.3.7", 2000 + i, HOST, 443, "RSTO", "ShADadR"), "history", "orig_bytes") for i in range(300)]
    log += [line(conn(now - 900 + i, "45.0.4.7", 40000 + i, HOST, 22, packets=45, octets=5000, seconds=900), "duration") for i in range(20)]
    got, said = dry_run("zeek", "".join(log))
    sensor = listener(folder)
    Ipfix("127.0.0.2").template(less(TIMED, "octets")).send([flow("45.0.5.7", 20000, HOST, 20002, 0, 1_500_000, 1_500_000 * 1356, 60_000, proto=17)])
    Ipfix("127.0.0.3").template(dict(FLOW, first=(22, 4), last=(21, 4))).send([flow("45.0.6.7", 20000, HOST, 20002, 0, 15_000, 3_000_007, proto=17, first=0, last=300_000 * CONTROL)])
    more, also = drain(sensor)
    return "no verdict", f"{got + more}; warnings: {said + also}", not got + more


run(main)
