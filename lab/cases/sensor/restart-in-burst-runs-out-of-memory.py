#!/usr/bin/env -S python3 -B
"""The brief's burst reaches `sense --listen`: 400,000 prefixes in 60 s, each of which scans 20 hosts, logs in twice and sends two datagrams.
They go on for a second minute. After 25 s and 50 s the sensor is restarted cleanly. If it dies, it is started again 5 s later, as its service would do.
In the control it is not restarted."""
import struct
from rig import CONTROL, Mesh, Router, SESSION, SYN, flow, listener, run, socket, time


def main(folder):
    mesh, bot = Mesh(folder), "192.0.2.255"
    start = lambda: (listener(folder, *mesh.at(0)), Router())
    sensor, router = start()
    flows = [flow(bot, 40000, f"203.0.113.{100 + k % 20}", 23, SYN) for k in range(21)]
    flows += [flow(bot, 41000 + k, "203.0.113.5", 23, SESSION, 12, 900, 2000) for k in range(2)] + [flow(bot, 42000 + k, "203.0.113.53", 53, proto=17) for k in range(2)]
    body, mark, deaths, begun = b"".join(map(router.record, flows)), socket.inet_aton(bot), [], time.time()
    for tenth in range(1200):
        for i in range(tenth * 667, (tenth + 1) * 667):
            router.sequence += 1
            header = struct.pack("!HHIIIIHH", 9, len(flows), router.UPTIME, int(time.time()), router.sequence, 0, 256, len(body) + 4)
            router.link.sendto(header + body.replace(mark, struct.pack("!I", (101 << 24) + (i % 400_000 << 8) + 7)), ("127.0.0.1", 2055))
        time.sleep(max(0, begun + (tenth + 1) / 10 - time.time()))
        if sensor.process.poll() is not None:
            deaths.append(f"at {tenth // 10} s, exit {sensor.process.returncode}: {sensor.out.read_text().strip()[-80:]}")
            time.sleep(5)
        elif tenth in (250, 500) and not CONTROL:
            sensor.stop()
        else:
            continue
        sensor, router = start()
        begun = time.time() - tenth / 10
    return "the sensor keeps running", deaths or "it did", not deaths


run(main)
