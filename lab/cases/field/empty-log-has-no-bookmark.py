#!/usr/bin/env -S python3 -B
"""The sensor's first run follows a log that is still empty, and is stopped. An alert is logged, the log is rotated, and the sensor starts again.
In the control the log had one line at first."""
from rig import CONTROL, Mesh, Sensor, about, alert, need, run, time, wait


def main(folder):
    mesh, log = Mesh(folder), folder / "eve.json"
    options = "--format", "eve", log, "--follow", *mesh.at(0)
    log.write_text(alert("198.18.0.9") if CONTROL else "")
    sensor = Sensor(folder, *options)
    time.sleep(8)
    sensor.stop()
    with log.open("a") as out:
        out.write(alert("198.51.100.7"))
    log.rename(folder / "eve.json.1"), log.write_text(alert("192.0.2.9"))
    sensor = Sensor(folder, *options)
    need(wait(30, lambda: about("192.0.2.0/24", mesh.log(0))), "the sensor did not go on")
    return "a verdict on 198.51.100.0/24", f"{mesh.log(0)}; warnings: {sensor.stop()[1]}", about("198.51.100.0/24", mesh.log(0))


run(main)
