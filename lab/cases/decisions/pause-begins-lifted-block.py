#!/usr/bin/env python3
"""A node that was paused finds old certificates in its sockets, and begins blocks that the mesh has long lifted.

One of 7 nodes is stopped. Two seats accuse 40 prefixes, and 5 s later four clear half of them. The node goes on after 25 s.
control: it is not stopped. rounds=N: so many times.
"""
import sys
sys.dont_write_bytecode = True
import http.client, json, signal, threading
from rig import CONTROL, Mesh, Node, each, now, option, prefixes, run, say, time, wait, within


def follow(node: Node, begun: list[tuple[float, str]]) -> None:
    link = http.client.HTTPConnection(node.api[7:])
    link.request("GET", "/v1/events?states=block,local", headers={"Authorization": f"Bearer {node.token}"})
    for line in link.getresponse():
        if line.startswith(b"data:") and (event := json.loads(line[5:])).get("state") in ("block", "local"):
            begun.append((now(), event["prefix"]))


def main() -> list[str]:
    mesh = Mesh(7)
    *others, late = mesh.up()
    faults = []
    for turn in range(option("rounds", 3)):
        begun: list[tuple[float, str]] = []
        threading.Thread(target=follow, args=(late, begun), daemon=True).start()
        time.sleep(1)
        lifted, kept = prefixes(40 * turn, 20), prefixes(40 * turn + 20, 20)
        if not CONTROL:
            late.signal(signal.SIGSTOP)
        each(others[:2], lambda n: n.say("attack", lifted + kept))
        time.sleep(5)
        each(others[2:], lambda n: n.say("clear", lifted))
        within(15, lambda: not any(set(lifted) & set(n.blocks()[1]) for n in others), "no lift")
        time.sleep(20)
        resumed = now()
        late.signal(signal.SIGCONT)
        took = wait(10, lambda: set(kept) <= {prefix for _, prefix in begun}, 0.05)
        mesh.await_ready()
        say(f"the true blocks were there {took} s after the pause")
        if took is None:
            faults.append("the true blocks were not there 10 s after the pause")
        if wrong := {prefix for at, prefix in begun if at > resumed and prefix in lifted}:
            faults.append(f"{late} began {len(wrong)} blocks, 20 s after their lift")
    return faults


run(main)
