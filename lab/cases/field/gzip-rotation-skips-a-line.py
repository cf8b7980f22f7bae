#!/usr/bin/env -S python3 -B
"""A file of flows has a column of its own at the end. While the sensor is stopped, it is rotated by renaming, and compressed. No line is cut.
The first record of the new file is skipped. In the control the old file is not compressed."""
from rig import CONTROL, Mesh, Sensor, about, need, run, subprocess, time, wait


def flood(src):
    return f"{int(time.time() * 1000)},{src},203.0.113.5,80,unanswered,20001,1200060,1000,tap1\n"


def main(folder):
    mesh, log = Mesh(folder), folder / "flows.csv"
    options = "--format", "flows", log, "--follow", *mesh.at(0)
    log.write_text("at_ms,src,dst,dst_port,state,packets,bytes,duration_ms,tap\n" + "".join(flood(f"198.18.{n}.9") for n in range(20)))
    sensor = Sensor(folder, *options)
    need(wait(30, lambda: len(mesh.log(0)) == 20), "the sensor did not read")
    sensor.stop()
    old = log.rename(folder / "flows.csv.1")
    time.sleep(1)
    log.write_text(flood("198.51.100.7") + flood("192.0.2.9"))
    if not CONTROL:
        subprocess.run(["gzip", old], check=True)
    sensor = Sensor(folder, *options)
    need(wait(30, lambda: about("192.0.2.0/24", mesh.log(0))), "the sensor did not go on")
    got = about("198.51.100.0/24", mesh.log(0))
    return "a verdict on 198.51.100.0/24", f"{got}; warnings: {sensor.stop()[1]}", got


run(main, "gzip")
