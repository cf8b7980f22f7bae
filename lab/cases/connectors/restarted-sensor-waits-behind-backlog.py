#!/usr/bin/env python3
"""A node is cut off for 7 minutes, and its sensor sees two honeypot visitors a second. All get 503, and are `local` at once. The sensor is restarted.
Right: the next visitor is blocked at once too (204: verdicts that got a 503 hold no newer one back; 9). control: no restart."""
import sys; sys.dont_write_bytecode = True
import json, subprocess, time
from kit import CONTROL, NFTABLES, Outside, at, many, mesh, now, run, say, within


def main():
    with mesh(4, edge=NFTABLES) as m:
        edge, outside, log = m.nodes[0], Outside(), m.tmp / "flows.csv"
        log.write_text("at_ms,src,dst,dst_port,state,packets,bytes,duration_ms\n")

        def sense():
            return subprocess.Popen(["./repmesh", "sense", "--format", "flows", log, "--follow", "--state", m.tmp / "state", "--home", "203.0.113.0/24",
                                     "--honeypot", "203.0.113.99/32", *map(str, at(edge))], stderr=subprocess.DEVNULL)

        def visit(prefix):
            with open(log, "a") as file:
                file.write(f"{int(time.time() * 1000)},{prefix.replace('0/24', '9')},203.0.113.99,80,completed,14,1900,2400\n")

        def delay(prefix):
            start = now()
            visit(prefix)
            within(200, lambda: not outside.passes(prefix.replace("0/24", "9")), "never dropped")
            return now() - start
        sensor = sense()
        say(f"connected: {delay('99.0.1.0/24'):.1f} s, with the sensor's start")
        with m.cut(edge):
            for prefix in many(840):
                visit(prefix)
                time.sleep(0.5)
            say(f"in the cut, at a node that is {edge.state()}: {delay('99.0.2.0/24'):.1f} s")
            time.sleep(8)
            say(len(json.loads((m.tmp / "state").read_text())["batches"]), "batches wait")
            if not CONTROL:
                sensor.terminate()
                sensor.wait()
                sensor = sense()
            time.sleep(3)
            took = delay("99.0.3.0/24")
            say(f"the next visitor was dropped after {took:.1f} s")
        sensor.terminate()
        if took > 10:
            return ["old verdicts that had got a 503 held a new one back"]
        return []


run(main)
