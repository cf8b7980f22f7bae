"""Pages, receipts and the ceiling, on top of claims. See docs/protocol/freshness.md.

A page is (log, number). A ceiling is a tuple with a page number for each log.
"""
from collections import defaultdict
from dataclasses import dataclass

from cures import CountingSeat
from mesh import TURNS_PER_ROUND, Mesh
from values import NEVER, PROMISE, Vote

LIFE = 8 * PROMISE
Page = tuple[int, int]
Ceiling = tuple[int, ...]


@dataclass
class Written:
    stamp: int
    prefix: str | None
    acknowledged: int | None = None


class CeilingSeat(CountingSeat):
    """The rules of docs/protocol/freshness.md. Each switch below breaks one."""

    has_ceiling = True
    times_short_by = watermarks_short_by = 0  # from W ceiling times, and from f + 1 watermarks
    gives_up_short_by = 0  # from all the seats that must lack a page
    keeps_receipts = True  # across a wipe
    refill_patience = None  # after so many rounds a missing page passes for tallied
    receipts_beyond_gaps = False
    expires_by_clock = False
    dates_findings = True  # by the covered time before their pages came, or else by the clock

    def __init__(self, number: int, mesh: "PagedMesh") -> None:
        self.marks = [0] * mesh.size
        super().__init__(number, mesh)

    def wipe(self) -> None:
        self.pages: set[Page] = set()
        if not self.keeps_receipts:
            self.marks = [0] * self.mesh.size
        super().wipe()

    def restart(self) -> None:
        super().restart()
        self.receipted_at: dict[Page, int] = {}  # one from before the start is older than all
        self.given_up = [0] * self.mesh.size
        self.ceilings: dict[Ceiling, int] = {}
        self.stated: dict[int, dict[Ceiling, int]] = defaultdict(dict)
        self.ceiling_times: dict[int, int] = {}
        self.owed_since: dict[str, int] = {}
        self.covered_until = self.horizon = NEVER
        self.started = self.mesh.now

    # Pages

    def awaits(self, page: Page) -> bool:
        log, number = page
        written = self.mesh.written.get(page)
        if page in self.pages or number <= self.given_up[log]:
            return False
        if written and self.refill_patience:
            return self.mesh.now - max(self.started, written.stamp) < self.refill_patience
        return not written or written.stamp >= self.horizon

    def last_without_gap(self, log: int) -> int:
        last, number = 0, 1
        while not self.awaits((log, number)):
            last = number if (log, number) in self.pages else last
            number += 1
        return last

    def give_receipt(self, page: Page) -> bool:
        log, number = page
        if page not in self.pages or (number > self.marks[log] + 1 and not self.receipts_beyond_gaps):
            return False
        if number > self.marks[log]:
            self.marks[log] = number
            self.receipted_at[page] = self.mesh.now
        return True

    def give_up(self) -> None:
        """The operator's word."""
        self.given_up = list(self.marks)

    def give_up_what_all_lack(self) -> None:
        for log, mark in enumerate(self.marks):
            lacking = {(log, number) for number in range(1, mark + 1) if self.awaits((log, number))}
            if lacking and self.mesh.deny_having(self, lacking) >= self.mesh.size - self.gives_up_short_by:
                self.given_up[log] = mark

    def tally(self) -> None:
        accusers = defaultdict(set)
        for page in self.pages:
            written = self.mesh.written[page]
            if written.prefix and written.stamp >= self.horizon:
                accusers[written.prefix].add(page[0])
        for prefix in sorted(accusers):
            if len(accusers[prefix]) > self.mesh.f:
                self.found.setdefault(prefix, self.mesh.now)
                self.owed_since.setdefault(prefix, self.covered_until)

    # Ceilings

    def holds(self, ceiling: Ceiling) -> bool:
        return not any(self.awaits((log, number))
                       for log, last in enumerate(ceiling) for number in range(1, last + 1))

    def time_of(self, ceiling: Ceiling) -> int:
        """Until then this seat gave no receipt beyond the ceiling."""
        beyond = [(log, number) for log, last in enumerate(ceiling)
                  for number in range(last + 1, self.marks[log] + 1)]
        return min([self.mesh.now] + [
            self.receipted_at.get(page, NEVER) - 1 for page in beyond
            if self.awaits(page) or (page in self.pages and self.mesh.written[page].stamp >= self.horizon)])

    def make_ceiling(self) -> Ceiling | None:
        ceiling = tuple(self.last_without_gap(log) for log in range(self.mesh.size))
        return ceiling if self.time_of(ceiling) == self.mesh.now else None

    def hear_ceiling(self, ceiling: Ceiling) -> None:
        self.ceilings.pop(ceiling, None)
        self.ceilings[ceiling] = self.mesh.now

    def hear_vote(self, seat: int, vote: Vote, vouched: dict) -> None:
        super().hear_vote(seat, vote, vouched)
        self.stated[seat].update(vote.ceiling_times)

    def vote(self) -> Vote:
        vote = super().vote()
        held = [each for each in self.ceilings if self.holds(each)]
        named = sorted(held, key=self.time_of)[-1:]
        named += list(self.ceilings)[len(named) - 2:]
        vote.ceiling_times = {each: self.time_of(each) for each in named}
        return vote

    # Freshness

    def review(self) -> None:
        now = self.mesh.now
        self.horizon = max(self.horizon, (now if self.expires_by_clock else self.mesh_watermark) - LIFE)
        self.give_up_what_all_lack()
        self.tally()
        self.ceilings = {each: at for each, at in self.ceilings.items() if now - at <= PROMISE}
        held = {each for each in self.ceilings if self.holds(each)}
        for seat, stated in self.stated.items():
            self.stated[seat] = {each: time for each, time in stated.items() if now - time <= PROMISE}
            self.ceiling_times[seat] = max(
                [self.ceiling_times.get(seat, NEVER)] + [stated[each] for each in held & stated.keys()])
        self.covered_until = self.reached_by(self.mesh.wide - self.times_short_by, self.ceiling_times)
        super().review()

    def reach(self, touch: int) -> int:
        if not self.has_ceiling:
            return touch
        return min([touch, self.covered_until] + [
            self.owed_since.get(each, NEVER) for each in self.due() if self.dates_findings])

    def mesh_watermark_by(self, touch: int) -> int:
        if not self.has_ceiling:
            return super().mesh_watermark_by(touch)
        return min(touch, self.reached_by(self.mesh.f + 1 - self.watermarks_short_by, self.watermarks))


