#!/usr/bin/env python3
"""One captured seat of 7 sinks an honest seat with 3% errors, by repeating ALL that one honest desk has confirmed.

Within 30 s the honest seat accuses 60 prefixes wrongly and then 1,940 rightly. One honest desk confirms each a second after its verdict.
Afterwards the captured seat repeats all 2,000 confirmations. That turns the desk's own right findings into a quorum's, which make good no error whose outcome came before them.
control: the captured seat is silent. `errors`: it repeats only the 60, which is the case that was fixed. `rights-first`: the same echo, with the verdicts in the other order.
The bound in docs/credibility.md, "What liars can add": for verdicts of one minute, at most
the errors that the desk found, less a 16th of the right verdicts that it confirmed, which is 0. Right: the seat keeps a credibility of 1."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, each, need, now, prefixes, run, say, time, wait


def main():
    nodes = Mesh(7).up()
    victim, desk, liar = nodes[0], nodes[1], nodes[6]
    names = prefixes(0, 2000)
    batches = [("benign", names[:60]), ("attack", names[60:])]

    def figures():
        return [round(n.standing(victim).get("credibility", -1), 3) for n in nodes[:6]]
    time.sleep((62 - time.time() % 60) % 60 * (time.time() % 60 > 25))  # All in one minute of the clock, too.
    begun = now()
    for outcome, batch in batches[::-1] if "rights-first" in sys.argv else batches:
        victim.say("attack", batch, 0.7)
        need(now() - begun < 40, "the verdicts took too long")
        time.sleep(1)
        desk.confirm(outcome, batch)
        time.sleep(20 if now() - begun < 20 else 5)
    say("with the desk's confirmations alone:", figures())
    for outcome, batch in [] if CONTROL else batches[:1] if "errors" in sys.argv else batches[::-1]:
        liar.confirm(outcome, batch)
    time.sleep(25)
    after = figures()
    say("25 s later:", after, {k: v for k, v in victim.standing(victim).items() if k not in ("id", "log")})
    attacker = "203.0.113.0/24"
    each(nodes[:2], lambda n: n.say("attack", [attacker], 0.79))
    took = wait(12, lambda: nodes[5].shows(attacker)[0] == "block")
    need(min(after) >= 0, "a node did not answer")
    if min(after) < 0.99:
        return [f"a seat with 3% errors has a credibility of {min(after)}, and a block that needs it {'came' if took is not None else 'never came'}"]
    return []


run(main)
