#!/usr/bin/env -S python3 -B
"""A guesser makes 10 logins, the log is rotated, the sensor restarts, and 10 more follow, all within a minute. In the control it does not restart."""
from rig import CONTROL, Mesh, Sensor, about, conn, need, run, time, wait


def main(folder):
    mesh, log = Mesh(folder), folder / "conn.log"
    logins = lambda first: "".join(conn(time.time(), "198.51.100.7", first + i, "203.0.113.5", 22) for i in range(10))
    scan = lambda source: "".join(conn(time.time(), source, 40000, "203.0.113.5", 200 + i, "REJ", "Sr", 1, 60, 1) for i in range(25))
    seen = lambda prefix: need(wait(30, lambda: about(prefix, mesh.log(0))), "the sensor did not post")
    options = "--format", "zeek", log, "--follow", *mesh.at(0)
    log.write_text(logins(50000) + scan("198.18.0.9"))
    sensor = Sensor(folder, *options)
    seen("198.18.0.0/24")
    log.rename(folder / "conn.log.1"), log.write_text(scan("198.18.1.9"))
    seen("198.18.1.0/24")
    if not CONTROL:
        sensor.stop()
        sensor = Sensor(folder, *options)
    with log.open("a") as out:
        out.write(logins(51000) + scan("198.18.2.9"))
    seen("198.18.2.0/24")
    time.sleep(2)
    got = about("198.51.100.0/24", mesh.log(0))
    return "bruteforce on 198.51.100.0/24", f"{got}; warnings: {sensor.stop()[1]}", got


run(main)
