#!/usr/bin/env -S python3 -B
"""A sensor that follows a log is paused for 11 minutes. The scan that was logged as the pause began is then posted as news.
With `quick` the pause is 40 s, and the records are 590 s old when written. Control: the sensor is stopped and started, not paused."""
from rig import CONTROL, Mesh, Sensor, about, need, run, signal, sys, time, wait
import rig, subprocess
PAUSE, AGE = (40, 590) if "quick" in sys.argv else (660, 0)
plain = subprocess.run  # The rig's time limit is too short.
rig.subprocess.run = lambda words, **more: plain(["900" if w == "290" else w for w in words], **more)


def main(folder):
    mesh, log = Mesh(folder), folder / "f.csv"
    log.touch()

    def scan(src, age=0):
        with open(log, "a") as f:
            f.write("".join(f"{int((time.time() - age) * 1000)},{src},203.0.113.{k + 1},23,unanswered,1,40,0\n" for k in range(25)))
    start = lambda: Sensor(folder, "--format", "flows", log, "--follow", *mesh.at(0))
    sensor = start()
    scan("45.0.1.7")
    need(wait(60, lambda: mesh.log(0)), "the sensor posts nothing")
    time.sleep(3)
    sensor.stop() if CONTROL else sensor.process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    scan("45.0.2.7", AGE)
    time.sleep(PAUSE)
    start() if CONTROL else sensor.process.send_signal(signal.SIGCONT)
    time.sleep(3)
    scan("45.0.3.7")
    need(wait(60, lambda: about("45.0.3.0/24", mesh.log(0))), "the sensor does not go on")
    return "no verdict on 45.0.2.0/24", mesh.log(0), not about("45.0.2.0/24", mesh.log(0))


run(main)
