#!/usr/bin/env -S python3 -B
"""Suricata logs a closed session a minute after its end. A partner's 20 short SSH sessions at 3 sites ended before its block was lifted, and are logged after.
Right (promise 189; sensor.md, "skips records from before that moment"): the lift holds. control: they are logged before the lift."""
import datetime, json, time
from lifts import HOST, NET, Sensor, block, lift, undone
from rig import CONTROL, run


def stamp(at):
    return datetime.datetime.fromtimestamp(at, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f+0000")


def main(m):
    nodes = m.up(6)
    sensors = [Sensor(m, n, "eve") for n in nodes[3:]]
    [s.await_start() for s in sensors]
    block(nodes[:3])
    ended = time.time() - 50

    def log():
        for s in sensors:
            s.write(json.dumps(dict(timestamp=stamp(time.time()), event_type="flow", src_ip=HOST, src_port=40000 + k, dest_ip="203.0.113.9", dest_port=22, proto="TCP", app_proto="ssh",
                                    flow=dict(pkts_toserver=14, pkts_toclient=16, bytes_toserver=2600, bytes_toclient=3900, start=stamp(ended - 22 + k), end=stamp(ended - 20 + k), age=2, state="closed", reason="timeout"),
                                    tcp=dict(tcp_flags="1b", tcp_flags_ts="1b", tcp_flags_tc="1b", syn=True, fin=True, psh=True, ack=True, state="closed"))) for k in range(20))
    if CONTROL:
        log()
    time.sleep(6)
    lift(m, NET)
    time.sleep(3)
    if not CONTROL:
        log()
    return undone(m, sensors, 12)


run(main)
