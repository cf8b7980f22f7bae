#!/usr/bin/env -S python3 -B
"""While its node is down, a sensor finds 40 scans in a router's flows, and is restarted in good order, as in an upgrade. In the control 2 quiet seconds come before the stop."""
import re
from rig import CONTROL, Mesh, Router, SYN, flow, listener, need, os, repmesh, run, signal, time, wait


def main(folder):
    mesh = Mesh(folder)
    sensor, router = listener(folder, *mesh.at(0)), Router()
    time.sleep(3)
    os.kill(mesh.node(0)["pid"], signal.SIGTERM)
    need(wait(30, lambda: not mesh.call(0, "/v1/status")), "the node did not stop")
    for n in range(40):
        router.send([flow(f"198.18.{n}.1", 40000, "203.0.113.250", 200 + i, SYN) for i in range(25)])
        time.sleep(0.1)
    time.sleep(2 * CONTROL)
    sensor.stop()
    need(re.search("; 40 verdicts", sensor.err.read_text()), "the sensor did not find them all")
    repmesh("cluster", "start", mesh.folder, mesh.node(0)["name"])
    sensor = listener(folder, *mesh.at(0))
    need(wait(60, lambda: mesh.log(0)), "the sensor did not go on")
    wait(20, lambda: len(mesh.log(0)) == 40)
    return "40 verdicts in the log", f"{len(mesh.log(0))}; warnings: {sensor.stop()[1]}", len(mesh.log(0)) == 40


run(main)
