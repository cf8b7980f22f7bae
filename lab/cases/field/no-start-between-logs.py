#!/usr/bin/env -S python3 -B
"""Zeek makes notice.log only at the first notice after a rotation. The sensor is stopped, a notice is logged, the log is rotated, and the sensor starts again.
In the control an empty log is made at the rotation."""
from rig import CONTROL, Mesh, Sensor, about, json, need, run, time, wait


def notice(src):
    return json.dumps({"ts": time.time(), "note": "SSH::Password_Guessing", "src": src}) + "\n"


def main(folder):
    mesh, log = Mesh(folder), folder / "notice.log"
    options = "--format", "zeek", log, "--follow", *mesh.at(0)
    log.write_text(notice("198.18.0.9"))
    sensor = Sensor(folder, *options)
    need(wait(30, lambda: mesh.log(0)), "the sensor did not read")
    sensor.stop()
    with log.open("a") as out:
        out.write(notice("198.51.100.7"))
    log.rename(folder / "notice.log.1")
    if CONTROL:
        log.touch()
    sensor = Sensor(folder, *options)
    is_logged = wait(20, lambda: about("198.51.100.0/24", mesh.log(0)))
    return "a verdict on 198.51.100.0/24", f"{mesh.log(0)}; exit code: {sensor.process.poll()}; warnings: {sensor.stop()[1]}", is_logged


run(main)
