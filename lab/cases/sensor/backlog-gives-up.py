#!/usr/bin/env -S python3 -B
"""The sensor was down for eight minutes, in which 150 scanners a second were logged. It starts again while its node is paused for 20 s.
In the control the same happens without --follow."""
from rig import CONTROL, Mesh, Sensor, alert, need, os, run, signal, stamp, time, wait


def main(folder):
    mesh, log, count = Mesh(folder), folder / "eve.json", 8 * 60 * 150
    rule, start = {"signature": "ET SCAN Example Scanner", "category": "Attempted Information Leak", "severity": 2}, time.time() - 480
    log.write_text("".join(alert(f"3fff:{i >> 16:x}:{i & 65535:x}::7", alert=rule, timestamp=stamp(start + i / 150)) for i in range(count)))
    sensor = Sensor(folder, "--format", "eve", log, *([] if CONTROL else ["--follow"]), *mesh.at(0))
    need(wait(30, lambda: mesh.call(0, f"/v1/logs/{mesh.node(0)['id']}?limit=1").get("entries")), "the sensor did not post")
    os.kill(mesh.node(0)["pid"], signal.SIGSTOP), time.sleep(20), os.kill(mesh.node(0)["pid"], signal.SIGCONT)
    sizes = [-2, -1]
    while sizes[-1] not in (count, sizes[-2]):
        time.sleep(20)
        sizes.append(len(set(mesh.log(0))))
    said = [line for line in sensor.stop()[1] if "gave up" in line]
    return f"{count} verdicts, since none has waited 10 minutes", f"{sizes[-1]}; warnings: {said[:2]}", sizes[-1] == count


run(main)
