"""Two ways to keep a late certificate out of the history. See journal/late-certificates.md."""
from collections import defaultdict, deque

from seat import Seat
from values import (COUNTED, OPEN, PROMISE, ROOM, SPREAD, Ballot, Vote, Words, beyond, is_long,
                    merge, newest_first)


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
    """The rules of docs/protocol.md. Here `certificates` are only what a seat has seen to be true.

    Over f counts make a good parent, W - f a parent that a maker lists, and W a certificate.
    Liars move a count by f at most. So what one seat holds, every maker lists, and what one maker
    lists, every seat accepts. Each step also stays open for longer than the one above it.
    """

    waits_if_wiped = True
    fetches = True  # or no certificate is asked for, which in a large mesh would help little
    hurries = True  # a join that has waited is overdue, as a block would be
    lists = True  # a maker lists more than its own tips
    names_earlier = True  # a vote that is too long names an earlier history
    hold_short_by = list_short_by = accept_short_by = 0  # each moves one of the three counts
    ballot_rounds = OPEN + PROMISE

    def restart(self):
        super().restart()
        self.counted, self.sent, self.raised, self.uneven = {}, {}, {}, {}
        self.words = Words()
        self.earlier = deque(maxlen=PROMISE)

    def hear_vote(self, seat, vote, vouched):
        super().hear_vote(seat, vote, vouched)
        self.words.add(seat, vote)

    def hear_certificates(self, refs):
        """A real one brings the honest counts with it. Any other stands for liars' heartbeats."""
        super().hear_certificates(refs)
        real = {claim: mask & self.mesh.certifiable(claim) for claim, mask in refs.items()}
        for claim in beyond(real, self.history):
            self.raised[claim] = self.mesh.now
            for seat, mask in self.mesh.words.counts[claim].by_seat.items():
                self.words.counts[claim].add(seat, mask)
        merge(self.sent, real)

    def served(self):
        return self.history

    def fetch(self):
        if self.fetches:
            super().fetch()

    def end_overlap(self):
        self.sent = {}
        super().end_overlap()

    def open_for(self, rounds):
        return [claim for claim in {**self.ballots, **self.raised}
                if self.mesh.now - self.raised.get(claim, claim.turn) <= rounds]

    def admitted(self):
        wide = self.mesh.wide - self.hold_short_by
        self.sent = beyond(self.sent, self.history)
        return merge(dict(self.sent), {claim: self.words.certify(claim, wide, self.mesh.certificate)
                                       for claim in self.open_for(self.ballot_rounds)})

    def listed(self):
        seats = self.mesh.certificate - self.list_short_by
        return {claim: self.words.counts[claim].reached_by(seats) for claim in self.open_for(OPEN)
                if self.lists}

    def good_as_parent(self, claim):
        counted = self.words.counts[claim].reached_by(self.mesh.f + 1 - self.accept_short_by)
        return self.certificates.get(claim, 0) | counted

    def parents(self):
        return merge(super().parents(), {
            claim: mask for claim, mask in beyond(self.listed(), self.history).items()
            if self.mesh.can_fetch(self, claim)})

    def wants_join(self):
        return super().wants_join() or (self.is_whole() and self.is_uneven())

    def is_overdue(self):
        return super().is_overdue() or (self.hurries and self.is_uneven())

    def is_uneven(self):
        return any(since < self.mesh.now - 1 for since in self.uneven.values())

    def in_turns(self, kind, refs):
        """The newest first, and short masks before the older long ones."""
        said = self.history if self.size(self.tips) <= ROOM else self.covered
        waiting = newest_first(beyond(refs, said))
        return self.first_that_fit(waiting[:1] + sorted(waiting[1:], key=lambda it: is_long(it[1])))

    def cut_vote(self):
        """The newest earlier history that fits, once one claim stands for all that it covers."""
        young = [ref for ref in newest_first(self.history) if self.age(ref[0]) <= PROMISE]
        for then in reversed(self.earlier) if self.names_earlier else ():
            for claim, mask in young:
                named = merge(beyond(then.named, claim.ancestry), {claim: mask})
                if self.size(named) <= ROOM:
                    return Vote(then.as_of, then.watermark, named)
        return super().cut_vote()

    def vote(self):
        self.uneven = {claim: self.uneven.get(claim, self.mesh.now)
                       for claim, mask in beyond(self.listed(), self.covered).items()
                       if mask & ~self.words.names[claim].reached_by(self.mesh.wide)}
        self.earlier.append(Vote(self.mesh.now, self.watermark, dict(self.tips)))
        vote = super().vote()
        merge(self.counted, self.within(self.certificates, COUNTED))
        self.counted = self.within(self.counted, COUNTED + SPREAD)
        vote.counted = self.in_turns("counted", self.counted)
        return vote

    def within(self, refs, rounds):
        return {claim: mask for claim, mask in refs.items() if self.age(claim) <= rounds}
