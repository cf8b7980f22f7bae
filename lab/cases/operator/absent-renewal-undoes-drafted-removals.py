#!/usr/bin/env python3
"""An import that drops 1,100 networks waits as a draft while bob's key is replaced. The first renewal fails, since its node is cut off just then.
The import is confirmed, the renewal is repeated elsewhere, and `roster publish` names nothing. At the heal 100 networks are denied again (promises 69, 120, 121).
--control: the import drops only 900."""
import sys; sys.dont_write_bytecode = True
from ops import need, run, say, time, wait
CONTROL = any("control" in it for it in sys.argv[1:])


def main(m):
    a, b, c, away = nodes = m.found(4, policy_keys=True)
    m.change(("policy", "--key", "carol=" + m.cli("key", "new", "carol.key").split()[0])); m.publish(a)
    listed, dropped = [f"60.{i >> 8}.{i & 255}.0/24" for i in range(1200)], 900 if CONTROL else 1100
    stay = "--with", "alice.key", "--with", "carol.key"
    for networks, more in (listed, ()), (listed[dropped:], ("--draft", "import.json")):
        (m.folder / "drop.txt").write_text("\n".join(networks))
        a.cli("policy", "import", "drop.txt", "--list", "drop", *stay, *more)
    m.change(("policy", "--remove", "bob"))
    away.cli("policy", "renew", *stay, "--draft", "all.json")
    m.cut([away])
    say("first renewal:", away.cli("policy", "publish", "all.json", check=False))
    say("import:", a.cli("policy", "publish", "import.json").splitlines()[-1])
    say("second renewal:", a.cli("policy", "renew", *stay).splitlines()[-1])
    code, text = m.publish(a, check=False)
    say(f"roster publish: exit {code}:", [it for it in text.splitlines() if "alone is" not in it])
    back = lambda: [len({it["prefix"] for it in n.get("/v1/policy")["entries"]} & set(listed[:dropped])) for n in nodes]
    time.sleep(4)
    need(back()[:3] == [0] * 3, "the removals did not hold")
    m.heal(); time.sleep(15)
    need(wait(60, lambda: all(n.ready() for n in nodes)), "not ready after the heal")
    if any(back()):
        return [f"the removals were confirmed: expected none denied; got {back()} denied, all fresh"]


run(main)
