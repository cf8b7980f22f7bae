#!/usr/bin/env python3
"""One of five nodes is cut off. Meanwhile a prefix that the policy allows gets a quorum, and another gets one during a `policy pause`.
So no node blocks either, the cut-off one included. After the heal that node is asked `why --at` for a moment of the cut.
Right: `unknown`, as a node that was down says (promises 101, 134). control: the node is stopped instead of cut off."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, each, json, need, run, say, time, wait

KEYS = "--with", "alice.key", "--with", "bob.key"


def main(m):
    nodes = m.found(5, policy_keys=True)
    *rest, away = nodes
    allowed, paused = m.prefixes(2)
    time.sleep(3)
    away.stop() if CONTROL else m.cut([away])
    need(CONTROL or wait(40, lambda: away.status().get("state") == "stale"), "it did not turn stale")
    rest[0].cli("policy", "allow", allowed, "--for", "30s", *KEYS)
    rest[0].cli("policy", "pause", "--for", "25s", *KEYS)
    time.sleep(2)
    need(all(each(lambda n: n.logged([allowed, paused]), rest[:2])), "an accusation was not acknowledged")
    time.sleep(5)
    states = lambda: {p: [n.get("/v1/prefixes/" + p).get("state") for n in nodes] for p in (allowed, paused)}
    before = states()
    time.sleep(1)
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    need(before == states() and not any(it in ("block", "local") for row in before.values() for it in row), f"unexpected states: {before}")
    say("at", at, before)
    need(wait(60, lambda: {allowed, paused} <= rest[0].blocks()), "the allow and the pause did not end")
    away.start() if CONTROL else m.heal()
    need(wait(60, lambda: away.ready() and {allowed, paused} <= away.blocks()), "it did not catch up")
    time.sleep(12)
    faults = []
    for prefix in allowed, paused:
        code, text = away.cli("why", prefix, "--at", at, "--json", check=False)
        answer = json.JSONDecoder().raw_decode(text)[0]
        say(prefix, "exit", code, answer["state"], "|", answer["summary"])
        if answer["state"] == "block":
            faults.append(f"`why {prefix} --at` says `block` and exits {code}, for a time when the nodes said {before[prefix]}")
    return faults


run(main)
