#!/usr/bin/env -S python3 -B
"""A followed log is kept short by cutting off its first lines, as with `sed -i`, while the sensor is stopped. In the control it is left alone."""
import collections
import subprocess
from rig import CONTROL, Mesh, Sensor, about, alert, need, run, wait


def main(folder):
    mesh, log = Mesh(folder), folder / "eve.json"
    log.write_text("".join(alert(f"198.18.{i}.7") for i in range(100)))
    sensor = Sensor(folder, "--format", "eve", log, "--follow", *mesh.at(0))
    need(wait(40, lambda: len(mesh.log(0)) == 100), "the sensor did not post")
    sensor.stop()
    if not CONTROL:
        subprocess.run(["sed", "-i", "1,10d", log], check=True)
    with log.open("a") as out:
        out.write(alert("192.0.2.9"))
    sensor = Sensor(folder, "--format", "eve", log, "--follow", *mesh.at(0))
    need(wait(40, lambda: about("192.0.2.0/24", mesh.log(0))), "the sensor did not go on")
    twice = [entry for entry, count in collections.Counter(mesh.log(0)).items() if count > 1]
    return "nothing twice", f"{len(twice)} twice; warnings: {sensor.stop()[1]}", not twice


run(main)
