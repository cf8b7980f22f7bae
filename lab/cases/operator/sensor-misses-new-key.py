#!/usr/bin/env python3
"""A sensor is first started during an attack, reports it, and finds nothing else. Its seat gets a new key, and node and sensor are restarted. The attack goes on.
Right: it is reported again, and is `local` again (204). control: the attack begins 15 s after the sensor's start."""
import sys; sys.dont_write_bytecode = True
import threading
from kit import CONTROL, NEW, need, run, say, subprocess, time, wait


def main(m):
    nodes = m.found(6)
    node, log = nodes[0], m.folder / "flows.csv"
    log.write_text("at_ms,src,dst,dst_port,state,packets,bytes,duration_ms\n")

    def attack():
        time.sleep(15 * CONTROL)
        while True:
            with open(log, "a") as file:
                file.write(f"{int(time.time() * 1000)},99.0.1.9,203.0.113.99,80,completed,14,1900,2400\n")
            time.sleep(1)

    def sense():
        return subprocess.Popen([NEW, "sense", "--format", "flows", log, "--follow", "--state", m.folder / "state", "--home", "203.0.113.0/24",
                                 "--honeypot", "203.0.113.99/32", "--config", node.config])

    def is_local():
        return node.get("/v1/prefixes/99.0.1.0/24").get("state") == "local"
    threading.Thread(target=attack, daemon=True).start()
    sensor = sense()
    need(wait(60, is_local), "the attack was not reported")
    time.sleep(15)
    m.change(*m.rotating([node]))
    m.publish(nodes[1])
    sensor.terminate()
    sensor.wait()
    say("its saved times:", (m.folder / "state.told").read_text())
    m.give_key(node)
    m.start([node])
    sense()
    if not wait(45, is_local):
        return ["45 s after the restart the attack is not reported under the new key"]
    return []


run(main)
