#!/usr/bin/env python3
"""A sensor and a feed know that the policy allows a partner. Their node loses its disk and starts in a cut, where it gives an empty policy, marked stale.
Control: it keeps its disk."""
import sys; sys.dont_write_bytecode = True
from kit import Mesh, json, need, repmesh, run, shutil, subprocess, time, wait

PARTNER, STRANGER = "198.51.100.0/24", "192.0.2.0/24"


def main(scratch, control):
    mesh = Mesh(scratch, 5)
    node, log, feed = mesh.nodes[0], mesh.file("flows.csv", []), scratch / "feed.jsonl"
    repmesh("policy", "allow", PARTNER, *mesh.keys(0, 1), *node.at)
    subprocess.Popen(["./repmesh", "sense", "--format", "flows", log, "--follow", "--state", scratch / "sense.json", *node.at])
    subprocess.Popen(["./repmesh", "feed", *node.at], stdout=feed.open("w"))
    need(wait(30, lambda: PARTNER in feed.read_text() and (scratch / "sense.json").exists()), "the clients did not start")
    time.sleep(3)
    mesh.kill(node)
    if not control:
        shutil.rmtree(node.data)
        shutil.rmtree(node.folder / "last-seal")
    with mesh.cut(node):
        mesh.start(node)
        need(wait(40, lambda: node.condition() == "stale"), "the node did not turn stale")
        time.sleep(4)
        log.write_text("".join(f"{int(time.time() * 1000)},{src},203.0.113.5,{200 + i},refused,1,60,0\n" for src in ("198.51.100.7", "192.0.2.7") for i in range(25)))
        need(wait(20, lambda: STRANGER in (scratch / "sense.json").read_text()), "the stranger's scan was not found")
    need(wait(40, lambda: node.state_of(PARTNER) == "allowed"), "the allow is not in force after the heal")
    posting = [batch for batch in json.loads((scratch / "sense.json").read_text())["batches"] if PARTNER in batch["body"] and not batch["unchecked"]]
    ended = [line for line in map(json.loads, feed.read_text().splitlines()) if line.get("allowed") is False and not line.get("stale")]
    return [f"the sensor is posting {batch['body']}" for batch in posting] + [f"the feed said {line}" for line in ended]


run(main)
