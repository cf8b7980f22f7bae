#!/usr/bin/env -S python3 -B
"""A sensor is restarted to take a partner off --partners, and to name a honeypot. After the restart the former partner scans anew (45.0.1),
and a stranger connects to the honeypot anew (45.0.2). Both did the same just before the restart, when it gave no verdict.
Control: they did nothing before the restart."""
from rig import CONTROL, Mesh, Sensor, about, need, run, time, wait


def main(folder):
    mesh, log, partners = Mesh(folder), folder / "f.csv", folder / "partners"
    log.touch(), partners.write_text("45.0.1.0/24\n")

    def write(lines):
        with open(log, "a") as f:
            f.write("".join(f"{int(time.time() * 1000)},{line}\n" for line in lines))
    scan = lambda src: write(f"{src},203.0.113.{k + 1},23,unanswered,1,40,0" for k in range(50))

    def attack():
        scan("45.0.1.7"), write(["45.0.2.7,203.0.113.66,80,completed,8,900,200"])

    def mark(n):
        scan(f"45.9.{n}.7")
        need(wait(60, lambda: about(f"45.9.{n}.0/24", mesh.log(0))), "the sensor posts nothing")
    options = "--format", "flows", log, "--follow", *mesh.at(0)
    sensor = Sensor(folder, *options, "--partners", partners)
    CONTROL or attack()
    mark(1), sensor.stop()
    sensor = Sensor(folder, *options, "--honeypot", "203.0.113.66")
    mark(2), attack(), mark(3), time.sleep(5)
    got = [v for v in mesh.log(0) if v.startswith("45.0.")]
    return "a scan, a verdict of 0.95 and a confirmation", f"{got}; warnings: {sensor.stop()[1]}", len(got) == 3


run(main)
