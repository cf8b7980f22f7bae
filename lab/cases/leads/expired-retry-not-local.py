#!/usr/bin/env python3
"""A verdict that is acknowledged to a late retry makes no `local` block at its own node, before a restart or after. No liar.

Of 5 seats one is cut off for longer than a life, while its sensor retries a verdict of 0.99 under one Idempotency-Key.
If the 200 says `expired`, it posts the verdict anew. Then the node is asked, restarted with SIGTERM, and asked again. The life is 60 s, or life=N.
wipe: its data folder is wiped too.
control: the same cut, but the last try has a new key.
Right: no fresh answer lacks the `local` block while the verdict lives.
"""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, need, now, option, prefixes, run, say, signal, time, uuid, within

TARGET = "198.51.100.0/24"
BODY = [{"prefix": TARGET, "stance": "attack", "category": "scan", "confidence": 0.99}]


def main():
    life = option("life", 60)
    mesh = Mesh(5, verdict_life_seconds=life)
    nodes = mesh.up()
    author, key = nodes[0], str(uuid.uuid4())
    author.say("attack", prefixes(0, 1), 0.1)
    with mesh.cut([author]):
        need(author.call("/v1/verdicts", BODY, key)[0] == 503, "no 503 inside the cut")
        time.sleep(life)
    say("before the retry:", author.decision(TARGET))
    key = str(uuid.uuid4()) if CONTROL else key
    within(90, lambda: author.call("/v1/verdicts", BODY, key)[0] == 200, "no answer after the heal")
    if author.call("/v1/verdicts", BODY, key)[1].get("expired"):
        key = str(uuid.uuid4())
        within(20, lambda: author.call("/v1/verdicts", BODY, key)[0] == 200, "no answer to the new request")
    answered = now()
    time.sleep(11)
    within(20, lambda: author.shows(TARGET)[1], "not fresh after the 200")
    before = author.decision(TARGET)
    say("after the 200:", before)
    author.kill(signal.SIGTERM)
    if "wipe" in sys.argv[1:]:
        author.wipe()
    author.start()
    within(40, lambda: author.shows(TARGET)[1], "not fresh again")
    time.sleep(5)
    after = author.decision(TARGET)
    say("after the restart:", after)
    say("reads:", [n.call(f"/v1/logs/{author.id}") for n in nodes[:2]])
    need(now() - answered < life - 5 and after.get("stale") is False, "the restart took too long")
    return [f"expected local {when}; got {got}" for when, got in (("after the 200", before), ("after the restart", after)) if got["state"] != "local"]


run(main)
