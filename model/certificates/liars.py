"""The f liars. They act as one, hear every vote, cross every cut, and forge no signature."""
from values import COUNTED, FALSE, MARGINAL, NEVER, OPEN, PROMISE, SPREAD, Vote, merge

FINDINGS = 2048
LAST = 1 << FINDINGS - 1


class Liars:
    def __init__(self, mesh):
        self.mesh = mesh
        self.numbers = range(len(mesh.seats), mesh.size)
        self.moves = []  # each is called in every round
        self.feign_watermarks = False  # or else their votes help nobody to be fresh
        self.votes = {}

    def step(self):
        as_of = self.mesh.now if self.feign_watermarks else NEVER
        self.votes = {seat: Vote(as_of, as_of) for side in self.mesh.sides for seat in side}
        for seat, vote in self.votes.items():
            vote.ceiling_times = dict.fromkeys(seat.ceilings, as_of)
        for move in self.moves:
            move()
        for seat, vote in self.votes.items():
            vouched = vote.vouched()
            for number in self.numbers:
                seat.hear_vote(number, vote, vouched)

    def some(self, count):
        running = [seat for side in self.mesh.sides for seat in side]
        return self.mesh.random.sample(running, min(count, len(running)))

    def bait(self, audience=None, findings=(MARGINAL,) * FINDINGS, parents=()):
        """Shows a claim to some seats: by default so many that only the liars' votes are missing."""
        claim = self.mesh.new_claim(self.numbers[0], dict(parents), findings)
        for seat in audience or self.some(self.mesh.certificate - self.mesh.f):
            seat.hear_claim(claim)
        return claim

    def complete(self, seat, claim, mask):
        if seat in self.votes:
            seat.hear_certificates({claim: mask & self.mesh.provable(claim)})

    def vouch(self, seat, claim, mask):
        """To name is the strongest word, but a vote that is to be met can name nothing unknown."""
        if vote := self.votes.get(seat):
            merge(vote.counted if self.feign_watermarks else vote.named, {claim: mask})

    def private(self, seat, padded):
        """Another finding for each seat and round. With the last one too, its mask is long."""
        index = 2 + (self.mesh.now * len(self.mesh.seats) + seat.number) % (FINDINGS // 2)
        return 1 << index | (LAST if padded else 0)

    def drip(self, claims, padded):
        for seat in self.votes:
            for claim in claims:
                self.complete(seat, claim, self.private(seat, padded))
                self.vouch(seat, claim, self.private(seat, padded))

    def push(self, claims, seats):
        for seat in seats:
            for claim in claims:
                self.complete(seat, claim, claim.all)
                self.vouch(seat, claim, claim.all)

    def keep_lying(self, audience):
        """Claims the false block again and again, and certifies it if they can."""
        claims = []

        def move():
            if self.mesh.now % SPREAD == 0:
                claims.append(self.bait(audience, [FALSE]))
            self.push(claims[-PROMISE:], self.mesh.seats)

        self.moves.append(move)

    def keep_splitting(self, claims_per_round, padded, sizes=None):
        """Brings new claims to just under a count, and tips each over it at some seats.

        A group gets the certificate, at once or near a deadline. From then on the liars vouch to
        each seat for other findings. Half the claims build on one seat's tips.
        """
        mesh, plans = self.mesh, []
        sizes = sizes or [1, mesh.f, mesh.f + 1, mesh.certificate - 1, mesh.certificate, mesh.wide - 1]
        delays = [2, 2, 2, PROMISE, COUNTED - 1, COUNTED, COUNTED, OPEN]

        def move():
            for _ in range(claims_per_round):
                parents = mesh.random.choice([{}, mesh.random.choice(mesh.seats).tips])
                plans.append((self.bait(parents=parents), mesh.now + mesh.random.choice(delays),
                              self.some(mesh.random.choice(sizes))))
            for claim, start, group in plans:
                if mesh.now == start:
                    for seat in group:
                        self.complete(seat, claim, claim.all)
                elif start < mesh.now <= start + SPREAD:
                    for seat in self.votes:
                        self.vouch(seat, claim, self.private(seat, padded))

        self.moves.append(move)
