#!/usr/bin/env -S python3 -B
"""A power cut leaves the log shorter than the sensor has read. The IDS logs 10 new alerts, and the log is rotated before the sensor is back.
In the control it is not rotated."""
from rig import CONTROL, Mesh, Sensor, about, alert, need, run, signal, time, wait


def main(folder):
    mesh, log = Mesh(folder), folder / "eve.json"
    options = "--format", "eve", log, "--follow", *mesh.at(0)
    lines = [alert(f"198.18.{n}.9") for n in range(20)]
    log.write_text("".join(lines))
    sensor = Sensor(folder, *options)
    need(wait(30, lambda: len(mesh.log(0)) == 20), "the sensor did not read")
    sensor.stop(signal.SIGKILL)
    with log.open("a") as out:
        out.truncate(len("".join(lines[:17])))
        out.write("".join(alert(f"198.19.{n}.9") for n in range(10)))
    if not CONTROL:
        log.rename(folder / "eve.json.1")
    time.sleep(1)
    with log.open("a") as out:
        out.write(alert("192.0.2.9"))
    sensor = Sensor(folder, *options)
    need(wait(30, lambda: about("192.0.2.0/24", mesh.log(0))), "the sensor did not go on")
    time.sleep(2)
    return "31 verdicts", f"{len(mesh.log(0))}; warnings: {sensor.stop()[1]}", len(mesh.log(0)) == 31


run(main)
