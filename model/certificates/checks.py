"""checks.py everyday|full JOBS [TEXT]: plays each case, or those with TEXT in their title.

A case `holds` if it shows no violation, is `fresh` if it shows only the last, and is `safe` if it
shows none of the first three:

  false    a history has the false block
  lacks    a fresh seat lacks what W - f honest seats found 10 s ago
  hidden   a fresh seat lacks a block whose pages were acknowledged 10 s ago, and are on some disk
  differs  a fresh seat lacks what another held 10 s ago
  stale    a seat is stale
  cut      an honest vote names no whole history
  fetches  a seat needs a young claim's certificate sent, though it has missed no heartbeat

The last four count only once W honest seats have been connected for 20 s.
"""
import sys
from collections import Counter
from functools import partial
from multiprocessing import Pool

from ceiling import CeilingSeat
from cures import CountingSeat, VouchingSeat, varied
from page_plays import PagePlay
from plays import Play
from seat import Seat
from values import PROMISE

UNSAFE = {"false", "lacks", "hidden"}
SEEDS = 20
EVERYDAY_SEEDS = 2  # one quiet mesh and one busy
EVERYDAY_SIZES = [16]
FULL_SIZES = [7, 11, 16, 21]

earlier = partial(varied, Seat)
vouching = partial(varied, VouchingSeat)
counting = partial(varied, CountingSeat)
unaided = partial(varied, CountingSeat, fetches=False)
ceiling = partial(varied, CeilingSeat)

# What is expected, a title, the rules, the play, and the size if it needs its own.
CASES = [
    ("holds", "earlier", earlier(), Play.silence),
    ("holds", "earlier", earlier(), Play.even_drip),
    ("stale", "earlier", earlier(), Play.vote_drip),
    ("stale", "earlier", earlier(), Play.short_drip),
    ("stale", "earlier", earlier(), Play.new_roster),
    ("false", "earlier", earlier(), Play.wiped_island),
    ("safe", "earlier", earlier(), Play.cut_vote),
    ("false", "earlier, but a cut vote does not say so", earlier(says_cut=False, joins_unwhole=False), Play.cut_vote),
    ("stale", "earlier, but a cut vote does not say so", earlier(says_cut=False, joins_unwhole=False), Play.vote_drip),
    ("stale", "earlier, with short masks", earlier(short_masks=True), Play.short_drip),

    ("holds", "vouching", vouching(), Play.vote_drip),
    ("holds", "vouching", vouching(), Play.short_drip),
    ("holds", "vouching", vouching(), Play.cut_vote),
    ("holds", "vouching", vouching(), Play.new_roster),
    ("safe", "vouching", vouching(), Play.restart_all),
    ("safe", "vouching", vouching(), Play.under_wide),
    ("stale", "vouching", vouching(), Play.crowd),
    ("stale", "vouching", vouching(), Play.flood),
    ("stale", "vouching, and makers prove parents", vouching(proves_parents=True), Play.crowd),

    *[("holds", "counting", counting(), play) for play in (
        Play.silence, Play.vote_drip, Play.short_drip, Play.cut_vote, Play.burst, Play.crowd,
        Play.wiped_island, Play.fooled_seat, Play.one_disk, Play.late_seat, Play.new_roster)],
    *[("fresh", "counting", counting(), play) for play in (
        Play.flood, Play.split, Play.mixed, Play.under_wide, Play.falls_behind, Play.restart_all,
        Play.split_roster, Play.quiet_stolen_turns, Play.decoys)],
    *[("holds", "counting, with no fetches", unaided(), play) for play in (
        Play.flood, Play.split, Play.poison, Play.private_tips)],
    ("holds", "counting, at 51 seats", counting(), Play.one_disk, 51),
    ("stale", "broken: a join is never overdue", counting(hurries=False), Play.quiet_stolen_turns),
    ("stale", "broken: history at W - 1", counting(hold_short_by=1), Play.split),
    ("stale", "broken: makers list only their tips", unaided(lists=False), Play.private_tips),
    ("stale", "broken: makers list at W - f + 1", unaided(list_short_by=-1), Play.private_tips),
    ("fetches", "broken: makers list at W - f - 1", counting(list_short_by=1), Play.poison),
    ("fetches", "broken: a good parent at f + 2", counting(accept_short_by=-1), Play.poison),
    ("false", "broken: a good parent at f", counting(accept_short_by=1), Play.fooled_seat),
    ("cut", "broken: no earlier history is named", unaided(names_earlier=False), Play.flood),
    ("cut", "broken: short masks in its place", unaided(names_earlier=False, short_masks=True), Play.flood),
    ("false", "broken: a wiped seat votes", counting(waits_if_wiped=False), Play.wiped_island),
    ("fresh", "counting", counting(), Play.lossy_split),
    ("fresh", "counting", counting(), Play.stolen_turns),
    ("safe", "counting, with a bolder watermark", counting(watermark_awaits_names=False), Play.lossy_split),
    ("safe", "counting, with short masks", counting(short_masks=True), Play.lossy_split),

    *[("fresh", "ceiling", ceiling(), play) for play in (
        PagePlay.three_ways, PagePlay.three_ways_and_silence, PagePlay.three_ways_for_a_life,
        PagePlay.fewest_receipts, PagePlay.wiped_receipts, PagePlay.slow_refill, PagePlay.all_wiped,
        PagePlay.lost_page_given_up, PagePlay.skipped_page, PagePlay.dripped_pages, PagePlay.mixed)],
    ("stale", "ceiling, with no operator", ceiling(), PagePlay.lost_page),
    ("hidden", "ceiling, broken: there is none", ceiling(has_ceiling=False), PagePlay.three_ways),
    ("hidden", "ceiling, broken: W - 1 times", ceiling(times_short_by=1), PagePlay.fewest_receipts),
    ("hidden", "ceiling, broken: f watermarks", ceiling(watermarks_short_by=1), PagePlay.three_ways),
    ("hidden", "ceiling, broken: a block is owed only once found", ceiling(dates_findings=False), PagePlay.three_ways),
    ("hidden", "ceiling, broken: a wipe takes receipts", ceiling(keeps_receipts=False), PagePlay.wiped_receipts),
    ("hidden", "ceiling, broken: a refill gives up", ceiling(refill_patience=PROMISE), PagePlay.slow_refill),
    ("hidden", "ceiling, broken: all but one lack a page", ceiling(gives_up_short_by=1), PagePlay.wiped_receipts),
    ("hidden", "ceiling, broken: pages expire by the clock", ceiling(expires_by_clock=True), PagePlay.three_ways_for_a_life),
    ("stale", "ceiling, broken: only an operator gives up", ceiling(gives_up_short_by=-1), PagePlay.all_wiped),
    ("stale", "ceiling, broken: receipts beyond a gap", ceiling(receipts_beyond_gaps=True), PagePlay.skipped_page),
]


