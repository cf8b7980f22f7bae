#!/usr/bin/env -S python3 -B
"""One direction of a video call, 100 packets a second for 5 minutes, in four logs whose record lacks its duration. In the control each has it."""
from rig import CONTROL, conn, dry_run, json, run, stamp, time


def main(folder):
    now, packets, octets = time.time(), 30_011, 14_600_207
    zeek = json.loads(conn(now - 300, "198.51.100.7", 16384, "203.0.113.9", 16386, "S0", "D", packets, octets, 0, "udp", 300))
    eve = {"timestamp": stamp(), "event_type": "flow", "src_ip": "198.51.100.7", "src_port": 16384, "dest_ip": "203.0.113.9", "dest_port": 16386, "proto": "UDP",
           "flow": {"pkts_toserver": packets, "pkts_toclient": 0, "bytes_toserver": octets, "start": stamp(now - 300), "end": stamp(now), "age": 300}}
    if not CONTROL:
        del zeek["duration"], eve["flow"]["age"]
    logs = {"zeek": json.dumps(zeek), "eve": json.dumps(eve),
            "flows": f"{int(now * 1000)},198.51.100.7,203.0.113.9,16386,unanswered,{packets},{octets}," + "300000" * CONTROL,
            "nfdump": "firstSeen,proto,srcAddr,srcPort,dstAddr,dstPort,packets,bytes" + ",duration" * CONTROL
                      + f"\n{now - 300:.3f},17,198.51.100.7,16384,203.0.113.9,16386,{packets},{octets}" + ",300.000" * CONTROL}
    got = {form: dry_run(form, text + "\n") for form, text in logs.items()}
    return "no verdict", got, not any(verdicts for verdicts, _ in got.values())


run(main)
