#!/usr/bin/env -S python3 -B
"""An operator has run `policy lift --since`. A sensor's machine then boots with its clock 2 hours ahead, and NTP puts that right a few seconds later.
A scanner and a honeypot's visitor follow, from prefixes that nobody has ever accused. Right (promise 206): both are reported. control: the same step, with no lift."""
import mmap, os, subprocess, time
from lifts import block, lift
from rig import CONTROL, Mesh, need, run, say, wait


def main(m: Mesh) -> list[str]:
    nodes = m.up(4)
    block(nodes[:2])
    if not CONTROL:
        lift(m, "--since", "5m")
    shim, shift = m.scratch / "clock.so", m.scratch / "shift"
    subprocess.run(["gcc", "-shared", "-fPIC", "-O1", "-o", shim, "lab/cases/record/clock.c"], check=True)
    shift.write_bytes(bytes(8))
    seconds = memoryview(mmap.mmap(os.open(shift, os.O_RDWR), 8)).cast("q")
    seconds[0] = 7200
    log, node = m.scratch / "flows", nodes[3]
    log.write_text("at_ms,src,dst,dst_port,state,packets,bytes,duration_ms\n")
    with open(m.scratch / "sensor.log", "w") as out:
        subprocess.Popen(["./repmesh", "sense", "--follow", "--format", "flows", log, "--home", "203.0.113.0/24", "--honeypot", "203.0.113.99/32", "--state", f"{log}.state", *node.at],
                         stdin=subprocess.DEVNULL, stdout=out, stderr=out, env={**os.environ, "LD_PRELOAD": str(shim), "CLOCK_FILE": str(shift)})
    need(wait(60, lambda: node.status().get("sensors")), "the sensor did not call its node")
    time.sleep(3)
    seconds[0] = 0
    time.sleep(5)
    for turn in range(4):
        with open(log, "a") as out:
            out.writelines(f"{int(time.time() * 1000)},46.1.{turn}.7,203.0.113.{k + 1},23,unanswered,1,40,0\n" for k in range(50))
            out.write(f"{int(time.time() * 1000)},46.2.{turn}.7,203.0.113.99,22,completed,14,1900,2400\n")
        time.sleep(10)
    said = [e["prefix"] for e in node.read(node.id)[1].get("entries", []) if e.get("stance") == "attack"]
    say("accused:", said, "status:", node.status().get("sensors"), "the sensor wrote:", (m.scratch / "sensor.log").read_text())
    return [f"the sensor reported {len(said)} of 8 attacks"] * (len(said) < 8)


run(main)
