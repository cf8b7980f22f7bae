#!/usr/bin/env python3
"""A machine is rebuilt by the runbook's "A lost disk", under a policy of 10,000 entries and 9,800 outcomes. It gets the blocks long before the policy, and after 10 s its
enforcer drops networks that the policy allows (promises 68, 114).
--control: only the data folder is lost, so the policy is still beside the key."""
import sys; sys.dont_write_bytecode = True
from ops import json, need, os, run, say, shutil, time

CONTROL = any(it.endswith("control") for it in sys.argv[1:])
ENTRIES = int(os.environ.get("ENTRIES", 10000))
ALLOWED = [f"60.0.{i}.0/24" for i in range(200)]
DENIED = [f"70.{i >> 8}.{i & 255}.0/24" for i in range(ENTRIES - len(ALLOWED))]


def main(m):
    a, *_, x = nodes = m.machines(4)
    x.extra = '[enforce.list]\nmode = "enforce"\n'
    m.found(nodes, policy_keys=True)
    m.change(("policy", "--outcomes"))
    m.publish(a)
    need(all(m.post(n, ALLOWED) for n in nodes), "no block")
    (m.folder / "drop.txt").write_text("\n".join(DENIED))
    a.cli("policy", "import", "drop.txt", "--list", "drop", "--with", "alice.key", "--with", "bob.key")
    a.cli("policy", "allow", ALLOWED[0], "--with", "alice.key", "--draft", "allow.json")  # one draft in place of 200 commands
    draft = json.loads((m.folder / "allow.json").read_text())
    draft["changes"] = [{**draft["changes"][0], "subject": it, "signatures": []} for it in ALLOWED]
    (m.folder / "allow.json").write_text(json.dumps(draft))
    for key in "alice.key", "bob.key":
        m.cli("policy", "sign", "allow.json", "--with", key)
    a.cli("policy", "publish", "allow.json")
    a.cli("policy", "outcome", "--file", "drop.txt", "--outcome", "attack", "--from", "2h", "--to", "1h", "--with", "alice.key", "--with", "bob.key")
    say(ENTRIES, "entries are confirmed")
    time.sleep(5)

    x.reboot()
    shutil.rmtree(x.data)
    if not CONTROL:
        shutil.rmtree(x.etc / "last-seal")
        m.give_key(x, m.rotate([x], a)[x])
    x.start()
    begun, seen, file = time.monotonic(), [], x.data / "blocklist.txt"
    while (state := x.status().get("state")) != "fresh":
        need(time.monotonic() < begun + 200, "never fresh")
        if file.exists() and (dropped := set(file.read_text().split()) & set(ALLOWED)):
            seen.append((time.monotonic() - begun, len(dropped), state))
        time.sleep(0.3)
    say(f"fresh after {time.monotonic() - begun:.0f} s")
    if seen:
        return [f"its list drops up to {max(it[1] for it in seen)} of 200 allowed networks, from {seen[0][0]:.0f} to {seen[-1][0]:.0f} s after its start ({seen[-1][2]})"]


run(main)
