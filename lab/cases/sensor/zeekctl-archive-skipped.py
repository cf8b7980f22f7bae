#!/usr/bin/env -S python3 -B
"""ZeekControl's own layout: logs/current/conn.log is archived as logs/DATE/conn.FROM-TO.log.gz. The sensor has `--olddir logs`.
It is down for a moment at the full hour, and a scan is logged just before the rotation. In the control --olddir names today's folder."""
import gzip
from rig import CONTROL, Mesh, Sensor, about, conn, need, run, time, wait


def scan(source):
    return "".join(conn(time.time(), source, 40000, "203.0.113.5", 200 + i, "REJ", "Sr", 1, 60, 1) for i in range(25))


def main(folder):
    mesh, logs = Mesh(folder), folder / "logs"
    today, log = logs / time.strftime("%Y-%m-%d"), logs / "current/conn.log"
    today.mkdir(parents=True), (folder / "spool/zeek").mkdir(parents=True), (logs / "current").symlink_to(folder / "spool/zeek")
    options = "--format", "zeek", log, "--follow", "--olddir", today if CONTROL else logs, *mesh.at(0)
    log.write_text(scan("192.0.2.9"))
    sensor = Sensor(folder, *options)
    need(wait(30, lambda: mesh.log(0)), "the sensor did not post")
    sensor.stop()
    (today / "conn.19:00:00-20:00:00.log.gz").write_bytes(gzip.compress((log.read_text() + scan("198.51.100.7")).encode()))
    log.unlink(), log.write_text(scan("198.18.0.9"))
    sensor = Sensor(folder, *options)
    need(wait(30, lambda: about("198.18.0.0/24", mesh.log(0))), "the sensor did not go on")
    return "all three scanners", f"{mesh.log(0)}; warnings: {sensor.stop()[1]}".replace(str(folder), "."), about("198.51.100.0/24", mesh.log(0))


run(main)
