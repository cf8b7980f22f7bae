#!/usr/bin/env python3
"""A mesh of 3 with a large policy grows to 9. The roster takes effect while the new seats still fetch the policy. Then the three founders are cut off.
The new seats meet one another's incomplete policies, and say `fresh`: they lack confirmed denies, and block networks that are allowed (promises 36, 68, 112, 114).
--control: the cut comes once the new seats have the policy.
--retire: the founders are then retired, as the manual allows once the new seats count and say `repaired`. The entries are lost for good (promise 69)."""
import sys; sys.dont_write_bytecode = True
from ops import json, need, os, run, say, time, wait

CONTROL = any(it.endswith("control") for it in sys.argv[1:])
ENTRIES = int(os.environ.get("ENTRIES", 10000))
ALLOWED = [f"60.0.{i}.0/24" for i in range(200)]
DENIED = [f"70.{i >> 8}.{i & 255}.0/24" for i in range(ENTRIES - len(ALLOWED))]


def main(m):
    a, *_ = old = m.found(3, policy_keys=True)
    need(all(m.post(n, ALLOWED) for n in old), "no block")
    (m.folder / "drop.txt").write_text("\n".join(DENIED))
    a.cli("policy", "import", "drop.txt", "--list", "drop", "--with", "alice.key", "--with", "bob.key")
    a.cli("policy", "allow", ALLOWED[0], "--with", "alice.key", "--draft", "allow.json")  # one draft in place of 200 commands
    draft = json.loads((m.folder / "allow.json").read_text())
    draft["changes"] = [{**draft["changes"][0], "subject": it, "signatures": []} for it in ALLOWED]
    (m.folder / "allow.json").write_text(json.dumps(draft))
    for key in "alice.key", "bob.key":
        m.cli("policy", "sign", "allow.json", "--with", key)
    a.cli("policy", "publish", "allow.json")
    say(ENTRIES, "entries are confirmed")

    new = m.machines(6)
    counts = time.time() + 35
    m.change(*(m.adding(n, "--counts-from", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(counts))) for n in new))
    say(m.publish(a).splitlines()[0])
    time.sleep(max(0, counts - 12 - time.time()))
    for n in new:
        n.install(m.roster)
        n.start()
    say(f"the new nodes start {counts - time.time():.0f} s before they count")
    counted = lambda it: it.get("seats") == 9 and it.get("writable") and "roster_waits" not in it
    need(wait(90, lambda: all(counted(n.status()) for n in old + new)), "the roster took no effect")
    say("the roster is in force everywhere")
    if CONTROL:
        need(wait(200, lambda: all(len(n.get("/v1/policy").get("entries", [])) == ENTRIES for n in new)), "no policy")
    m.cut(old)
    say("the founders are cut off")
    time.sleep(35)
    need(not CONTROL or all(n.ready() for n in new), "the new seats are not ready")
    if "--retire" in sys.argv and m.repaired(new):
        m.change(("retire", *(word for n in old for word in ("--name", n.name))))
        say("all new seats say repaired; retiring the founders:", m.publish(new[0], check=False))
        m.heal()
        time.sleep(15)
    m.show(new)
    faults = []
    for n in new:
        policy, blocks = n.get("/v1/policy"), n.get("/v1/blocks")
        say(n, "stale:", policy["stale"], "entries:", len(policy["entries"]))
        if not policy["stale"] and len(policy["entries"]) < ENTRIES:
            faults.append(f"{n} says fresh, lacks {ENTRIES - len(policy['entries'])} of {ENTRIES} confirmed entries, and blocks {len(blocks['blocks'])} allowed networks")
    return faults


run(main)
