#!/usr/bin/env -S python3 -B
"""A prefix is watched on the weak word of three sites. It had ordinary sessions with this site 10 minutes ago. The sensor is restarted, and the prefix fails 6 times.
In the control the sensor is not restarted."""
from rig import CONTROL, Mesh, Sensor, conn, need, run, time, wait


def main(folder):
    mesh, log = Mesh(folder, 5, 5), folder / "conn.log"
    for n in 1, 2, 3:
        need(mesh.call(n, "/v1/verdicts", [{"prefix": p, "stance": "attack", "category": "scan", "confidence": 0.1} for p in ("198.51.100.0/24", "192.0.2.0/24")]), "a post failed")
    need(wait(20, lambda: mesh.state(0, "198.51.100.0/24") == "watch"), "it is not watched")
    log.write_text("")
    options = "--format", "zeek", log, "--follow", *mesh.at(0)
    sensor = Sensor(folder, *options)
    with log.open("a", buffering=1) as out:
        talked = time.time() - 570
        out.write("".join(conn(talked, "198.51.100.7", 50000 + i, "203.0.113.5", 443) for i in range(3)))
        out.write("".join(conn(time.time(), "198.18.0.9", 40000, "203.0.113.5", 200 + i, "REJ", "Sr", 1, 60, 1) for i in range(25)))
        need(wait(25, lambda: mesh.log(0)), "the sensor did not read in time")
        time.sleep(talked + 605 - time.time())
        if not CONTROL:
            sensor.stop()
            sensor = Sensor(folder, *options)
        for source in "198.51.100.7", "192.0.2.9":
            out.write("".join(conn(time.time(), source, 51000 + i, f"203.0.113.{20 + i // 2}", 443, "REJ", "Sr", 1, 60, 1) for i in range(6)))
    need(wait(30, lambda: mesh.state(0, "192.0.2.0/24") == "limit"), "a stranger was not limited")
    time.sleep(2)
    state = mesh.state(0, "198.51.100.0/24")
    return "the customer stays at watch", state, state == "watch"


run(main)
