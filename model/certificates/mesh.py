"""The network, the turns and the judge. Only the judge and the liars see everything."""
from collections import Counter, defaultdict, deque
from random import Random

from values import DEBT, FALSE, NEVER, PROMISE, Ballot, Claim, Words, beyond, merge

RECOVERY = 2 * PROMISE  # how long W honest seats must be connected before all have to be fresh
TURNS_PER_ROUND = 2
VOLUNTEERS_PER_ROUND = 2 * TURNS_PER_ROUND


class Mesh:
    def __init__(self, rules, size, seed):
        self.random = Random(seed)
        self.now, self.size = 0, size
        self.f = (size - 1) // 5
        self.wide = (size + self.f) // 2 + 1
        self.certificate = self.wide - self.f
        self.seats = [rules(number, self) for number in range(size - self.f)]
        self.sides = [list(self.seats)]  # a seat on no side is down
        self.starved = []  # seats that get the honest seats' heartbeats, but not their claims
        self.loss = 0  # the share of heartbeats that a newer one overtakes
        self.liars_are_first = False  # in every turn
        self.overlap_end = NEVER
        self.signed, self.signed_before = defaultdict(Ballot), defaultdict(Ballot)
        self.words, self.words_before = Words(), Words()
        self.claims, self.votes, self.answers = [], {}, []
        self.due = {}
        self.held_by_fresh = deque(maxlen=PROMISE)
        self.calm_since = 0
        self.violations = {}  # by the round in which each first showed
        self.figures = Counter()

    # Faults

    def connect(self, *sides):
        self.sides = [list(side) for side in sides]
        self.calm_since = self.now

    def restart(self, seats, wiped=False):
        for seat in seats:
            if wiped:
                seat.wipe()
            else:
                seat.restart()
            self.votes.pop(seat.number, None)
        self.calm_since = self.now

    def change_roster(self):
        """The harshest change: 10 s from now, no signature made so far counts."""
        self.signed_before, self.signed = self.signed, defaultdict(Ballot)
        self.words_before, self.words = self.words, Words()
        self.overlap_end = self.now + PROMISE

    # What seats and liars can do

    def find(self, finding, seats):
        for seat in seats:
            seat.found.setdefault(finding, self.now)
        if len(seats) >= self.certificate:
            self.due.setdefault(finding, self.now)

    def new_claim(self, maker, parents, findings):
        self.claims.append(Claim(len(self.claims), self.now, maker, parents, findings))
        return self.claims[-1]

    def provable(self, claim):
        """The findings that have a certificate if the liars sign too."""
        honest = self.certificate - self.f
        return self.signed[claim].reached_by(honest) | self.signed_before[claim].reached_by(honest)

    def certifiable(self, claim):
        """As provable, where a certificate takes counts."""
        honest = self.wide - self.f, self.certificate - self.f
        return self.words.certify(claim, *honest) | self.words_before.certify(claim, *honest)

    def serves(self, number, asker):
        return number < len(self.seats) and asker not in self.starved and any(
            asker in side and self.seats[number] in side for side in self.sides)

    def can_fetch(self, seat, claim):
        return seat not in self.starved or all(
            each.maker >= len(self.seats) or each in seat.history or each in seat.endorsed
            for each in [claim, *claim.ancestry])

    def ask(self, asker, number, claims):
        held = self.seats[number].served()
        refs = beyond({claim: held.get(claim, 0) for claim in claims}, asker.served())
        if not self.loss and self.now - self.calm_since >= RECOVERY:
            self.forbid("fetches", any(self.now - claim.turn < RECOVERY for claim in refs))
        self.answers.append((asker, refs))

    # One round

    def step(self, liars):
        self.now += 1
        answers, self.answers = self.answers, []
        for asker, refs in answers:
            asker.hear_certificates(refs)
        if self.now == self.overlap_end:
            self.signed_before.clear()
            self.words_before = Words()
            for seat in self.seats:
                seat.end_overlap()
        liars.step()
        makers = [] if self.liars_are_first else self.random.sample(range(self.size), TURNS_PER_ROUND)
        for side in self.sides:
            self.gossip(side)
            for seat in side:
                seat.step()
            for seat in side:
                volunteers = self.random.randrange(self.size) < VOLUNTEERS_PER_ROUND
                if seat.number in makers or (volunteers and seat.is_overdue()):
                    self.take_turn(seat, side)
        self.votes = {seat.number: seat.vote() for side in self.sides for seat in side}
        for number, vote in self.votes.items():
            self.words.add(number, vote)
            for claim, mask in vote.vouched().items():
                self.signed[claim].add(number, mask)
        self.judge()

    def gossip(self, side):
        for sender in side:
            # The evidence of a debt expires, and then only the history has it.
            if DEBT in sender.findings:
                sender.found.pop(DEBT, None)
            if vote := self.votes.get(sender.number):
                vouched = vote.vouched()
                for seat in side:
                    if seat is sender or self.random.random() >= self.loss:
                        seat.hear_vote(sender.number, vote, vouched)
        self.share_findings(side)

    def share_findings(self, side: list) -> None:
        for finding in {each: None for seat in side for each in seat.found if each != DEBT}:
            self.find(finding, side)

    def take_turn(self, maker, side):
        if content := maker.claim():
            claim = self.new_claim(maker.number, *content)
            for seat in side:
                if self.can_fetch(seat, claim):
                    seat.hear_claim(claim)

    def judge(self):
        fresh = [seat for side in self.sides for seat in side if seat.is_fresh()]
        due = {finding for finding, since in self.due.items() if self.now - since >= PROMISE}
        self.forbid("false", any(FALSE in seat.findings for seat in self.seats))
        self.forbid("lacks", any(due - seat.findings for seat in fresh))
        for side in self.sides:
            if len(side) >= self.wide:
                self.judge_connected([seat for seat in side if seat not in self.starved])
        held = {}
        for seat in fresh:
            merge(held, seat.tips)
        self.held_by_fresh.append(held)

    def judge_connected(self, seats):
        calm = self.now - self.calm_since
        for seat in seats:
            if not seat.is_fresh():
                self.note_most("last stale", calm)
            if calm >= RECOVERY:
                self.note_most("lag", min(PROMISE, self.now - seat.mesh_watermark))
                self.note_most("tips", len(seat.tips))
                self.forbid("stale", not seat.is_fresh())
                self.forbid("cut", self.votes[seat.number].as_of == NEVER)
            if calm >= RECOVERY + PROMISE and seat.is_fresh():
                self.forbid("differs", beyond(self.held_by_fresh[0], seat.history))

    def forbid(self, violation, happened):
        if happened:
            self.violations.setdefault(violation, self.now)

    def note_most(self, figure, value):
        self.figures[figure] = max(self.figures[figure], value)
