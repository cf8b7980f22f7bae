#!/usr/bin/env python3
"""A node is down while a deny is removed and a roster then moves the policy's floor. When it starts, it answers `denied`, marked fresh,
long after the removal was confirmed (promises 36, 112). It is a race, so there are up to five rounds. control: no roster."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, need, run, say, time, wait

TWO = ("--with", "alice.key", "--with", "bob.key")


def main(m):
    a, *_, away = m.found(4, policy_keys=True)
    for turn in range(5):
        partner = f"198.51.{100 + turn}.0/24"
        a.cli("policy", "deny", partner, *TWO)
        need(wait(10, lambda: away.get(f"/v1/prefixes/{partner}").get("state") == "denied"), "no deny")
        time.sleep(1)
        away.stop()
        a.cli("policy", "remove", partner, *TWO)
        removed = time.monotonic()
        if not CONTROL:
            m.change(("policy", "--forget"))
            m.publish(a)
        time.sleep(4)
        away.start()
        wrong = []
        while (got := away.get(f"/v1/prefixes/{partner}")).get("stale") is not False or got["state"] == "denied":
            need(time.monotonic() < removed + 90, "it did not catch up")
            wrong += [time.monotonic() - removed] * (got.get("stale") is False)
            time.sleep(0.01)
        say(len(wrong), "wrong answers marked fresh")
        if wrong:
            return [f"expected none, or an answer marked stale; got denied and fresh from {wrong[0]:.2f} to {wrong[-1]:.2f} s after the removal was confirmed"]


run(main)