class PagedMesh(Mesh):
    """Heartbeats, claims and ceilings cross the cuts between `groups`, since liars carry them.

    Pages spread only within a group. The judge adds `hidden`.
    """

    def __init__(self, rules: type, size: int, seed: int) -> None:
        self.written: dict[Page, Written] = {}
        self.lengths = [0] * size
        self.receipts: dict[Page, set[int]] = defaultdict(set)
        super().__init__(rules, size, seed)
        self.groups = [list(self.seats)]
        self.unserved: set[Page] = set()  # their holders are too busy to answer
        self.forsaken: set[str] = set()  # prefixes with a page that an operator has given up
        self.liars_deny = True  # that they have any page. Or else they do not answer
        self.liars_ceiling: Ceiling | None = None

    def divide(self, *groups: list) -> None:
        self.groups = [list(group) for group in groups]
        self.calm_since = self.now

    def write(self, log: int, prefix: str | None, audience: list) -> Page:
        self.lengths[log] += 1
        page = log, self.lengths[log]
        self.written[page] = Written(self.now, prefix)
        for seat in audience:
            seat.pages.add(page)
        return page

    def deny_having(self, asker: CeilingSeat, pages: set[Page]) -> int:
        """How many seats tell the asker that they have none of those pages."""
        linked = [seat for seat in self.group_of(asker) if not seat.pages & pages]
        return len(linked) + (self.f if self.liars_deny else 0)

    def group_of(self, seat: CeilingSeat) -> list:
        side = next((side for side in self.sides if seat in side), [])
        return [peer for group in self.groups if seat in group for peer in group if peer in side]

    def share_findings(self, side: list) -> None:
        """Evidence comes only by pages."""

    def gossip(self, side: list) -> None:
        super().gossip(side)
        self.calm_since = self.now if len(self.groups) > 1 or self.unserved else self.calm_since
        had = {seat: seat.pages - self.unserved for seat in side}
        for seat in side:
            self.collect_receipts(seat)
            seat.pages.update(*(had[peer] for peer in self.group_of(seat)))
        for maker in self.random.sample(range(self.size), TURNS_PER_ROUND):
            if maker >= len(self.seats):
                ceiling = self.liars_ceiling
            else:
                ceiling = self.seats[maker].make_ceiling() if self.seats[maker] in side else None
            for seat in side if ceiling else ():
                seat.hear_ceiling(ceiling)

    def collect_receipts(self, seat: CeilingSeat) -> None:
        """Liars give theirs for every page, and carry the others' back."""
        for page in sorted(seat.pages):
            written = self.written[page]
            if seat.give_receipt(page):
                self.receipts[page].add(seat.number)
            if written.acknowledged is None and len(self.receipts[page]) + self.f >= self.wide:
                written.acknowledged = self.now

    def judge(self) -> None:
        super().judge()
        accusers = defaultdict(set)
        for page, written in self.written.items():
            if not any(page in seat.pages for seat in self.seats):
                self.forsaken.add(written.prefix)
            if written.acknowledged is not None and self.now - written.acknowledged >= PROMISE:
                accusers[written.prefix].add(page[0])
        due = {prefix for prefix, logs in accusers.items() if prefix and len(logs) > self.f}
        self.forbid("hidden", any(due - self.forsaken - seat.findings
                                  for side in self.sides for seat in side if seat.is_fresh()))
