#!/usr/bin/env python3
"""Two of 7 sensors each pipeline a confirmation `benign` and THEN an accusation of one prefix. api.md: "Pipelined requests are logged
and answered in order". The accusation is logged first, so the older word counts as the newer, and the attacker is not blocked.
control: the first request is a `clear` verdict. PROGRAM names another build's launcher."""
import json, os, socket, sys
sys.dont_write_bytecode = True
from kit import CONTROL, NEW, TOKEN, Mesh, Node, each, need, run, say, time


def request(path: str, entry: dict) -> bytes:
    body = json.dumps([entry])
    return f"POST {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {TOKEN}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def pipeline(node: Node, prefix: str) -> list[dict]:
    verdict = {"prefix": prefix, "category": "scan", "confidence": 1}
    first = request("/v1/verdicts", {**verdict, "stance": "clear"}) if CONTROL else request("/v1/confirmations", {"prefix": prefix, "outcome": "benign"})
    answers = []
    with socket.create_connection((node.host, 7400), 20, ("127.0.0.1", 0)) as link:
        link.sendall(first + request("/v1/verdicts", {**verdict, "stance": "attack"}))
        stream = link.makefile("rb")
        for _ in range(2):
            status, length = stream.readline(), 0
            while (line := stream.readline().strip().lower()):
                length = int(line[15:]) if line.startswith(b"content-length:") else length
            answers.append(json.loads(stream.read(length)))
            need(b"200" in status, str(answers))
    return answers


def main(m: Mesh) -> list[str]:
    m.program = os.environ.get("PROGRAM", NEW)
    nodes = m.found(7)
    time.sleep(3)
    faults, prefixes = [], m.prefixes(6)
    for prefix in prefixes:
        for answers in each(lambda n: pipeline(n, prefix), nodes[:2]):
            numbers = [next(v for k, v in it.items() if "first" in k) for it in answers]
            say(prefix, numbers)
            if numbers[0] > numbers[1]:
                faults.append(f"{prefix}: the pipelined requests got the numbers {numbers}")
        time.sleep(0.7)
    time.sleep(11)
    for prefix in prefixes:
        shown = [(it.get("state"), it.get("stale")) for it in (n.get("/v1/prefixes/" + prefix) for n in nodes)]
        say(prefix, set(shown))
        if any(state != "block" for state, _ in shown):
            faults.insert(0, f"{prefix}: both sensors' last word is `attack`, and the nodes show (state, stale) {set(shown)}")
    return faults


run(main)
