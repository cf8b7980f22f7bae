#!/usr/bin/env -S python3 -B
"""The policy allows a partner, and the sensor spares it. Node and sensor then restart, as after a reboot, and the sensor is up first.
An alert on the partner was logged meanwhile. In the control the node is up first."""
from rig import CONTROL, Mesh, Path, Sensor, about, alert, need, os, repmesh, run, signal, time, wait


def main(folder):
    mesh, log = Mesh(folder, 5), folder / "eve.json"
    repmesh("policy", "allow", "198.51.100.0/24", "--note", "partner", *mesh.at(0))
    need(wait(20, lambda: mesh.state(0, "198.51.100.0/24") == "allowed"), "the policy did not take effect")
    options = "--format", "eve", log, "--follow", *mesh.at(0)
    log.write_text(alert("198.51.100.7") + alert("192.0.2.9"))
    sensor = Sensor(folder, *options)
    need(wait(30, lambda: mesh.log(0)) and not about("198.51.100.0/24", mesh.log(0)), "the sensor did not work before the restart")
    sensor.stop()
    os.kill(mesh.node(0)["pid"], signal.SIGTERM)
    need(wait(30, lambda: not Path(f"/proc/{mesh.node(0)['pid']}/exe").exists()), "the node did not stop")
    with log.open("a") as out:
        out.write(alert("198.51.100.7", alert={"signature": "ET SCAN Example Scanner", "category": "Web Application Attack", "severity": 1}) + alert("198.18.0.9"))
    start = lambda: repmesh("cluster", "start", mesh.folder, mesh.node(0)["name"])
    if CONTROL:
        start()
        need(wait(60, lambda: mesh.state(0, "198.51.100.0/24") == "allowed"), "the node did not come back")
    sensor = Sensor(folder, *options)
    if not CONTROL:
        time.sleep(3)
        start()
    need(wait(60, lambda: about("198.18.0.0/24", mesh.log(0))), "the sensor did not go on")
    got = about("198.51.100.0/24", mesh.log(0))
    return "no verdict on the allowed 198.51.100.0/24", f"{got} in the node's signed log", not got


run(main)
