#!/usr/bin/env -S python3 -B
"""While its node is down, a sensor follows a named pipe and reads an alert. It is restarted some seconds later. The control gives --state."""
from rig import CONTROL, Mesh, Sensor, about, alert, need, os, repmesh, run, signal, time, wait


def main(folder):
    mesh, pipe = Mesh(folder), folder / "eve.pipe"
    os.mkfifo(pipe)
    ids = os.open(pipe, os.O_RDWR)
    options = "--format", "eve", pipe, "--follow", "--no-other-proxies", *mesh.at(0), *["--state", folder / "sense.json"] * CONTROL
    sensor = Sensor(folder, *options)
    os.write(ids, alert("198.18.0.9").encode())
    need(wait(30, lambda: mesh.log(0)), "the sensor did not read")
    os.kill(mesh.node(0)["pid"], signal.SIGTERM)
    need(wait(30, lambda: not mesh.call(0, "/v1/status")), "the node did not stop")
    os.write(ids, alert("198.51.100.7").encode())
    need(wait(30, lambda: "will retry" in sensor.err.read_text()), "the sensor did not post")
    time.sleep(3)
    sensor.stop()
    repmesh("cluster", "start", mesh.folder, mesh.node(0)["name"])
    sensor = Sensor(folder, *options)
    os.write(ids, alert("192.0.2.9").encode())
    need(wait(60, lambda: about("192.0.2.0/24", mesh.log(0))), "the sensor did not go on")
    is_logged = wait(15, lambda: about("198.51.100.0/24", mesh.log(0)))
    return "a verdict on 198.51.100.0/24", mesh.log(0), is_logged


run(main)
