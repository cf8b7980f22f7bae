#!/usr/bin/env python3
"""Among 22 seats at 11 sites, where a node holds only half of the logs, three sites accuse some prefixes, and every node says `watch`. Later one node is cut off, and is asked `why --at` for that time.
Right: `watch`, or `unknown` and exit 1, as when the verdicts have expired (promises 101, 134). control: it is not cut off."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, each, json, need, run, say, time, wait


def main(m):
    m.env = {"REPMESH_JAVA_OPTS": "-XX:TieredStopAtLevel=1"}
    nodes = m.found([n for site in range(11) for n in m.machines(2, f"s{site}")])
    *rest, asked = nodes
    prefixes = m.prefixes(3)
    for prefix, accusers in zip(prefixes, (rest[0:6:2], rest[6:12:2], rest[12:18:2])):
        need(all(each(lambda n: n.logged([prefix], confidence=0.15), accusers)), "an accusation was not acknowledged")
    watched = lambda: all(asked.get("/v1/prefixes/" + p).get("state") == "watch" for p in prefixes)
    need(wait(20, watched), "no watch")
    time.sleep(3)
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(3)
    need(watched() and asked.fresh(), "no watch")
    if not CONTROL:
        m.cut([asked])
    time.sleep(15)
    faults = []
    for prefix in prefixes:
        code, text = asked.cli("why", prefix, "--at", at, "--json", check=False)
        answer = json.JSONDecoder().raw_decode(text[text.index("{"):])[0]
        say(prefix, "exit", code, answer["state"], answer["search"], "|", answer["summary"])
        if answer["state"] not in ("watch", "unknown"):
            faults.append(f"`why {prefix} --at` says `{answer['state']}` with stale={answer['stale']} and partial={answer['partial']}, and exits {code}. The same node said `watch` then")
    return faults


run(main)
