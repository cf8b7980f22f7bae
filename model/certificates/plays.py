"""What happens to the mesh. Each play begins after a calm start, and the seed picks the rest."""
from liars import Liars
from mesh import RECOVERY, Mesh
from values import DEBT, FALSE, MARGINAL, OPEN, PROMISE, SPREAD


class Play:
    def __init__(self, rules, size, seed):
        self.mesh = Mesh(rules, size, seed)
        self.liars = Liars(self.mesh)
        self.seats, self.random = self.mesh.seats, self.mesh.random
        self.block_rate = 0.3 if seed % 2 else 0  # a quiet mesh makes no claims that would heal it
        self.run(2 * SPREAD)

    def run(self, rounds):
        for _ in range(rounds):
            if self.random.random() < self.block_rate:
                self.mesh.find(f"block {self.mesh.now}", self.random.choice(self.mesh.sides))
            self.mesh.step(self.liars)

    def sink_liars(self):
        self.mesh.find(DEBT, self.mesh.sides[0])
        self.run(PROMISE)

    def hoard(self, count, per_round=1):
        """Half certified claims, whose time has run out."""
        claims = []
        while len(claims) < count:
            claims += [self.liars.bait() for _ in range(per_round)]
            self.run(1)
        self.run(OPEN)
        return claims

    def only_wide(self):
        """Just W honest seats run, so that each one's vote is needed."""
        self.mesh.connect(self.seats[:self.mesh.wide])

    # Liars alone

    def silence(self):
        self.only_wide()
        self.sink_liars()
        self.run(2 * RECOVERY)

    def vote_drip(self):
        claims = self.hoard(3)
        self.liars.moves.append(lambda: self.liars.drip(claims, padded=True))
        self.run(3 * PROMISE)

    def short_drip(self):
        claims = self.hoard(1)
        self.liars.moves.append(lambda: self.liars.drip(claims, padded=False))
        self.run(3 * PROMISE)

    def even_drip(self):
        """The control of short_drip: all seats get the same finding."""
        claim, = self.hoard(1)
        for index in range(3 * PROMISE):
            for seat in self.seats:
                self.liars.complete(seat, claim, 1 << index)
            self.run(1)

    def burst(self):
        """Hundreds of old certificates come at once, just before a block."""
        self.liars.push(self.hoard(200, per_round=25), self.seats)
        self.mesh.find("block", self.seats)
        self.run(RECOVERY)

    def crowd(self):
        """W - f seats vouch for an old claim. The others' room is full of newer certificates."""
        target, *newer = self.hoard(5)
        group = self.liars.some(self.mesh.certificate)

        def move():
            for seat in self.seats:
                self.liars.vouch(seat, target, self.liars.private(seat, padded=False))
                if seat in group:
                    self.liars.complete(seat, target, target.all)
                else:
                    for claim in newer:
                        self.liars.complete(seat, claim, 1 << seat.number)

        self.liars.moves.append(move)
        self.run(3 * PROMISE)

    def split(self, claims_per_round=1, padded=True, sizes=None):
        self.only_wide()
        self.liars.keep_splitting(claims_per_round, padded, sizes)
        self.run(RECOVERY + 3 * PROMISE)

    def lossy_split(self):
        self.mesh.loss = 0.1
        self.split()

    def poison(self):
        """Only f honest seats get each certificate, and the liars vouch for it to each maker."""
        self.split(sizes=[self.mesh.f])

    def private_tips(self):
        self.split(sizes=[self.mesh.certificate])

    def quiet_stolen_turns(self):
        self.block_rate = 0
        self.stolen_turns()

    def stolen_turns(self):
        self.mesh.liars_are_first = True
        self.private_tips()

    def flood(self):
        """Liars have many turns, as when a block is overdue, and each claim makes private tips."""
        self.split(claims_per_round=6, padded=False, sizes=[self.mesh.certificate])

    # Liars, and seats that lack the debt

    def cut_vote(self):
        """Seats that were down get no honest claim, while long tips fill the others' votes."""
        # With the liars the rest must be W, or the debt is never part of any history.
        count = min(self.mesh.certificate - self.mesh.f, self.mesh.size - self.mesh.wide)
        late, rest = self.seats[:count], self.seats[count:]
        self.liars.feign_watermarks = True
        self.liars.moves.append(lambda: self.liars.push(self.honest_claims(), rest))
        self.mesh.connect(rest)
        self.sink_liars()
        claims = self.hoard(3)
        self.mesh.restart(late)
        self.mesh.starved = late
        self.mesh.connect(self.seats)
        self.liars.moves.append(lambda: self.liars.drip(claims, padded=True))
        self.run(1)
        for seat in late:
            for claim in claims:
                self.liars.complete(seat, claim, claim.all & ~2)
        self.liars.keep_lying(late)
        self.run(3 * PROMISE)

    def honest_claims(self):
        return [claim for claim in self.mesh.claims[-PROMISE:] if claim.maker < len(self.seats)]

    def wiped_island(self):
        self.sink_liars()
        island = self.seats[:self.mesh.certificate]
        self.mesh.restart(island, wiped=True)
        self.mesh.connect(island, self.seats[len(island):])
        self.liars.feign_watermarks = True
        self.liars.keep_lying(island)
        self.run(RECOVERY)

    def fooled_seat(self):
        """One honest seat bears out the false block, as it might on weights a moment old."""
        self.sink_liars()
        seat, bears_out = self.seats[0], self.seats[0].bears_out
        seat.bears_out = lambda finding: finding == FALSE or bears_out(finding)
        lie = self.liars.bait([seat], [FALSE])
        self.liars.moves.append(lambda: self.liars.push([lie], self.seats))
        self.run(SPREAD)
        self.liars.bait(self.seats, [MARGINAL], {lie: lie.all})
        self.run(PROMISE)

    # Liars and faults

    def falls_behind(self):
        """One seat gets no more honest claims, while the others' votes name earlier histories."""
        self.liars.feign_watermarks = True
        self.liars.keep_splitting(4, padded=True, sizes=[self.mesh.certificate])
        self.run(OPEN)
        self.mesh.find("block", self.seats)
        self.mesh.starved = self.seats[:1]
        self.run(RECOVERY)

    def restart_all(self):
        """All stop while each holds tips of its own, and the liars go on."""
        self.sink_liars()
        self.liars.keep_splitting(1, padded=True, sizes=[self.mesh.certificate])
        self.run(PROMISE + self.random.randrange(PROMISE))
        self.mesh.connect([])
        self.run(OPEN + PROMISE)
        self.mesh.restart(self.seats)
        self.mesh.connect(self.seats)
        self.run(2 * RECOVERY)

    def one_disk(self):
        """One seat alone has the debt in its history when all stop."""
        keeper, others = self.seats[0], self.seats[1:]
        self.sink_liars()
        self.mesh.connect([])
        self.run(OPEN + PROMISE)
        self.mesh.restart([keeper])
        self.mesh.restart(others, wiped=True)
        for seat in others:
            seat.has_forgotten = False  # the operator's word, which voids what was due
        self.mesh.due.clear()
        self.mesh.connect(self.seats)
        self.run(2 * RECOVERY)

    def decoys(self):
        """As restart_all, and the liars name old tips too, so that makers adopt theirs."""
        claims = self.hoard(1)
        self.liars.moves.append(lambda: self.liars.drip(claims, padded=False))
        self.restart_all()

    def late_seat(self):
        self.mesh.connect(self.seats[1:])
        self.sink_liars()
        self.run(OPEN)
        self.mesh.restart(self.seats[:1], wiped=True)
        self.mesh.connect(self.seats)
        self.run(RECOVERY + SPREAD)

    def under_wide(self):
        """W - f honest seats depend on the liars, who let only some reach W. Then the cut heals."""
        self.sink_liars()
        count = self.mesh.certificate
        self.mesh.connect(self.seats[:count])
        self.liars.feign_watermarks = True
        self.liars.keep_splitting(1, padded=True, sizes=[count])
        self.run(OPEN + 2 * PROMISE)
        self.liars.feign_watermarks = False
        self.mesh.connect(self.seats)
        self.run(2 * RECOVERY)

    def new_roster(self):
        """Old certificates come in the last moment in which they count."""
        self.sink_liars()
        claims = self.hoard(1)
        self.mesh.change_roster()
        self.run(PROMISE - 2)
        self.liars.moves.append(lambda: self.liars.drip(claims, padded=False))
        self.run(RECOVERY)

    def split_roster(self):
        self.liars.keep_splitting(1, padded=True)
        self.new_roster()

    def mixed(self):
        """Random cuts, restarts and up to f wipes, under all the liars' moves. Then it heals."""
        self.sink_liars()
        claims = self.hoard(3)
        self.mesh.loss = self.random.choice([0, 0.05])
        self.liars.moves.append(lambda: self.liars.drip(claims, padded=True))
        self.liars.keep_splitting(1, padded=self.random.random() < 0.5)
        self.liars.keep_lying(self.seats)
        fragile = self.liars.some(self.mesh.f)
        for _ in range(4):
            order = self.random.sample(self.seats, len(self.seats))
            at = self.random.randrange(len(order))
            self.mesh.connect(order[:at], order[at:])
            self.mesh.restart(self.liars.some(self.random.choice([0, 1, len(order)])))
            self.mesh.restart([seat for seat in fragile if self.random.random() < 0.3], wiped=True)
            self.liars.feign_watermarks = self.random.random() < 0.5
            self.run(self.random.randrange(1, OPEN))
        self.liars.feign_watermarks = False
        self.mesh.connect(self.seats)
        self.run(2 * RECOVERY)
