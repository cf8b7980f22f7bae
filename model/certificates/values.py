"""Claims, masks, votes and their sizes. Time is in rounds: one heartbeat, or 750 ms.

A mask is an int with a bit for each finding. `refs` are dicts from a claim to a mask.
"""
from collections import defaultdict
from dataclasses import dataclass, field

NEVER = -1000
PROMISE = 13  # 10 s. A claim is endorsed for so long, and a watermark is good for so long.
SPREAD = 3  # 2 s
OPEN = 2 * PROMISE
COUNTED = PROMISE + 2 * SPREAD  # a finding is counted if it is seen to be true within this

# Each list of a vote has room for 12 short masks, or for two long ones and not three.
ROOM = 12
LONG = 5

JOIN = "join"  # says nothing, so that a claim can be certified for its parents alone
DEBT = "debt"  # sinks the liars
FALSE = "false"  # a quorum only for a seat that lacks the debt
MARGINAL = "marginal"  # a quorum between 20% and 21%: all bear it out, and nobody finds it


class Claim:
    def __init__(self, number, turn, maker, parents, findings):
        self.number, self.turn, self.maker, self.parents = number, turn, maker, parents
        self.all = (1 << len(findings)) - 1
        self.masks = {}
        for index, finding in enumerate(findings):
            self.masks[finding] = self.masks.get(finding, 0) | 1 << index
        self.ancestry = dict(parents)
        for parent in parents:
            merge(self.ancestry, parent.ancestry)


@dataclass
class Vote:
    as_of: int  # when `named` was all its seat's history. NEVER is a cut vote that says so
    watermark: int = NEVER
    named: dict = field(default_factory=dict)
    endorsed: dict = field(default_factory=dict)
    counted: dict = field(default_factory=dict)
    ceiling_times: dict = field(default_factory=dict)

    def vouched(self):
        return merge(merge(dict(self.named), self.endorsed), self.counted)


def merge(refs, more):
    for claim, mask in more.items():
        if mask:
            refs[claim] = refs.get(claim, 0) | mask
    return refs


def beyond(refs, held):
    """Those of the refs that have a finding which `held` lacks."""
    return {claim: mask for claim, mask in refs.items() if mask & ~held.get(claim, 0)}


def newest_first(refs):
    return sorted(refs.items(), key=lambda ref: -ref[0].number)


def is_long(mask):
    """One run is free. The 256 bits that may follow it are short."""
    run_and_rest = mask // (mask & -mask)
    run = (run_and_rest ^ (run_and_rest + 1)).bit_length() - 1
    return run_and_rest.bit_length() - run > 256


class Ballot:
    """What each seat has said of one claim."""

    def __init__(self):
        self.by_seat = {}
        self.levels = []  # levels[k] has the findings with over k seats

    def add(self, seat, mask):
        before = self.by_seat.get(seat, 0)
        carry = mask & ~before
        if carry:
            self.by_seat[seat] = before | mask
            for k, level in enumerate(self.levels):
                self.levels[k], carry = level | carry, level & carry
            if carry:
                self.levels.append(carry)

    def reached_by(self, seats):
        return self.levels[seats - 1] if seats <= len(self.levels) else 0


class Words:
    """What each seat has counted, named, or endorsed whole. To name is to say the others too."""

    def __init__(self):
        self.counts, self.names, self.wholes = (defaultdict(Ballot) for _ in range(3))

    def add(self, seat, vote):
        whole = {claim: mask for claim, mask in merge(dict(vote.named), vote.endorsed).items()
                 if mask == claim.all}
        for ballots, refs in ((self.counts, vote.counted), (self.counts, vote.named),
                              (self.names, vote.named), (self.wholes, whole)):
            for claim, mask in refs.items():
                ballots[claim].add(seat, mask)

    def certify(self, claim, wide, namers):
        return (self.counts[claim].reached_by(wide) | self.wholes[claim].reached_by(wide)
                | self.names[claim].reached_by(namers))
