#!/usr/bin/env -S python3 -B
"""`sense --follow` reads a named pipe. Its writer closes and opens it again, as an IDS does at a restart or on SIGHUP. In the control it keeps it open."""
from rig import CONTROL, Mesh, Sensor, about, alert, need, os, run, time, wait


def main(folder):
    mesh, pipe = Mesh(folder), folder / "eve.pipe"
    os.mkfifo(pipe)
    sensor = Sensor(folder, "--format", "eve", pipe, "--follow", *mesh.at(0))
    writer = os.open(pipe, os.O_WRONLY)
    os.write(writer, alert("192.0.2.9").encode())
    need(wait(30, lambda: mesh.log(0)), "the sensor did not post")
    if not CONTROL:
        os.close(writer)
        time.sleep(2)
        writer = os.open(pipe, os.O_RDWR)
    os.write(writer, alert("198.51.100.7").encode())
    found = wait(15, lambda: about("198.51.100.0/24", mesh.log(0)))
    code = sensor.process.poll()
    return "the second alert is posted, or the sensor fails, so that its service restarts it", f"log {mesh.log(0)}; the sensor's exit code: {code}", found or code


run(main)
