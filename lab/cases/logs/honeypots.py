"""A sensor with a honeypot, for the cases of attacks that must be reported."""
import subprocess, time
from typing import Iterable
from rig import Mesh, Node, need, wait


class Sensor:
    def __init__(self, m: Mesh, node: Node) -> None:
        name = node.name
        self.node, self.log, self.out = node, m.scratch / f"{name}.flows", m.scratch / f"{name}-sensor.log"
        self.log.write_text("at_ms,src,dst,dst_port,state,packets,bytes,duration_ms\n")
        with open(self.out, "a") as out:
            self.process = subprocess.Popen(["./repmesh", "sense", "--follow", "--format", "flows", self.log, "--home", "203.0.113.0/24", "--honeypot", "203.0.113.250/32",
                                             "--state", f"{self.log}.state", *node.at], stdin=subprocess.DEVNULL, stdout=out, stderr=out)
        self.tried = 0
        probe = "44.1.0.7"
        self.visit(probe)
        need(wait(90, lambda: self.said(probe)), "the sensor reports nothing")

    def write(self, rows: Iterable[str]) -> None:
        with open(self.log, "a") as out:
            out.write("".join(f"{int(time.time() * 1000)},{row}\n" for row in rows))

    def visit(self, *hosts: str) -> None:
        self.write(f"{host},203.0.113.250,80,completed,8,900,400" for host in hosts)

    def scan(self, host: str, count: int) -> None:
        self.tried += count
        self.write(f"{host},203.0.113.{1 + k % 200},{23 + k // 200},unanswered,1,40,0" for k in range(self.tried - count, self.tried))

    def flood(self, host: str, count: int) -> None:
        self.write([f"{host},203.0.113.9,443,refused,1,60,0"] * count)

    def said(self, host: str) -> list[float]:
        return [e["confidence"] for e in self.node.read(self.node.id)[1].get("entries", []) if e.get("prefix") == net(host) and e.get("stance") == "attack"]


def net(host: str) -> str:
    return host.rsplit(".", 1)[0] + ".0/24"


def state(node: Node, host: str) -> str | None:
    return node.call(f"/v1/prefixes/{net(host)}")[1].get("state")
