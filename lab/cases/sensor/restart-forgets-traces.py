#!/usr/bin/env -S python3 -B
"""A guesser makes 12 logins, which is a verdict once its prefix is watched. The sensor restarts, and then three sites put the prefix on watch.
Control: no restart."""
from rig import CONTROL, Mesh, Sensor, about, need, run, time, wait
P = "45.0.1.0/24"


def main(folder):
    mesh, log = Mesh(folder, 4, 4), folder / "f.csv"

    def write(lines):
        with open(log, "a") as f:
            f.write("".join(f"{int(time.time() * 1000)},{line}\n" for line in lines))

    def mark(n):
        write(f"45.9.{n}.7,203.0.113.{k + 1},23,unanswered,1,40,0" for k in range(25))
        need(wait(60, lambda: about(f"45.9.{n}.0/24", mesh.log(0))), "the sensor posts nothing")
    write(["45.0.1.7,203.0.113.5,22,completed,14,1900,2400"] * 12)
    start = lambda: Sensor(folder, "--format", "flows", log, "--follow", *mesh.at(0))
    sensor = start()
    mark(1)
    CONTROL or (sensor.stop(), start())
    mark(2)
    for n in (1, 2, 3):
        mesh.call(n, "/v1/verdicts", [dict(prefix=P, stance="attack", category="scan", confidence=0.1)])
    need(wait(20, lambda: mesh.state(0, P) not in (None, "none")), "no watch came")
    wait(20, lambda: about(P, mesh.log(0)))
    return "bruteforce 0.6", f"{about(P, mesh.log(0))}; the state is {mesh.state(0, P)}", bool(about(P, mesh.log(0)))


run(main)
