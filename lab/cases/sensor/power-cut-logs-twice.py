#!/usr/bin/env -S python3 -B
"""The sensor follows eve.json on ext4 with default options, and has posted 100 verdicts. The machine loses power.
The log loses its last lines, which nobody synced, while the sensor's synced state points past them. In the control the log was synced first.
Without root and loop devices the unsynced lines are cut off by hand."""
import collections, fcntl
import struct
from rig import CONTROL, Mesh, Sensor, about, alert, json, need, os, run, signal, stamp, subprocess, time, wait


def main(folder):
    mesh, disk, image = Mesh(folder), folder / "disk", folder / "disk.img"
    disk.mkdir()
    quiet = lambda *words: subprocess.run(["env", *words], capture_output=True).returncode == 0
    is_real = quiet("mkfs.ext4", "-q", image, "64M") and quiet("mount", "-o", "loop", image, disk)
    log = disk / "eve.json"
    options = "--format", "eve", log, "--follow", "--state", disk / "state.json", *mesh.at(0)
    with log.open("a", buffering=1) as out:
        out.write("".join(alert(f"198.18.{i}.7") for i in range(100)))
        os.fsync(out.fileno())  # As the kernel does by itself after half a minute.
        synced = out.tell()
        sensor = Sensor(folder, *options)
        need(wait(40, lambda: len(mesh.log(0)) == 100), "the sensor did not post")
        out.write((json.dumps({"timestamp": stamp(), "event_type": "stats", "stats": {"uptime": 1}}) + "\n") * 200)
        time.sleep(3)
        if CONTROL:
            os.fsync(out.fileno())
            synced = out.tell()
        sensor.stop(signal.SIGKILL)
        before = out.tell()
        if is_real:
            fcntl.ioctl(out, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, with no flush.
    if is_real:
        need(quiet("umount", disk) and quiet("mount", "-o", "loop", image, disk), "the disk did not come back")
    else:
        os.truncate(log, synced)
    print(f"{'a real' if is_real else 'an imitated'} power cut: the log had {before} bytes, and has {log.stat().st_size}")
    with log.open("a") as out:
        out.write("\n" + alert("192.0.2.9"))
    sensor = Sensor(folder, *options)
    need(wait(40, lambda: about("192.0.2.0/24", mesh.log(0))), "the sensor did not go on")
    said = sensor.stop()[1]
    twice = [entry for entry, count in collections.Counter(mesh.log(0)).items() if count > 1]
    return "101 entries, none twice", f"{len(mesh.log(0))} entries, {len(twice)} twice; warnings: {said}".replace(str(disk), "."), not twice


run(main)
