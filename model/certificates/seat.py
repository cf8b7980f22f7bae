"""An honest seat without counts: whatever W - f seats vouch for is history. See cures.py."""
from collections import Counter, defaultdict

from values import (DEBT, FALSE, JOIN, LONG, MARGINAL, NEVER, OPEN, PROMISE, ROOM, SPREAD, Ballot,
                    Vote, beyond, is_long, merge, newest_first)


class Seat:
    says_cut = True  # a cut vote says so, and is never met
    joins_unwhole = True  # a seat that is not whole may make and endorse a join
    short_masks = False  # no mask is long
    proves_parents = False  # a parent's certificate, from the maker, is enough to endorse a claim
    waits_if_wiped = False  # nobody meets the vote of a wiped seat until that has been fresh
    watermark_awaits_names = True  # it goes only as far as W votes that are met, not just heard
    ballot_rounds = OPEN
    ceilings = ()  # see ceiling.py

    def __init__(self, number, mesh):
        self.number, self.mesh = number, mesh
        self.wipe()
        self.has_forgotten = False

    def wipe(self):
        self.history, self.covered, self.tips = {}, {}, {}
        self.certificates = {}
        self.found = {}  # by the round in which the evidence came
        self.findings = set()  # those of the history
        self.has_forgotten = True
        self.restart()

    def restart(self):
        """The disk has the evidence, the history and its tips' certificates."""
        self.certificates = {tip: self.certificates.get(tip, 0) for tip in self.tips}
        self.ballots = defaultdict(Ballot)
        self.endorsed = {}
        self.room_spent = Counter()
        self.newest, self.before, self.unmet, self.heard = {}, {}, {}, {}
        self.met, self.watermarks = {}, {}
        self.watermark = self.mesh_watermark = self.asked = NEVER
        self.joined = self.mesh.now

    def is_fresh(self):
        return self.mesh.now - self.mesh_watermark < PROMISE

    def is_whole(self):
        return self.mesh.now - self.joined > 1

    def age(self, claim):
        return self.mesh.now - claim.turn

    # What arrives

    def hear_claim(self, claim):
        self.endorsed.setdefault(claim, 0)

    def hear_certificates(self, refs):
        merge(self.certificates, refs)

    def served(self):
        return self.certificates

    def hear_vote(self, seat, vote, vouched):
        self.before[seat] = self.newest.get(seat)
        self.newest[seat], self.heard[seat] = vote, self.mesh.now
        for claim, mask in vouched.items():
            self.ballots[claim].add(seat, mask)

    def current_votes(self):
        return {seat: vote for seat, vote in self.newest.items()
                if self.mesh.now - self.heard[seat] < SPREAD}

    # The history

    def step(self):
        for claim, ballot in self.ballots.items():
            merge(self.certificates, {claim: ballot.reached_by(self.mesh.certificate)})
        for claim, mask in newest_first(beyond(self.admitted(), self.history)):
            if self.mesh.can_fetch(self, claim):
                self.hold(claim, mask)
        self.review()
        self.fetch()
        self.endorse()
        for claim in [each for each in self.ballots if self.is_closed(each)]:
            del self.ballots[claim]

    def is_closed(self, claim):
        return self.age(claim) > self.ballot_rounds and claim not in self.tips

    def admitted(self):
        """What may enter the history, with its ancestors."""
        return self.certificates

    def named_by_over_f(self):
        names = defaultdict(Ballot)
        for seat, vote in self.current_votes().items():
            for claim, mask in vote.named.items():
                names[claim].add(seat, mask)
        return {claim: ballot.reached_by(self.mesh.f + 1) & self.certificates.get(claim, 0)
                for claim, ballot in names.items()}

    def hold(self, claim, mask):
        news = beyond({**claim.ancestry, claim: mask}, self.history)
        merge(self.history, news)
        for each, bits in news.items():
            merge(self.covered, each.parents)
            self.findings.update(finding for finding, at in each.masks.items() if at & bits)
        self.tips = beyond({each: self.history[each] for each in [*self.tips, *news]}, self.covered)

    def end_overlap(self):
        """The outgoing roster certifies no longer. One tip without a certificate empties all."""
        self.certificates = {claim: mask & self.mesh.provable(claim)
                             for claim, mask in self.certificates.items()}
        self.ballots.clear()
        if beyond(self.tips, merge(dict(self.covered), self.certificates)):
            self.history, self.covered, self.tips, self.findings = {}, {}, {}, set()
            self.restart()

    # Freshness

    def review(self):
        now = self.mesh.now
        for seat, vote in self.newest.items():
            older = self.unmet.get(seat)
            if older and (self.meet(seat, older) or now - older.as_of > PROMISE):
                del self.unmet[seat]
            if self.meet(seat, vote):
                self.unmet.pop(seat, None)
            else:
                self.unmet.setdefault(seat, vote)
        touch = self.reached_by_wide(self.met)
        if now - touch > PROMISE:
            self.joined = now
        self.mesh_watermark = self.mesh_watermark_by(touch)
        self.has_forgotten &= not self.is_fresh()
        if self.is_whole():
            self.watermark = max(
                self.watermark, min([self.reach(touch)] + [self.found[each] - 1 for each in self.due()]))

    def reach(self, touch: int) -> int:
        """How far its own watermark may go."""
        return touch if self.watermark_awaits_names else self.reached_by_wide(self.heard) - 1

    def mesh_watermark_by(self, touch: int) -> int:
        return self.reached_by_wide(self.watermarks)

    def meet(self, seat, vote):
        if beyond(vote.named, self.history):
            return False
        self.met[seat] = max(self.met.get(seat, NEVER), vote.as_of)
        self.watermarks[seat] = max(self.watermarks.get(seat, NEVER), vote.watermark)
        return True

    def reached_by_wide(self, times):
        return self.reached_by(self.mesh.wide, times)

    def reached_by(self, seats: int, times: dict[int, int]) -> int:
        return sorted(times.values())[-seats] if len(times) >= seats else NEVER

    def fetch(self):
        """Asks up to four seats whose names stand still, or else one seat in 2 s."""
        known = merge(dict(self.history), self.served())
        ahead = [seat for seat, vote in self.current_votes().items()
                 if self.mesh.serves(seat, self) and beyond(vote.named, known)]
        self.mesh.random.shuffle(ahead)
        asked = [seat for seat in ahead if self.before[seat] and beyond(
            dict(self.before[seat].named.items() & self.newest[seat].named.items()), known)][:4]
        if not asked and self.mesh.now - self.asked >= SPREAD:
            asked = ahead[:1]
        for seat in asked:
            self.asked = self.mesh.now
            self.mesh.ask(self, seat, self.mesh.seats[seat].tips)

    # Claims and endorsements

    def due(self):
        return [finding for finding in self.found if finding not in self.findings]

    def bears_out(self, finding):
        if not self.is_whole():
            return finding == JOIN and self.joins_unwhole
        if finding == FALSE:
            return DEBT not in self.findings
        return finding in (JOIN, MARGINAL) or finding in self.found or finding in self.findings

    def lacking_parents(self, claim):
        lacking = beyond(claim.parents, self.history)
        return {parent: mask for parent, mask in lacking.items()
                if mask & ~self.history.get(parent, 0) & ~self.good_as_parent(parent)}

    def good_as_parent(self, claim):
        return self.certificates.get(claim, 0) if self.proves_parents else 0

    def endorse(self):
        self.endorsed = {claim: mask for claim, mask in self.endorsed.items()
                         if self.age(claim) <= PROMISE}
        for claim in self.endorsed:
            if not self.lacking_parents(claim):
                self.endorsed[claim] |= sum(
                    mask for finding, mask in claim.masks.items() if self.bears_out(finding))
            elif self.proves_parents and self.age(claim) == 2 and self.mesh.serves(claim.maker, self):
                self.mesh.ask(self, claim.maker, self.lacking_parents(claim))

    def parents(self):
        return dict(self.tips)

    def wants_join(self):
        old = {tip: mask for tip, mask in self.tips.items() if self.age(tip) > 2 * SPREAD}
        # A join takes three rounds. One in each of them would make the next pile.
        is_piled = self.size(old) > ROOM // 4 and self.mesh.now % (SPREAD + 1) == 0
        return is_piled or (self.proves_parents and bool(beyond(old, self.named_by_over_f())))

    def is_overdue(self):
        """Then more seats may claim, and about two of them do in each turn."""
        return any(self.mesh.now - self.found[finding] > SPREAD for finding in self.due())

    def claim(self):
        """The parents and findings of its claim, if it has one for its turn."""
        due = self.due() if self.is_whole() else []
        if due or (self.bears_out(JOIN) and self.wants_join()):
            return self.parents(), [JOIN] + due
        return None

    # Its vote

    def size(self, refs):
        return sum(LONG if not self.short_masks and is_long(mask) else 1 for mask in refs.values())

    def first_that_fit(self, refs):
        first = dict(refs[:ROOM])
        while self.size(first) > ROOM:
            first.popitem()
        return first

    def in_turns(self, kind, refs):
        """The claims that have had the least room go first. Ballots add the turns up."""
        said = self.first_that_fit(sorted(
            beyond(refs, self.history).items(),
            key=lambda ref: self.room_spent[kind, ref[0]] + self.size(dict([ref]))))
        for claim, mask in said.items():
            self.room_spent[kind, claim] += self.size({claim: mask})
        return said

    def cut_vote(self):
        tips = newest_first(self.tips)
        start = self.mesh.now // SPREAD % len(tips)
        return Vote(NEVER if self.says_cut else self.mesh.now,
                    named=self.first_that_fit(tips[start:] + tips[:start]))

    def vote(self):
        if self.size(self.tips) <= ROOM:
            vote = Vote(self.mesh.now, self.watermark, dict(self.tips))
        else:
            vote = self.cut_vote()
        if self.has_forgotten and self.waits_if_wiped:
            vote.as_of = vote.watermark = NEVER
        vote.endorsed = self.in_turns("endorsed", self.endorsed)
        return vote
