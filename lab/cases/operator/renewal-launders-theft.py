#!/usr/bin/env python3
"""A deny is signed with bob's stolen key. Before anyone knows, alice and carol renew the policy, as they may "at any time".
The manual's steps after a theft then keep the thief's deny, though it still names bob among its first_signers (promise 123).
control: no renewal before the theft is known."""
import sys; sys.dont_write_bytecode = True
from ops import CONTROL, need, run, say, time, wait

VICTIM, STAYING = "198.51.100.0/24", ("--with", "alice.key", "--with", "carol.key")


def main(m):
    a, *_ = nodes = m.found(3, policy_keys=True)
    m.change(("policy", *(word for it in ("carol", "dave") for word in ("--key", f"{it}=" + m.cli("key", "new", f"{it}.key").split()[0]))))
    m.publish(a)
    a.cli("policy", "deny", "203.0.113.0/24", *STAYING)
    a.cli("policy", "deny", VICTIM, "--with", "bob.key", "--with", "dave.key")
    if not CONTROL:
        a.cli("policy", "renew", *STAYING)
    m.change(("policy", "--remove", "bob", "--remove", "dave"))
    say(a.cli("policy", "renew", "--except-signed-by", "bob", "--except-signed-by", "dave", *STAYING))
    code, text = m.publish(a, "--drop-policy", check=False)
    say(f"roster publish: exit {code}:", text.splitlines()[0])
    time.sleep(6)
    need(wait(30, lambda: all(n.ready() for n in nodes)), "not ready")
    left = [(n.name, it.get("first_signers")) for n in nodes for it in n.get("/v1/policy")["entries"] if it["prefix"] == VICTIM]
    if left:
        return [f"--except-signed-by leaves out all that the stolen keys signed: expected no deny; got one, with these first_signers: {left}"]


run(main)
