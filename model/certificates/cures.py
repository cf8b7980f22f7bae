"""Two ways to keep a late certificate out of the history. See journal/late-certificates.md."""
from collections import defaultdict, deque

from seat import Seat
from values import OPEN, PROMISE, ROOM, SPREAD, Ballot, Vote, beyond, merge, newest_first


def varied(rules, **changes):
    assert all(hasattr(rules, name) for name in changes), changes
    return type(rules.__name__, (rules,), changes)


class VouchingSeat(Seat):
    """Rejected: a certificate lets a seat vouch, and W current vouchers make history."""

    waits_if_wiped = short_masks = True
    old_at_once = 4

    def admitted(self):
        current = defaultdict(Ballot)
        for seat, vote in self.current_votes().items():
            for claim, mask in vote.vouched().items():
                current[claim].add(seat, mask)
        return merge(self.named_by_over_f(), {
            claim: ballot.reached_by(self.mesh.wide) for claim, ballot in current.items()})

    def vote(self):
        vote = super().vote()
        waiting = newest_first(beyond(self.certificates, self.history))
        young = {claim: mask for claim, mask in waiting if self.age(claim) <= PROMISE}
        old = [ref for ref in waiting if ref[0] not in young]
        vote.counted = {**self.in_turns("counted", young), **dict(old[:self.old_at_once])}
        return vote


class CountingSeat(Seat):
    """Recommended: a seat says which certificates it has counted in time.

    Over f such words make a good parent, W - f a parent that a maker must list, and W history.
    Liars move a count by f at most. So what one seat holds, every maker lists, and what one maker
    lists, every seat accepts. Each step also stays open for longer than the one above it.
    """

    waits_if_wiped = proves_parents = True
    counts_in_time = True  # it says nothing of a certificate that comes late
    second_round = True  # the three counts are of seats that have a certificate, not of endorsers
    lists = True  # a maker lists more than its own tips
    hurries = True  # what it has listed for a round, and no claim has as a parent, is overdue
    adopts = True  # every 2 s a maker also lists the old tips of one other seat
    takes_named = True  # what over f name is history
    names_earlier = True  # a vote that is too long names an earlier history
    dates_earlier = True  # and says as of when
    hold_short_by = list_short_by = accept_short_by = 0  # each moves one of the three counts
    ballot_rounds = OPEN + PROMISE

    def restart(self):
        super().restart()
        self.counted, self.last_listed = {}, {}
        self.counts = defaultdict(Ballot)
        self.earlier = deque(maxlen=PROMISE)

    def hear_vote(self, seat, vote, vouched):
        super().hear_vote(seat, vote, vouched)
        for refs in (vote.counted, vote.named) if self.second_round else (vouched,):
            for claim, mask in refs.items():
                self.counts[claim].add(seat, mask)

    def counted_by(self, seats, rounds):
        return {claim: ballot.reached_by(seats) for claim, ballot in self.counts.items()
                if self.is_within(claim, rounds)}

    def is_within(self, claim, rounds):
        return self.age(claim) <= rounds or not self.counts_in_time

    def admitted(self):
        wide = self.counted_by(self.mesh.wide - self.hold_short_by, PROMISE + 2 * SPREAD)
        return merge(wide, self.named_by_over_f() if self.takes_named else {})

    def listed(self):
        counted = self.counted_by(self.mesh.certificate - self.list_short_by, OPEN)
        return {claim: mask for claim, mask in beyond(counted, self.history).items()
                if self.lists and self.mesh.can_fetch(self, claim)}

    def good_as_parent(self, claim):
        counted = self.counts[claim].reached_by(self.mesh.f + 1 - self.accept_short_by)
        is_open = self.is_within(claim, self.ballot_rounds)
        return super().good_as_parent(claim) | (counted if is_open else 0)

    def adoptable(self):
        """For each seat that has some, its tips which are too old to be listed, and proved here."""
        if not self.adopts or self.mesh.now % SPREAD:
            return []
        by_seat = ({tip: mask for tip, mask in beyond(vote.named, self.history).items()
                    if self.age(tip) > OPEN and not beyond({tip: mask}, self.certificates)
                    and self.mesh.can_fetch(self, tip)}
                   for vote in self.current_votes().values())
        return [tips for tips in by_seat if tips]

    def parents(self):
        adopted = self.mesh.random.choice(self.adoptable() or [{}])
        return merge(merge(super().parents(), self.listed()), adopted)

    def wants_join(self):
        return super().wants_join() or bool(self.listed() or self.adoptable())

    def is_overdue(self):
        waiting = beyond(self.last_listed, self.history) if self.hurries else {}
        for claim in self.endorsed:
            waiting = beyond(waiting, claim.parents)
        return bool(waiting) or super().is_overdue()

    def cut_vote(self):
        """The newest earlier history that fits, once one claim stands for all that it covers."""
        young = [ref for ref in newest_first(self.history) if self.age(ref[0]) <= PROMISE]
        for then in reversed(self.earlier) if self.names_earlier else ():
            for claim, mask in young:
                named = merge(beyond(then.named, claim.ancestry), {claim: mask})
                if self.size(named) <= ROOM:
                    dated = then if self.dates_earlier else self.earlier[-1]
                    return Vote(dated.as_of, dated.watermark, named)
        return super().cut_vote()

    def vote(self):
        self.last_listed = self.listed()
        self.earlier.append(Vote(self.mesh.now, self.watermark, dict(self.tips)))
        vote = super().vote()
        merge(self.counted, {claim: mask for claim, mask in self.certificates.items()
                             if self.is_within(claim, PROMISE + SPREAD)})
        self.counted = {claim: mask for claim, mask in self.counted.items()
                        if self.is_within(claim, PROMISE + 2 * SPREAD)}
        if self.second_round:
            vote.counted = self.in_turns("counted", self.counted)
        return vote
