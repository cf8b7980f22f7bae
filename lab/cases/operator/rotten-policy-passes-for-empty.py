#!/usr/bin/env python3
"""An allow is confirmed by 3 of 5 seats. One of the three loses its data folder, and its policy file beside the key has rotted. It takes that for an empty
policy, and says that it is intact. With the two seats that missed the allow it is `fresh`, and all three block the allowed network (promises 36, 68, 112, 114).
--control: the file has not rotted."""
import sys; sys.dont_write_bytecode = True
from ops import need, run, say, shutil, wait

CONTROL = any(it.endswith("control") for it in sys.argv[1:])
PARTNER = "198.51.100.0/24"


def main(m):
    a, b, c, d, e = nodes = m.found(5, policy_keys=True)
    need(all(m.post(n, [PARTNER]) for n in nodes), "no block")
    for n in d, e:
        n.stop()
    say(a.cli("policy", "allow", PARTNER, "--with", "alice.key", "--with", "bob.key").splitlines()[-1])
    for n in a, b, c:
        n.stop()
    shutil.rmtree(c.data)
    if not CONTROL:
        file = next(c.etc.glob("last-seal/*.policy"))
        content = file.read_bytes()
        say("bits flipped:", content.count(b"198.51"))
        file.write_bytes(content.replace(b"198.51", b"199.51"))
    for n in c, d, e:
        n.start()
    wait(40, lambda: all(n.status().get("state") == "fresh" for n in (c, d, e)))
    say("its log on the policy:", [it for it in c.tail(100).splitlines() if "policy" in it])
    answers = {n: n.get("/v1/prefixes/" + PARTNER) for n in (c, d, e)}
    return [f"{n}: expected allowed or stale; got {it['state']}, fresh" for n, it in answers.items() if it.get("stale") is False and it["state"] != "allowed"]


run(main)
