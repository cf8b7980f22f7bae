"""What the cases of lifts share. It needs lab/cases/logs on the path."""
import json, subprocess, time
from rig import need, repmesh, say, wait

NET, HOST = "45.2.2.0/24", "45.2.2.7"


class Sensor:
    def __init__(self, m, node, form="flows"):
        self.m, self.node, self.form, self.log = m, node, form, m.scratch / f"{node.name}.{form}"
        self.log.write_text("at_ms,src,dst,dst_port,state,packets,bytes,duration_ms\n" * (form == "flows"))
        self.start()

    def start(self):
        with open(self.m.scratch / f"{self.node.name}-sensor.log", "a") as out:
            self.process = subprocess.Popen(["./repmesh", "sense", "--follow", "--format", self.form, self.log, "--home", "203.0.113.0/24", "--state", f"{self.log}.state", *self.node.at],
                                            stdin=subprocess.DEVNULL, stdout=out, stderr=out)

    def await_start(self):
        need(wait(60, lambda: self.node.status().get("sensors")), "the sensor did not call its node")

    def stop(self):
        self.process.terminate()
        self.process.wait(30)

    def write(self, lines):
        with open(self.log, "a") as out:
            out.write("".join(line + "\n" for line in lines))

    def failures(self, count, first=1, host=HOST):
        self.write(f"{int(time.time() * 1000)},{host},203.0.113.{1 + (first + k) % 250},{23 + (first + k) // 250},unanswered,1,40,0" for k in range(count))

    def said(self):
        return [e["confidence"] for e in self.node.read(self.node.id)[1].get("entries", []) if e.get("prefix") == NET]


def state(node):
    return node.call(f"/v1/prefixes/{NET}")[1].get("state")


def block(nodes):
    for node in nodes:
        need(node.call("/v1/verdicts", json.dumps([dict(prefix=NET, stance="attack", category="scan", confidence=0.7)]).encode())[0] == 200, "no 200")
    need(wait(30, lambda: all(state(n) == "block" for n in nodes)), "no first block")


def lift(m, *words):
    say(repmesh("policy", "lift", *words, "--cluster", m.folder).strip())
    need(wait(20, lambda: state(m.nodes[0]) != "block"), "no lift")


def undone(m, sensors, seconds=20):
    wait(seconds, lambda: state(m.nodes[0]) == "block")
    time.sleep(2)
    states = [state(n) for n in m.nodes]
    say("states:", states, "the sensors' verdicts:", [s.said() for s in sensors])
    return ["with no packet since the lift, the prefix is blocked again"] * ("block" in states)
