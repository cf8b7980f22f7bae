#!/usr/bin/env python3
"""Two captured seats of 11 sink an honest seat with 3% errors, by filling the room for scores.

One captured seat accuses and confirms prefixes of its own, within its quota, until the common room for scores is full.
The honest confirmers' shares for scores then hold fewer prefixes than their nodes acknowledge, and a captured seat's verdicts use them up.
From then on a prefix is scored only if a confirmer with room pays for it. So the captured seats echo the errors, and the right verdicts count for nothing.
control: the same without the flood. noecho: the flood without the echo.
The bound is in docs/credibility.md, "What liars can add". Right: the seat keeps a credibility of 1."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Mesh, each, need, option, prefixes, run, say, time, wait



def confirm(node, outcome, names):
    """With no retry."""
    return node.call("/v1/confirmations", [{"prefix": p, "outcome": outcome} for p in names])[0]


def main(apart=False):
    """apart: six desks confirm the right verdicts, and two seats that have room find the errors. The flooder's own node refuses its echo."""
    nodes = Mesh(11).up()
    victim, desks, liars = nodes[0], nodes[1:7 if apart else 5], nodes[9:]
    flooder = liars[0]

    def figures(of=victim):
        return [round(n.standing(of).get("credibility", -1), 3) for n in nodes[:9]]
    if not CONTROL:
        own = prefixes(500_000, 60_000)
        parts = [own[i:i + 5000] for i in range(0, len(own), 5000)]
        # Confirmations come first, while they have no verdict to score and so pass the check of the room.
        taken = each(parts, lambda part: wait(60, lambda: confirm(flooder, "benign", part) == 200, 0.5) is not None)
        each(parts, lambda part: flooder.say("attack", part, 0.1))
        say("the flood's posts:", taken)
        need(sum(taken) >= 10, "too little of the flood was taken")
        time.sleep(20)
    # Each honest desk confirms real attackers, which a captured seat has accused as well.
    count = option("usual", 3900)
    for i, desk in enumerate(desks):
        usual = prefixes(100_000 + 10_000 * i, count)
        liars[1].say("attack", usual, 0.1)
        need(confirm(desk, "attack", usual) == 200, "a desk was refused")
    time.sleep(10)
    names = prefixes(0, 2000)
    wrong, right = names[:60], names[60:]
    victim.say("attack", names, 0.7)
    time.sleep(1)
    for i, desk in enumerate(desks):
        need(confirm(desk, "attack", right[i::len(desks)]) == 200, "a desk was refused")
        for finder in nodes[7:9] if apart else [desk]:
            need(confirm(finder, "benign", wrong[i::len(desks)]) == 200, "a desk was refused")
    time.sleep(10)
    say("every honest confirmation has its 200. Before the echo:", figures())
    if "noecho" not in sys.argv:
        say("the echoes' posts:", [confirm(liar, "benign", wrong) for liar in liars])
    time.sleep(20)
    after = figures()
    say("20 s later:", after, victim.standing(victim))
    attacker = "203.0.113.0/24"
    each(nodes[:3], lambda n: n.say("attack", [attacker], 0.9))
    took = wait(12, lambda: nodes[5].shows(attacker)[0] == "block")
    say("an attacker that it and two others accuse at 0.9:", nodes[5].decision(attacker))
    need(min(after) >= 0, "a node did not answer")
    if min(after) < 0.99:
        return [f"a seat with 3% errors has a credibility of {min(after)}, and a block that needs it {'came' if took is not None else 'never came'}"]
    return []


if __name__ == "__main__":
    run(main)
