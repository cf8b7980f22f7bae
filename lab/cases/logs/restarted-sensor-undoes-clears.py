#!/usr/bin/env -S python3 -B
"""Three sensors see 15 short logins, and the prefix is blocked. A quorum clears it, while the sensors run and hear of that. They are then restarted,
and each sees ONE more login. Right (sensor.md: "Only traffic that ended after a prefix's last lift counts"): one login is no evidence. control: no restart."""
import json, time
from lifts import HOST, NET, Sensor, state, undone
from rig import CONTROL, Mesh, need, run, wait


def logins(sensor: Sensor, count: int) -> None:
    sensor.write(f"{int(time.time() * 1000) - 100 * k},{HOST},203.0.113.5,22,completed,14,1900,2400" for k in reversed(range(count)))


def main(m: Mesh) -> list[str]:
    nodes = m.up(6)
    sensors = [Sensor(m, n) for n in nodes[3:]]
    [s.await_start() for s in sensors]
    [logins(s, 15) for s in sensors]
    need(wait(30, lambda: all(state(n) == "block" for n in nodes)), "no first block")
    time.sleep(5)
    for node in nodes[:4]:
        need(node.call("/v1/verdicts", json.dumps([dict(prefix=NET, stance="clear", category="other", confidence=1)]).encode())[0] == 200, "no 200")
    need(wait(30, lambda: all(state(n) not in ("block", "local") for n in nodes)), "no lift")
    time.sleep(12)
    if not CONTROL:
        [s.stop() for s in sensors]
        [s.start() for s in sensors]
    time.sleep(25)
    need(all(state(n) != "block" for n in nodes), "blocked before the login")
    [logins(s, 1) for s in sensors]
    return ["one login after the clears has blocked the prefix again" for _ in undone(m, sensors)]


run(main)
