#!/usr/bin/env -S python3 -B
"""A server on port 8443 answers 400 short requests a second from our CGNAT (ports 1024-65535) for 9 minutes. NetFlow v9 with flags, both directions. Control: port 443."""
import random, time
from rig import CONTROL, Router, SESSION, drain, flow, listener, run


def main(folder):
    sensor = listener(folder); router = Router(); r = random.Random(2); port = 443 if CONTROL else 8443
    for second in range(540):
        flows = []
        for _ in range(400):
            nat, own, age = f"203.0.113.{r.randint(1, 200)}", r.randint(1024, 65535), (545 - second) * 1000
            flows += [flow(nat, own, "198.51.100.7", port, SESSION, 10, 1500, 320, age), flow("198.51.100.7", port, nat, own, SESSION, 9, 4800, 300, age)]
        router.send(flows); time.sleep(0.02)
    got, said = drain(sensor)
    return "no verdict", f"{got}; warnings: {said}", not got


run(main)