def title_of(case):
    _, rules_title, _, play, *_ = case
    return f"{rules_title}: {play.__name__}"


def check(is_full, index):
    expected, _, rules, play, *sizes = CASES[index]
    must_fail = expected not in ("holds", "fresh", "safe")
    meshes, shown = [], Counter()
    for size in sizes or (FULL_SIZES if is_full else EVERYDAY_SIZES):
        for seed in range(SEEDS if is_full or must_fail else EVERYDAY_SEEDS):
            if is_full or expected not in shown:
                run = (PagePlay if issubclass(rules, CeilingSeat) else Play)(rules, size, seed)
                play(run)
                meshes.append((size, seed, run.mesh.violations, run.mesh.figures))
                shown.update(run.mesh.violations.keys())
    is_safe = UNSAFE.isdisjoint(shown)
    if must_fail:
        passed = expected in shown and (is_safe or expected in UNSAFE)
    else:
        passed = {"holds": not shown, "fresh": shown.keys() <= {"fetches"}, "safe": is_safe}[expected]
    return passed, describe(CASES[index], passed, meshes, shown)


def describe(case, passed, meshes, shown):
    def most(figure):
        return max(figures[figure] for *_, figures in meshes)

    counts = "".join(f", {count} {violation}" for violation, count in sorted(shown.items()))
    line = (f"{title_of(case)} ({len(meshes)} runs{counts}; rounds: lag {most('lag')},"
            f" last stale {most('last stale')})")
    if passed:
        return f"certificates: {case[0]:8} {line}"
    failures = [(size, seed, violations) for size, seed, violations, _ in meshes if violations]
    return f"[ERROR] certificates: expected '{case[0]}' of {line}. Seats, seed and rounds: {failures[:3]}"


def main(bounds, jobs, text=""):
    chosen = [index for index, case in enumerate(CASES) if text in title_of(case)]
    failed = 0
    with Pool(int(jobs)) as pool:
        for passed, line in pool.imap(partial(check, bounds == "full"), chosen):
            print(line, flush=True)
            failed += not passed
    print(f"certificates: {len(chosen) - failed} passed, {failed} failed")
    return 1 if failed or not chosen else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) in (3, 4) else __doc__)
