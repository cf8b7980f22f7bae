#!/usr/bin/env -S python3 -B
"""A sensor is restarted with one more option, posts a scan, is killed, and starts again with the same options. The scan goes on, and is posted again at once.
Control: the options never change. HOLD: seconds between the post and the kill."""
from rig import CONTROL, Mesh, Sensor, about, need, os, run, signal, time, wait
POT = "--honeypot", "203.0.113.66"


def main(folder):
    mesh, log = Mesh(folder), folder / "f.csv"
    log.touch()
    start = lambda *more: Sensor(folder, "--format", "flows", log, "--follow", *mesh.at(0), *more)

    def scan(n):
        with open(log, "a") as f:
            f.write("".join(f"{int(time.time() * 1000)},45.0.{n}.7,203.0.113.{k + 1},23,unanswered,1,40,0\n" for k in range(50)))
        need(wait(60, lambda: about(f"45.0.{n}.0/24", mesh.log(0))), "the sensor posts nothing")
    sensor = start(*POT * CONTROL)
    scan(1), sensor.stop()
    sensor = start(*POT)
    scan(2), time.sleep(float(os.environ.get("HOLD", 3))), sensor.stop(signal.SIGKILL)
    sensor = start(*POT)
    scan(3), scan(2), scan(4), time.sleep(2)
    return "each scan once", mesh.log(0), len(mesh.log(0)) == 4


run(main)
