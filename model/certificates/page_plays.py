"""Plays in which evidence is pages, and liars, cuts and wipes keep acknowledged ones apart."""
from ceiling import LIFE, Page, PagedMesh
from liars import Liars
from mesh import RECOVERY
from values import PROMISE, SPREAD


class PagePlay:
    def __init__(self, rules: type, size: int, seed: int) -> None:
        self.mesh = PagedMesh(rules, size, seed)
        self.liars = Liars(self.mesh)
        self.seats, self.random = self.mesh.seats, self.mesh.random
        self.page_rate = 0.5 if seed % 2 else 0
        self.run(3 * SPREAD)

    def run(self, rounds: int) -> None:
        for _ in range(rounds):
            for author in self.liars.some(int(self.random.random() < self.page_rate)):
                self.mesh.write(author.number, None, [author])
            self.mesh.step(self.liars)

    def accuse(self, prefix: str, author: int, audience: list) -> Page:
        return self.mesh.write(author, prefix, [self.seats[author], *audience])

    def only_wide(self) -> None:
        self.mesh.connect(self.seats[:self.mesh.wide])

    def split_quorum(self, ways: int, prefix: str = "split") -> None:
        """Each page gets its receipts, in all groups but one, and no group has every page."""
        groups = [self.seats[first::ways] for first in range(ways)]
        self.mesh.divide(*groups)
        self.liars.feign_watermarks = True
        for author in range(self.mesh.f + 1):
            self.accuse(prefix, author, [seat for index, group in enumerate(groups) for seat in group
                                         if index != (author + 1) % ways])
        self.run(SPREAD)

    def heal(self) -> None:
        self.liars.feign_watermarks = False
        self.mesh.unserved.clear()
        self.mesh.connect(self.seats)
        self.mesh.divide(self.seats)
        self.run(2 * RECOVERY)

    def unseen_quorum(self) -> list[Page]:
        """All stop as a quorum is acknowledged, before anyone has claimed it."""
        pages = [self.accuse("unseen", author, self.seats) for author in range(self.mesh.f + 1)]
        for seat in self.seats:
            self.mesh.collect_receipts(seat)
        self.mesh.restart(self.seats)
        self.liars.feign_watermarks = True
        return pages

    def wipe_data(self, seats: list) -> None:
        """The claims beside the key stay, so nobody has forgotten."""
        self.mesh.restart(seats, wiped=True)
        for seat in seats:
            seat.has_forgotten = False

    # Pages that liars keep apart

    def three_ways(self) -> None:
        self.split_quorum(3)
        self.run(RECOVERY)
        self.heal()

    def three_ways_and_silence(self) -> None:
        """The liars carry nothing for a while, and all restart meanwhile."""
        self.split_quorum(3)
        self.mesh.connect(*self.mesh.groups)
        self.run(RECOVERY)
        self.mesh.restart(self.seats)
        self.mesh.connect(self.seats)
        self.run(RECOVERY)
        self.heal()

    def three_ways_for_a_life(self) -> None:
        self.split_quorum(3)
        self.run(LIFE + RECOVERY)
        self.heal()

    def fewest_receipts(self) -> None:
        """The deciding page is at just the seats that acknowledge it, and those lack the others."""
        count = self.mesh.wide - self.mesh.f
        few, rest = self.seats[:count], self.seats[count:]
        self.mesh.divide(few, rest)
        self.liars.feign_watermarks = True
        self.accuse("split", 0, few)
        for author in range(1, self.mesh.f + 1):
            page = self.accuse("split", author, self.seats)
            for seat in self.seats:
                self.mesh.collect_receipts(seat)
            for seat in few:
                seat.pages.discard(page)
        self.run(RECOVERY)

    # Pages that wipes take

    def wiped_receipts(self) -> None:
        """One seat keeps its disk, and is away."""
        self.unseen_quorum()
        self.wipe_data(self.seats[1:])
        self.mesh.connect(self.seats[1:])
        self.run(RECOVERY // 2 + PROMISE - 1)
        self.heal()

    def slow_refill(self) -> None:
        pages = self.unseen_quorum()
        self.wipe_data(self.seats[1:])
        self.seats[0].pages.discard(pages[0])
        self.seats[0].found.clear()
        self.seats[1].pages.add(pages[0])
        self.mesh.unserved = set(pages)
        self.run(2 * RECOVERY)
        self.heal()

    def all_wiped(self) -> None:
        self.unseen_quorum()
        self.wipe_data(self.seats)
        self.heal()

    def lost_page(self) -> None:
        """A liar shows a page to one seat, which is needed for W and loses its disk."""
        self.only_wide()
        self.mesh.write(self.liars.numbers[0], None, self.seats[:1])
        self.mesh.collect_receipts(self.seats[0])
        self.wipe_data(self.seats[:1])
        self.mesh.liars_deny = False
        self.run(RECOVERY + PROMISE)

    def lost_page_given_up(self) -> None:
        self.liars.moves.append(lambda: self.mesh.now == 3 * SPREAD + PROMISE and self.seats[0].give_up())
        self.lost_page()

    # Liars against the ceiling itself

    def skipped_page(self) -> None:
        self.only_wide()
        for audience in ([], self.seats):
            self.mesh.write(self.liars.numbers[0], None, audience)
        self.run(RECOVERY + PROMISE)

    def dripped_pages(self) -> None:
        """Each round every liar shows a new page to one seat, and lists pages that nobody has."""
        self.only_wide()
        self.mesh.liars_ceiling = (1000,) * self.mesh.size
        self.liars.moves.append(
            lambda: [self.mesh.write(liar, None, self.liars.some(1)) for liar in self.liars.numbers])
        self.run(RECOVERY + 2 * PROMISE)

    def mixed(self) -> None:
        """Random cuts of pages, restarts and wipes, each with a quorum that is kept apart."""
        self.mesh.loss = self.random.choice([0, 0.05])
        self.mesh.liars_ceiling = self.random.choice([(0,) * self.mesh.size, (1000,) * self.mesh.size])
        for turn in range(3):
            self.split_quorum(self.random.choice([2, 3, 4]), f"split {turn}")
            self.mesh.connect(*self.random.choice([self.mesh.groups, [self.seats]]))
            self.mesh.restart(self.liars.some(self.random.choice([0, 1, len(self.seats)])))
            self.mesh.restart(self.liars.some(self.random.choice([0, 1])), wiped=True)
            self.run(self.random.randrange(1, PROMISE))
            self.mesh.connect(self.seats)
            self.run(self.random.randrange(1, RECOVERY))
        self.heal()
