#!/usr/bin/env -S python3 -B
"""Two forms that OASIS's Python client sends: the scheme `Token`, which OpenCTI's connector uses if it is given a token, and a version with its last zeros left off.
In the control the scheme is Bearer, and the version is the node's own text."""
import json
from kit import CONTROL, Mesh, run, wait

OBJECTS = "/taxii2/mesh/collections/blocks/objects/"


def main(folder):
    mesh = Mesh(folder)
    mesh.say("attack", [f"198.51.100.{i}/32" for i in range(20)])
    listed = lambda query="": json.loads(mesh.call(OBJECTS + query)[1]).get("objects", [])
    wait(30, lambda: len(listed()) == 20, "the feed lacks blocks")
    version = next(each["modified"] for each in listed() if each["modified"].endswith("0Z"))
    asked = version if CONTROL else version[:-1].rstrip("0").rstrip(".") + "Z"
    status = mesh.call("/taxii2/", Authorization=("Bearer " if CONTROL else "Token ") + mesh.nodes[0]["token"])[0]
    found = len(listed("?match[version]=" + asked))
    return "200, and 1 object of that version", f"{status}, and {found} for {asked}, where the node has {version}", (status, found) == (200, 1)


run(main)
