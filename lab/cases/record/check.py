#!/usr/bin/env python3
"""check.py FOLDER [--plant] [--prefix P] [--show N]: judges a record of load.py against the promises. Exit 1 is a violation.

An answer is wrong only if it is wrong at every moment between its request and its arrival, so a slow client makes none up.
With --plant it puts violations into the record, one at a time, and demands that each is found."""
import argparse, copy, functools, gc, json, math, sys
sys.dont_write_bytecode = True
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from pathlib import Path
import rig
from load import entries_of

INF, DUE, SLACK = math.inf, 10, .8  # SLACK: how far the time of the mesh may be from that of the client; rule 45,88 checks it
when = functools.lru_cache(None)(rig.seconds)
SETTLES = 20  # item 38: after any fault, a start too
REFUSED = (400, 401, 403, 408, 413, 422, 429)


def within(spans, t0, t1):
    k = bisect_right(spans, [t0, INF]) - 1
    return k >= 0 and t1 <= spans[k][1]


def spans_where(points, test, margin=0):
    points, spans = sorted({0, INF, *points}), []
    for a, b in zip(points, points[1:]):
        if test(a + 1e-4):
            if spans and spans[-1][1] == a:
                spans[-1][1] = b
            else:
                spans.append([a, b])
    return [[a + margin, b - margin] for a, b in spans if b - a > 2 * margin]


class Check:
    def __init__(self, record):
        self.by, self.counts, self.wrong = record, Counter(), defaultdict(list)
        self.run = record["run"][0]
        self.N, self.life, self.hold, self.zero = (self.run[k] for k in ("nodes", "life", "hold", "t"))
        self.f = (self.N - 1) // 5
        self.W, self.all = (self.N + self.f) // 2 + 1, range(self.N + self.run["guests"] + self.run["waiting"])
        self.hostile = self.run["hostile"]
        self.liar = None if self.run["no_liar"] else self.N - 1
        self.caught = record["caught"][0]["t"] if record["caught"] else INF
        self.rotations, self.log_of = record["rotation"], {e["name"]: e["log"] for e in record["log_name"]}
        self.author = {**{n: n for n in self.all}, **{e["new"]: e["n"] for e in self.rotations}}
        self.read_faults()
        for e in self.rotations:
            e["restart"] = next(x["t1"] for x in self.faults if x.get("new_key") and e["t0"] <= x["t1"])
        self.read_posts()
        self.oracle = functools.lru_cache(None)(self.oracle)

    def hold_that(self, rule, good, e, *words):
        self.counts[rule] += 1
        if not good:
            t = e.get("t0", e.get("t", self.zero))
            self.wrong[rule].append(f"t={t - self.zero:.2f} node {e.get('n')} {self.setting(t)}: " + " ".join(str(w)[:420] for w in words))

    def setting(self, t):
        """What helps to tell one cause from another."""
        partial = any(e["kind"][4:] in ("star", "ring", "random", "bridge") and e["t0"] <= t < e["t1"] + 5 for e in self.faults)
        k = bisect_left(self.by["machine"], t, key=lambda e: e["t"])
        busy = [e["busy"] for e in self.by["machine"][max(0, k - 10):k + 1]]
        return "[" + " ".join(["partial cut"] * partial + ["cores full"] * (sum(busy) > .95 * len(busy))) + "]"

    # ---- who was in reach of whom

    def read_faults(self):
        self.faults = faults = list({e["id"]: e for e in self.by["fault"]}.values())
        for k, e in enumerate(list(faults)):
            if e.get("new_key"):  # from the publishing to its last answer the node still runs
                stop = max([e["t0"], *(x["t1"] for x in self.by["status"] if x["n"] in e["nodes"] and x["code"] == 200 and x["t1"] < e["t1"])])
                faults[k] = {**e, "t0": stop}
                faults.append({**e, "t1": stop, "kind": "new-key", "soft": True, "new_key": False})

        @functools.lru_cache(None)
        def sizes(t, settled):
            active = [e for e in faults if (e["t0"] - .2 <= t < e["t1"] + SETTLES if settled else e["t0"] + 1 <= t < e["t1"] - 1 and "soft" not in e)]
            away = {n for e in active if "pairs" not in e for n in e["nodes"]} | ({self.liar} if self.hostile and settled else set())
            cut = {frozenset(pair) for e in active for pair in e.get("pairs", [])}
            def reach(n):
                seen = [n]
                for a in seen:
                    seen += [b for b in range(self.N) if b not in seen and b not in away and frozenset((a, b)) not in cut]
                return sum(b < self.N for b in seen)
            return [0 if n in away else reach(n) for n in self.all]
        points = [t for e in faults for t in (e["t0"] - .2, e["t0"] + 1, e["t1"] - 1, e["t1"] + SETTLES)]
        self.connected = [spans_where(points, lambda t: 2 * sizes(t, True)[n] > self.N) for n in self.all]
        self.wide = [spans_where(points, lambda t: sizes(t, True)[n] >= self.W) for n in self.all]
        self.wide_besides = [spans_where(points, lambda t: sizes(t, True)[n] >= min(self.N, self.W + (n < self.N))) for n in self.all]
        self.any_wide = spans_where(points, lambda t: max(sizes(t, True)) >= self.W)
        self.calm = spans_where(points, lambda t: sorted(sizes(t, True))[self.hostile] == self.N - self.hostile)
        self.minority = [spans_where(points, lambda t: 2 * sizes(t, False)[n] <= self.N) for n in self.all]
        self.narrow = [spans_where(points, lambda t: sizes(t, False)[n] < self.W) for n in self.all]
        self.own = [[e for e in faults if "pairs" not in e and "soft" not in e and n in e["nodes"]] for n in self.all]

    def was_narrow(self, n, t0, t1):
        return any(a <= t1 and t0 <= b for a, b in self.narrow[n])

    def befell(self, n, t0, t1, *kinds):
        return any(e["t0"] <= t1 and e["t1"] >= t0 and (e["kind"] in kinds if kinds else e["kind"] != "pause") for e in self.own[n])

    # ---- what was said

    def read_posts(self):
        self.requests, self.tries, self.logs = {e["r"]: e for e in self.by["request"]}, defaultdict(list), defaultdict(list)
        self.stamps = defaultdict(list)
        for e in self.by["try"]:
            self.tries[e["r"]].append(e)
        for e in self.by["log"]:
            self.logs[e["log"]] += e["rows"]
        marks, self.place = {entries_of({**q, "fill": 0, "said": []})[0][0]: q for q in self.requests.values()}, {}
        self.places = defaultdict(dict)
        for log, rows in sorted(self.logs.items()):
            self.hold_that("4 a log is numbered from 1 with no gap", [row[0] for row in rows] == list(range(1, len(rows) + 1)), {"n": log})
            k = 0
            while k < len(rows):
                q = marks.get(rows[k][2])
                sent = entries_of(q) if q else [None]
                sent = sent if self.by["end"] else sent[:len(rows) - k]  # the copy of a growing log may stop within a request
                self.hold_that("3,18 a log holds only whole requests, as posted", q and q["n"] == self.author[log] and [row[2:] for row in rows[k:k + len(sent)]] == sent, {"n": log}, rows[k])
                if q:
                    self.hold_that("19 a request is logged once", log not in self.places[q["r"]], q, q["r"], rows[k])
                    self.places[q["r"]].setdefault(log, (rows[k][0], rows[k][0] + len(sent) - 1, when(rows[k][1])))
                    self.stamps[q["r"]].append((log, rows[k][0], when(rows[k][1])))
                    self.place.setdefault(q["r"], (rows[k][0], rows[k][0] + len(sent) - 1, when(rows[k][1])))
                k += len(sent)
        self.votes, self.sensed, self.acked = defaultdict(list), defaultdict(list), [[(0, 0)] for _ in self.author]
        for r, q in self.requests.items():
            times = []
            for log, first, stamp in self.stamps[r] if q["said"] else ():
                acked = min((e["t1"] for e in self.tries[r] if e["code"] == 200 and (self.log_of[e["got"]["log"]], e["got"]["first_seq"]) == (log, first)), default=INF)
                times.append((stamp, acked))
            for prefix, stance, _, hundredths in q["said"]:
                for stamp, acked in times:
                    self.votes[prefix].append((stamp, acked, q["n"], "attack" if stance == "attack" else "clear", hundredths))
                if stance == "attack" and self.tries[r]:
                    self.sensed[q["n"], prefix].append((hundredths, r))
        for e in sorted((e for e in self.by["try"] if e["code"] == 200), key=lambda e: e["t1"]):
            log = self.log_of[e["got"]["log"]]
            self.acked[log].append((e["t1"], max(self.acked[log][-1][1], e["got"]["last_seq"])))

    def log_at(self, n, t):
        return max([n, *(e["new"] for e in self.rotations if e["n"] == n and e["t0"] < t)])

    def acked_by(self, log, t):
        return self.acked[log][bisect_left(self.acked[log], (t, 0)) - 1][1]

    def total(self, votes, most):
        best = defaultdict(int)
        for stamp, _, n, _, hundredths in votes:
            best[n] = max(best[n], hundredths * (0 if n >= self.N else 1 if n != self.liar else 0 if not most else .1 if stamp > self.caught + 2 else 1))
        return sum(best.values()) + 100 * (most and self.hostile)

    def dead(self, v, t):
        """Whether a vote's key was replaced by a roster that was published by t."""
        return any(v[2] == e["n"] and v[0] < e["restart"] and e["t1"] <= t for e in self.rotations)

    def quorum(self, votes, bar, most):
        """A replaced key's votes count only in quorums that were complete before."""
        if not any(self.dead(v, INF) for v in votes):
            return self.plain_quorum(votes, bar, most)
        edges = [(e["t1"], e["t1"] + DUE if most else e["t0"] - 1) for e in self.rotations] + [(INF, INF)]
        return max(self.plain_quorum([v for v in votes if not self.dead(v, t - .001) and v[not most] <= edge], bar, most) for t, edge in edges)

    def plain_quorum(self, votes, bar, most):
        """The latest time from which one life of verdicts reaches the bar. What is owed must have been acknowledged while alive."""
        for start in sorted({v[0] for v in votes}, reverse=True):
            if self.total([v for v in votes if start <= v[0] < start + self.life and (most or v[1] < start + self.life)], most) >= bar:
                return start
        return 0

    def oracle(self, votes):
        """When a prefix with these votes must be blocked, must be free at a fresh node, and must be free everywhere."""
        N, lasts = self.N, self.life + self.hold
        signed = lambda stance, t: [v for v in votes if v[3] == stance and v[0] <= t]
        acked = lambda stance, t: [v for v in votes if v[3] == stance and v[1] <= t]
        may_lift = [(v[0], q) for v in votes if (q := self.quorum(signed("clear", v[0]), 20 * N, True)) > self.quorum(acked("attack", v[0] - SLACK), 21 * N, False)]
        lifts = []  # from when, until when, the clears' time
        for v in acked("clear", 1e18):
            if q := self.quorum(acked("clear", v[1]), 21 * N + 100 * self.f, False):
                certain = any(min(b, q + self.life) - max(a, v[1]) >= DUE for a, b in self.any_wide)
                lifts.append((v[1] + DUE, INF if certain else q + self.life, q))
            if q := self.quorum(acked("clear", v[1]), 21 * N, False):
                for t in [max(a, v[1]) + DUE for a, b in self.calm if min(b, q + self.life) - max(a, v[1]) >= DUE][:1]:
                    if self.total([x for x in signed("attack", t) if x[0] >= q], True) < 21 * N:
                        lifts.append((t, INF, q))
        owed = functools.lru_cache(None)(lambda t: self.quorum(acked("attack", t - DUE), 21 * N, False))
        possible = functools.lru_cache(None)(lambda t: self.quorum(signed("attack", t), 20 * N, True))
        points = [t for v in votes for t in (v[0], v[1] + DUE, v[0] + lasts)] + [t for lift in lifts for t in lift[:2]]
        return dict(owed=owed, possible=possible,
                    block=spans_where(points, lambda t: owed(t) and t < owed(t) + lasts and all(q <= owed(t) for s, q in may_lift if s <= t), SLACK),
                    lifted=spans_where(points, lambda t: t < possible(t) + lasts and any(a <= t < b and q > possible(t) for a, b, q in lifts), SLACK),
                    ended=spans_where(points, lambda t: possible(t) and t >= possible(t) + lasts, SLACK + .3),
                    innocent=spans_where(points, lambda t: not possible(t), SLACK))

    def truth(self, prefix):
        return self.oracle(tuple(self.votes.get(prefix, ())))

    # ---- logs

    def rule_posts(self):
        for r, q in self.requests.items():
            tries, place = self.tries[r], self.place.get(r)
            refusals = [e for e in tries if e["code"] in REFUSED or "Nothing was logged" in e["got"].get("detail", "")]
            if any(all(x in refusals or x["t1"] < e["t0"] and x["code"] for x in tries) for e in refusals):
                self.hold_that("20 a refused request never appears", not place, q, r, [(e["code"], e["got"].get("detail")) for e in tries])
            if place:
                last = min((e["t1"] for e in tries if e["code"] == 200), default=INF)
                self.hold_that("74 an entry has the time of its signing", q["t"] - 1 <= place[2] <= last + 1, q, r, place)
                if q["confirms"]:
                    self.hold_that("10 no confirmation is signed in a cut", not within(self.narrow[q["n"]], place[2] - 11, place[2] + SLACK), q, r, place)
        for e in self.by["try"]:
            q, n, code, got = self.requests[e["r"]], e["n"], e["code"], e["got"]
            if code == 200:
                good = self.places[e["r"]].get(self.log_of.get(got.get("log")), ())[:2] == (got["first_seq"], got["last_seq"]) and "log" in got
                self.hold_that("2,21,22,158 a 200 reads back at its numbers", good, e, e["r"], got, self.place.get(e["r"]))
                if e is not self.tries[e["r"]][0] and self.befell(n, self.place.get(e["r"], [INF])[-1], e["t0"]):
                    self.hold_that("19 a retry after a restart or wipe has the same numbers", good, e, e["r"], got)
            elif code:
                self.hold_that("54,157 an error is a problem document", got.get("status") == code and {"type", "title", "detail"} <= got.keys()
                               and (code != 400 or {"entry", "field"} <= got.keys()) and (code not in (429, 503) or e["retry_after"]), e, got)
            if q["bad"] and code:
                self.hold_that("55,155,156,167 a bad request is refused", code == q["bad"] or (q["bad"], code) == (422, 503), e, q["bad"], code, got)
            if within(self.minority[n], e["t0"], e["t1"]):
                self.hold_that("73 no 200 without a majority", code != 200, e, got)
            if not q["bad"] and not q["confirms"] and e.get("patience", 8) == 8 and within(self.wide[n], e["t0"], e["t1"]):
                # Item 118: after a reboot a node waits for W seats besides itself, but only until it has had them in reach.
                booted = max((x["t1"] for x in self.own[n] if x["kind"] in ("reboot", "wipe", "old") and x["t0"] <= e["t0"]), default=INF)
                may_wait = "it waits for" in got.get("detail", "") and booted < INF and not any(booted < b and a <= e["t0"] for a, b in self.wide_besides[n])
                self.hold_that("27 no 503 while a majority is in reach", code in (200, 429) or may_wait, e, code, got)
        for e in self.by["pipeline"]:
            firsts = [self.place[r][0] for r in e["rs"] if r in self.place]
            self.hold_that("28 pipelined requests are logged in order", firsts == sorted(firsts), self.requests[e["rs"][0]], firsts)
        for e in self.by["copies"]:
            lost = sum(self.befell(n, self.requests[e["r"]]["t"], e["t1"], "wipe", "old") for n in self.all)
            self.hold_that("1 three disks hold an entry at its 200", sum(h != 0 for h in e["held"]) + lost >= 3, e, e)

    def rule_reads(self):
        for e in self.by["read"]:
            rows, log = e["got"], self.logs[e["log"]]
            if within(self.calm, e["t0"], e["t1"]):
                self.hold_that("25 any node reads any log when all are in reach", e["code"] == 200, e, e)
            if e["code"] == 200:
                self.hold_that("3,4 a read equals the final log", rows == log[e["start"] - 1:e["start"] - 1 + len(rows)], e, e["log"], e["start"], rows[:1])
                if len(rows) < e["limit"] and not e["local"]:
                    self.hold_that("25,75 a short read is the log's end", e["start"] + len(rows) > self.acked_by(e["log"], e["t0"]), e, e["log"], e["start"], len(rows), self.acked_by(e["log"], e["t0"]))
                if "repaired" in e and e["n"] < self.N <= 16 and not self.befell(e["n"], e["repaired"], e["t1"]):
                    owed = min(e["limit"], self.acked_by(e["log"], e["repaired"] - 30) + 1 - e["start"])
                    self.hold_that("24,131,132 a repaired node holds its logs", len(rows) >= owed, e, e["log"], e["start"], len(rows), owed)
        places = defaultdict(list)
        for r, log, first in ((r, log, first) for r, some in self.stamps.items() for log, first, _ in some):
            for k, said in enumerate(self.requests[r]["said"]):
                places[log, said[0]].append(first + 1 + k)
        for e in self.by["search"]:
            if e["code"] == 200 and e["got"]["complete"] and not e["got"]["resume"]:
                rows, log = e["got"]["rows"], self.logs[e["log"]]
                lacking = {s for s in places[e["log"], e["p"]] if s <= self.acked_by(e["log"], e["t0"] - DUE)} - {row[0] for row in rows}
                self.hold_that("153 a complete search has every entry", not lacking and all([row] == log[row[0] - 1:row[0]] for row in rows), e, e["log"], e["p"], "lacks", lacking)
        for e in self.by["last_read"]:
            first = next(x for x in self.by["last_read"] if x["log"] == e["log"] and not x["local"])
            if not e["local"]:
                self.hold_that("2,3,4,25 at the end every node gives every log alike", e["code"] == 200 and e["hash"] == first["hash"], e, e, first)
            if e is first:
                whole = sum(x["local"] and x["log"] == e["log"] and x["hash"] == e["hash"] for x in self.by["last_read"])
                self.hold_that("1,24 at the end every log is whole on its holders' disks", whole >= (self.N - self.hostile if self.N <= 16 else 3), e, e["log"], whole)

    # ---- lists of blocks

    def presence(self, kind, n):
        """A node's answers, and for each item the indexes at which it came and went."""
        polls, turns, held = [e for e in self.by[kind] if e["n"] == n], defaultdict(list), set()
        for k, e in enumerate(polls):
            for item in [*(p for p in e["put"] if p not in held), *(p for p in e["gone"] if p in held)]:
                turns[item].append(k)
                held ^= {item}
        return polls, turns

    @staticmethod
    def stretches(turns, count):
        edges = [0, *turns, count]
        return [(a, b, k % 2 == 1) for k, (a, b) in enumerate(zip(edges, edges[1:])) if a < b]

    def read_rows(self):
        self.rows, self.polls = defaultdict(list), defaultdict(list)
        for e in self.by["pooled"]:
            for prefix, row in [*e["put"].items(), *((p, None) for p in e["gone"])]:
                self.rows[e["n"], prefix].append((len(self.polls[e["n"]]), e["t0"], row and [*row, None, None]))
            self.polls[e["n"]].append(e)

    def row(self, n, prefix, e):
        rows = self.rows[n, prefix]
        return rows[bisect_right(rows, e["t0"], key=lambda row: row[1]) - 1][2]

    def rule_until(self):
        """Every row of every fresh list: against the votes, and against what fresh nodes have said before, which needs no oracle."""
        self.read_rows()
        lasts, said = self.life + self.hold, defaultdict(list)
        fresh = {n: [k for k, e in enumerate(polls) if not e["stale"]] for n, polls in self.polls.items()}
        for prefix in {p for _, p in self.rows}:
            truth, votes = self.truth(prefix), self.votes.get(prefix, ())
            cleared = functools.lru_cache(None)(lambda t: self.quorum([v for v in votes if v[3] == "clear" and v[0] <= t], 20 * self.N, True))
            said = []  # until or 0, the first and last fresh answer with it
            for n, polls in self.polls.items():
                rows, before = [(0, 0, None), *self.rows.get((n, prefix), ())], None
                for (a, _, row), (b, _, _) in zip(rows, [*rows[1:], (len(polls), 0, 0)]):
                    until = when(row[0]) if row else 0
                    if row and not self.hostile:  # the record lacks a captured seat's verdicts, which can set a quorum's time
                        self.hold_that("34 until is exactly a life and a hold after an accusation", any(-.003 < until - v[0] - lasts < self.fuzz(polls[a]["t1"]) for v in votes if v[3] == "attack"), polls[a], prefix, row)
                    elif row:
                        self.hold_that("34 until is no later than if the captured seat always accused", until - lasts <= truth["possible"](math.ceil(polls[a]["t1"] + SLACK)) + self.fuzz(polls[a]["t1"]), polls[a], prefix, row)
                    if row and row[3]:
                        self.hold_that("159,218 since is not in the future, nor before the first accusation", min((v[0] for v in votes), default=0) - SLACK <= when(row[3]) <= polls[a]["t1"] + SLACK or polls[a]["stale"], polls[a], prefix, row)
                    if row and not row[1]:
                        for e in polls[a:b]:
                            self.hold_that("83 a listed block without a certificate is marked stale", e["stale"] or row[2] or (e["t0"] - when(row[3]) < DUE or self.was_narrow(n, e["t0"] - DUE, e["t0"])) and not within(truth["block"], e["t0"], e["t1"]), e, prefix, row)
                    if before and before[1] and not row and when(before[0]) > polls[a]["t1"] + SLACK and not self.befell(n, polls[a - 1]["t0"], polls[a]["t1"], "wipe", "old"):
                        self.hold_that("37,86 a node keeps its certified blocks, stale or restarted", cleared(math.ceil(polls[a]["t1"] + SLACK)) > when(before[0]) - lasts, polls[a], prefix, before, "stale" * polls[a]["stale"])
                    before, lo, hi = row, bisect_left(fresh[n], a), bisect_left(fresh[n], b)
                    if lo == hi:
                        continue
                    first, last = polls[fresh[n][lo]], polls[fresh[n][hi - 1]]
                    if row and row[2]:
                        self.hold_that("33,38 a row is stale only while clears wait", cleared(math.ceil(first["t1"] + SLACK)) or self.doubts(n, first["t1"]), first, prefix, row)
                        self.hold_that("33 no row stays stale with all in reach", not within(self.calm, last["t0"] - DUE, last["t1"]) or last["t0"] - first["t1"] < DUE, last, prefix, row, "since", round(first["t0"] - self.zero, 1))
                        continue
                    if not (row and not row[1] and self.was_narrow(n, first["t0"], first["t1"])):  # an island's quorum binds nobody else
                        said.append((until, first, last))
                    if row:
                        self.hold_that("34,36 a fresh until has every renewal of 10 s ago", until >= truth["owed"](int(last["t0"])) + lasts - .003, last, prefix, row, "short by", round(truth["owed"](int(last["t0"])) + lasts - until, 3), "shown since", round(first["t0"] - self.zero, 1))
            shown = {}
            for until, first, _ in said:
                if until:
                    shown[until] = min(shown.get(until, INF), first["t1"])
            for until, t in shown.items():
                lifted = INF
                for other, first, last in said:
                    # What a node heard in the first seconds of a cut binds only that node.
                    if other and last["t0"] > t + DUE and (other >= until or any(u == until and a["t1"] + DUE < last["t0"] and (a["n"] == last["n"] or b["t0"] > a["t1"] + DUE and not within(self.narrow[a["n"]], a["t1"] + 2, a["t1"] + 2)) for u, a, b in said)):
                        self.hold_that("34,35,36 an until that a fresh node gave never goes back", other >= until - self.fuzz(t), last, prefix, "short by", round(until - other, 3), "given at", round(t - self.zero, 1))
                    elif not other and last["t0"] > t + DUE and max(first["t1"], t + DUE) < until - SLACK:
                        e = first if first["t0"] > t + DUE else last
                        self.hold_that("32,35,37 a block that a fresh node gave ends only by clears or at its until", cleared(math.ceil(e["t1"] + SLACK)) > until - lasts, e, prefix, "given at", round(t - self.zero, 1), "until", round(until - self.zero, 1))
                        lifted = min(lifted, first["t1"] if first["t0"] > t + DUE else INF)
                for other, first, last in said:
                    if other == until and lifted < INF:
                        self.hold_that("33,35 a lift that a fresh node showed is for good", last["t0"] < lifted + DUE, last, prefix, "lifted at", round(lifted - self.zero, 1))
        for e in self.by["why"]:
            if e["code"] == 200 and not e["at"] and e["got"]["state"] == "block" and not e["got"]["stale"]:
                truth, until = self.truth(e["p"]), when(e["got"]["until"]) - lasts
                self.hold_that("34,58 why gives the right until", truth["owed"](int(e["t0"])) - .003 <= until <= truth["possible"](math.ceil(e["t1"] + SLACK)) + self.fuzz(e["t1"]), e, e["p"], e["got"]["until"])

    def rule_waits(self):
        """Any newer quorum of clears, however small, has lifted its block or marked it."""
        self.read_rows()
        @functools.lru_cache(None)
        def is_cleared(votes, t0, t1):
            q = self.quorum([v for v in votes if v[3] == "clear" and v[1] <= t0 - DUE and not self.dead(v, t1)], 21 * self.N, False)
            return q if q and self.total([v for v in votes if v[3] == "attack" and q <= v[0] <= t1 + SLACK], True) < 20 * self.N else 0
        fresh = {n: [k for k, e in enumerate(polls) if not e["stale"]] for n, polls in self.polls.items()}
        for (n, prefix), rows in self.rows.items():
            for (a, _, row), (b, _, _) in zip(rows, [*rows[1:], (len(self.polls[n]), 0, 0)]):
                if row and not row[2] and (hi := bisect_left(fresh[n], b)) > (lo := bisect_left(fresh[n], a)):
                    for e in (self.polls[n][fresh[n][k]] for k in {lo, hi - 1}):
                        self.hold_that("33,36 a block with a newer quorum of clears is lifted or marked", not is_cleared(tuple(self.votes.get(prefix, ())), int(e["t0"]), math.ceil(e["t1"])), e, prefix, row)
        for e in self.by["prefix"]:
            if e["code"] != 200 or e["got"]["stale"] or e["p"].startswith("99."):
                continue
            votes, got = tuple(self.votes.get(e["p"], ())), e["got"]
            q, own = is_cleared(votes, int(e["t0"]), math.ceil(e["t1"])), [v for v in votes if v[2:4] == (e["n"], "attack")]
            if q:
                self.hold_that("33,36 a block with a newer quorum of clears is lifted or marked", got["state"] != "block", e, got)
                if own and not any(x["t0"] < e["t1"] and x["t1"] + 60 * (not x["code"]) > q - SLACK for x in self.by["suspicion"] if x["p"] == e["p"] and x["n"] == e["n"]) and all(x["t1"] + 60 * (not x["code"]) < q - SLACK for _, r in self.sensed[e["n"], e["p"]] for x in self.tries[r] if x["t0"] < e["t1"]):
                    self.hold_that("40 a local or limit with a newer quorum of clears is ended or marked", got["state"] not in ("local", "limit"), e, got)
            for v in own:
                if v[4] >= 95 and v[1] < e["t0"] and e["t1"] < v[0] + self.life - DUE and not self.dead(v, e["t1"]) and not any(c[3] == "clear" and c[0] < e["t1"] + SLACK for c in votes):
                    self.hold_that("40 an acknowledged 0.95 is local for its life, partial or not", got["state"] in ("local", "block"), e, got, "age", round(e["t0"] - v[0]))

    def rule_more(self):
        ends = defaultdict(lambda: [(0, 0)])
        reads = sorted((e for e in self.by["read"] if e["code"] == 200 and not e["local"]), key=lambda e: e["t1"])
        for e in reads:
            if e["got"]:
                ends[e["log"]].append((e["t1"], max(ends[e["log"]][-1][1], e["got"][-1][0])))
            if len(e["got"]) < e["limit"]:
                seen = ends[e["log"]][bisect_left(ends[e["log"]], (e["t0"], 0)) - 1][1]
                self.hold_that("4,25 a log never ends before an entry that was read", e["start"] + len(e["got"]) > seen, e, e["log"], e["start"], len(e["got"]), seen)
        for e in self.by["tail"]:
            self.hold_that("2,3 every entry, read when new, is the same at the end", e["rows"] == self.logs[e["log"]][e["start"] - 1:e["start"] - 1 + len(e["rows"])], e, e["log"], e["start"])
            if e["whole"]:
                self.hold_that("25,75 a short read is the log's end", e["start"] + len(e["rows"]) > self.acked_by(e["log"], e["t0"]), e, e["log"], e["start"], len(e["rows"]))
        for log, rows in self.logs.items():
            self.hold_that("4,88 a log's times never go back", all(a[1] <= b[1] for a, b in zip(rows, rows[1:])), {"n": log})
        for x in self.rotations:
            for e in self.by["try"]:
                if e["code"] == 200 and e["n"] == x["n"] and self.requests[e["r"]]["t"] > x["t1"] + 2:
                    self.hold_that("48,104,105 a replaced key acknowledges nothing new", self.log_of[e["got"]["log"]] != x["old"], e, e["got"])
        for e in self.by["reporters"]:
            if e["code"] == 200:
                self.hold_that("3 no log is said to be longer than it is", all(r[3] <= max(len(self.logs[log]) for log, n in self.author.items() if r[0] == f"sensor-{n}") for r in e["got"] if not (self.hostile and r[0] == f"sensor-{self.liar}")), e, e["got"])
        clocks = {n: [dict(t=0, shift=0), *(c for c in self.by["clock"] if c["n"] == n)] for n in self.all}
        since = {}
        for e in self.by["status"]:
            if e["code"] == 200:
                n, got = e["n"], e["got"]
                clock = clocks[n][bisect_left(clocks[n], e["t1"], key=lambda c: c["t"]) - 1]
                if got["state"] == "fresh" and clock["t"] < e["t0"] - 3:
                    self.hold_that("88 a wrong clock is measured and warned of", abs(abs(got["clock_error_ms"]) / 1000 - abs(clock["shift"])) < SLACK and (abs(clock["shift"]) < 20 or any("clock" in w for w in got["warnings"])), e, clock, got["clock_error_ms"], got["warnings"])
                if got["state"] != "syncing" or n not in since or self.befell(n, since[n], e["t1"]) or self.befell(n, since[n], e["t1"], "pause"):
                    since[n] = e["t1"]
                if got["state"] == "syncing":
                    self.hold_that("86 syncing lasts 10 s at most", e["t0"] - since[n] < 11, e, got)

    def rule_blocks(self):
        self.read_rows()
        seen = defaultdict(list)
        for n in self.all:
            polls, turns = self.presence("pooled", n)
            starts, ends = [e["t0"] for e in polls], [e["t1"] for e in polls]
            fresh, every = [k for k, e in enumerate(polls) if not e["stale"]], range(len(polls))
            linked = [k for k, e in enumerate(polls) if within(self.connected[n], e["t0"], e["t1"])]
            wide = [k for k, e in enumerate(polls) if within(self.wide[n], e["t0"], e["t1"])]
            firsts = [k for k in fresh if k and (polls[k - 1]["stale"] or starts[k] - starts[k - 1] > 3 or ends[k] - starts[k] > 3)]
            runs = [(a, fresh[bisect_left(fresh, b) - 1] + 1) for a, b in zip([0, *firsts], [*firsts, len(polls)])] if fresh else []
            rules = [("block", False, fresh, "5,7,31,32,34,36 a fresh list has every due block"), ("block", False, linked, "5 a connected node has every due block, fresh or not"),
                     ("block", False, firsts, "36,37,68 the first fresh list after a fault has every due block"), ("lifted", True, fresh, "33,36 a fresh list has no lifted block"),
                     ("lifted", True, wide, "33 a node with a wide majority has no lifted block, however marked"),
                     ("ended", True, every, "34 no list has a block after its hold"), ("innocent", True, every, "6,14,15,31 no list has a block without a quorum")]
            for prefix in {*turns, *self.votes}:
                truth, stretches = self.truth(prefix), self.stretches(turns.get(prefix, []), len(polls))
                for kind, wrong, among, rule in rules:
                    for t0, t1 in truth[kind]:
                        lo, hi = bisect_left(starts, t0), bisect_right(ends, t1)
                        if bisect_left(among, hi) > bisect_left(among, lo):
                            bad = [k for a, b, held in stretches if held == wrong for k in among[bisect_left(among, max(a, lo)):bisect_left(among, min(b, hi))]]
                            bad = [k for k in bad if not (among is fresh and kind == "lifted" and self.row(n, prefix, polls[k])[2])]  # the row itself says stale
                            self.hold_that(rule, not bad, polls[bad[0]] if bad else {}, prefix, len(bad), "answers until", bad and round(ends[bad[-1]] - self.zero, 2), "; owed from", round(t0 - self.zero, 2))
                for a, _, held in stretches[1:]:  # a stale list may stay as it was, but not change for the worse
                    if polls[a]["stale"] and not self.befell(n, starts[a - 1], ends[a], "old", *["wipe"] * (not held)):
                        self.hold_that("7,33 no stale list drops a due block or begins a lifted one", not self.is_wrong_change(n, prefix, held, starts[a - 1], ends[a]), polls[a], prefix, "begins" if held else "drops")
                if prefix in self.asked_about:
                    seen[prefix] += [(ends[max(a, c)], starts[min(b, d) - 1], held, n) for a, b, held in stretches for c, d in runs if min(b, d) > max(a, c) + 5]
            for e in polls:
                for prefix, (until, certified, *_) in e["put"].items():
                    truth, lasts = self.truth(prefix), self.life + self.hold
                    self.hold_that("34 until is a life and a hold after a quorum", when(until) <= truth["possible"](math.ceil(e["t1"] + SLACK)) + lasts + self.fuzz(e["t1"]), e, prefix, until)
            held = {}
            for k, e in enumerate(polls):
                held.update(e["put"])
                for prefix in e["gone"]:
                    held.pop(prefix, None)
                if not e["stale"] and (k == len(polls) - 1 or k % 40 == 0 and within(self.wide[n], e["t0"] - 20, e["t1"])):
                    for prefix in held.keys() & self.asked_about:
                        truth = self.truth(prefix)
                        if within(truth["block"], e["t0"], e["t1"]):
                            self.hold_that("34 a renewal moves until", when(held[prefix][0]) >= truth["owed"](int(e["t0"]) - 60) + self.life + self.hold - .002 - self.N ** 2 / 150000, e, prefix, held[prefix])
        for prefix, spans in seen.items():
            apart = [(max(a, c), n, m) for a, b, held, n in spans if held for c, d, other, m in spans if not other and min(b, d) - max(a, c) > DUE]
            self.hold_that("35,89 no two fresh nodes differ for 10 s", not apart, {"t": apart[0][0]} if apart else {}, prefix, apart[:1])

    def is_wrong_change(self, n, prefix, begins, t0, t1):
        """Unless one cut has kept the node from the mesh since before that was due, or a block has reached the end that it was last given."""
        truth = self.truth(prefix)
        due = next((a for a, b in truth["lifted" if begins else "block"] if a <= t0 and t1 <= b), None)
        if due is None or within(self.narrow[n], due, t1) and (begins or not self.last_row(n, prefix, t0)[1]):
            return False
        return begins or t1 < when(self.last_row(n, prefix, t0)[0]) - SLACK

    def last_row(self, n, prefix, t):
        return next(row for _, at, row in reversed(self.rows[n, prefix]) if at <= t and row)

    @functools.cached_property
    def asked_about(self):
        return {e["p"] for e in self.by["prefix"]}

    def may_wait(self, e):
        """Item 33: a lift that waits for seats makes its own prefix stale."""
        clears = [v for v in self.votes.get(e["p"], ()) if v[3] == "clear" and v[0] <= e["t1"]]
        return self.quorum(clears, 20 * self.N, True) > self.truth(e["p"])["owed"](int(e["t0"])) and not within(self.calm, e["t0"], e["t1"])

    def doubts(self, n, t):
        """docs/limits.md: a clock that steps ahead while no majority is in reach looks like a suspension. n is None for any node."""
        return any(since < t and n in (m, None) for m, since in self.steps)

    @functools.cached_property
    def steps(self):
        shifts, steps = defaultdict(int), []
        for c in self.by["clock"]:
            if c["shift"] > shifts[c["n"]] and not within(self.connected[c["n"]], c["t"], c["t"] + 5) and not self.befell(c["n"], c["t"], c["t"]):
                steps.append((c["n"], c["t"]))
            shifts[c["n"]] = c["shift"]
        return steps

    def fuzz(self, t):
        """A node in such doubt adds its readings' delay to every until."""
        return .25 if self.doubts(None, t) else .003

    def rule_marks(self):
        marked = [(e, e["stale"]) for kind in ("pooled", "blocks", "policy") for e in self.by[kind]]
        marked += [(e, e["got"]["stale"]) for kind in ("prefix", "fleet", "why") for e in self.by[kind] if e["code"] == 200 and not e.get("at")]
        marked += [(e, e["got"]["state"] != "fresh") for e in self.by["status"] if e["code"] == 200]
        marked += [({**e, "t0": when(e["rows"][0][4]), "t1": e["t"]}, e["rows"][0][3]) for e in self.by["events"]]
        for e, stale in marked:
            if within(self.narrow[e["n"]], e["t0"] - 30, e["t1"]):
                self.hold_that("8 stale after 30 s in a cut", stale, e, e["k"])
            if within(self.narrow[e["n"]], e["t0"] - 12, e["t1"]):
                self.hold_that("36,89 stale after 13 s without a wide majority", stale, e, e["k"])
            if stale and (e["k"] == "events" and (self.doubts(e["n"], e["t1"]) or self.may_wait({**e, "p": e["rows"][0][1]})) or any(c["n"] == e["n"] and e["t0"] - 1 < c["t"] < e["t1"] + .1 for c in self.by["clock"])):
                continue  # for a moment after a step of its clock a node asks for the time again
            if e["k"] in ("prefix", "why") and stale and (e["got"]["state"] in ("block", "local") and self.may_wait(e) or self.doubts(e["n"], e["t1"])):
                continue
            if within(self.wide[e["n"]], e["t0"], e["t1"]):
                self.hold_that("38 a node with a wide majority is fresh", not stale, e, e["k"], e.get("p", ""))
        for e in self.by["refusal"]:
            self.hold_that("39,86 decisions get 503 only just after a start", e["code"] == 503 and (self.befell(e["n"], e["t0"] - 30, e["t1"]) or self.befell(e["n"], e["t0"] - 10, e["t1"], "pause")), e, e["got"])

    # ---- single prefixes

    def bounds(self, prefix, stance, e):
        votes = [v for v in self.votes.get(prefix, ()) if v[3] == stance]
        sure = [v for v in votes if v[1] <= e["t0"] - DUE and v[0] + self.life - SLACK > e["t1"] and v[2] != self.liar and v[4] and not self.dead(v, e["t1"] + 5)]
        maybe = [v for v in votes if v[0] - SLACK <= e["t1"] and v[0] + self.life + SLACK + .3 > e["t0"] and not self.dead(v, e["t0"] - DUE)]
        sites = lambda some: len({self.run["seats"][v[2]][1] for v in some if v[2] < self.N})
        return self.total(sure, False) / 100 / self.N, self.total(maybe, True) / 100 / self.N, sites(sure), sites(maybe) + self.hostile

    def rule_prefixes(self):
        suspicions = defaultdict(list)
        for e in self.by["suspicion"]:
            suspicions[e["n"], e["p"]].append(e)
        for e in self.by["prefix"] + [e for e in self.by["why"] if not e["at"]]:
            if e["code"] != 200:
                continue
            n, prefix, got, t0, t1 = e["n"], e["p"], e["got"], e["t0"], e["t1"]
            state, truth, (low, high, few, many) = got["state"], self.truth(prefix), self.bounds(prefix, "attack", e)
            least, most, _, _ = self.bounds(prefix, "clear", e)
            self.hold_that("42 support is never too high", got["support"] <= high + 2e-4 and got["clear"] <= most + 2e-4 and got["sites"] <= many, e, got, high, most)
            if not got["partial"]:
                self.hold_that("42,80,87 support is whole unless partial", got["support"] >= low - 2e-4 and got["clear"] >= least - 2e-4 and got["sites"] >= few, e, got, low, least)
            if prefix.startswith("99."):
                continue
            at = lambda *kinds: any(within(truth[kind], t0, t1) for kind in kinds)
            if not got["stale"] and at("block"):
                self.hold_that("5,36,82 a due prefix is a block", state == "block", e, got)
            free = at("innocent", "ended") or at("lifted") and not got["stale"]
            if free:
                self.hold_that("6,33,34 a free prefix is no block", state != "block", e, got)
            if state == "block" and e["k"] == "prefix":
                self.hold_that("83 a block without a certificate is marked stale", got["certified"] or got["stale"] or not at("block"), e, got)
            sure_watch, may_watch = low >= .01 + 1e-9 and few >= 3 and not got["partial"], high >= .01 - 1e-9 and many >= 3
            cleared = self.quorum([v for v in self.votes.get(prefix, ()) if v[3] == "clear" and v[0] - SLACK <= t1], 20 * self.N, True)
            may_own = sure_own = 0
            for hundredths, r in self.sensed.get((n, prefix), ()):
                first, last = min(x["t0"] for x in self.tries[r]), self.place[r][2] if r in self.place else max(x["t1"] + 60 * (x["code"] == 0) for x in self.tries[r])
                last = max([last, *(v[0] for v in self.votes.get(prefix, ()) if v[2:] == (n, "attack", hundredths) and v[0] <= t1 + SLACK)])  # signed late
                if first <= t1 and (last + self.life + 1 > t0 or self.befell(n, t0 - .5, t1, "pause") and (got["stale"] or last + self.life + DUE > t0)):
                    may_own = max(may_own, hundredths)
                if first + self.life - 1 > t1 and not self.dead((first, 0, n), t1) and cleared < first - SLACK and any(
                        x["t1"] < t0 and (x["code"] in (200, 503) and not self.befell(n, first, t1) or x["code"] == 200 and not got["partial"] and x["t1"] < t0 - DUE) for x in self.tries[r]):
                    sure_own = max(sure_own, hundredths)
            if sure_own >= 95 or sure_own >= 80 and sure_watch:
                self.hold_that("9 a stale node makes local decisions" if got["stale"] else "40 the own sensor's word makes a local block", state in ("local", "block"), e, got, sure_own)
            elif sure_watch and (sure_own >= 20 or any(x["code"] == 200 and x["t1"] < t0 and t1 < x["t0"] + 59 and cleared < x["t0"] - SLACK and not self.befell(n, x["t0"], t1) for x in suspicions[n, prefix])):
                self.hold_that("40,198 a watched prefix that the own sensor saw is limited", state in ("limit", "local", "block"), e, got, sure_own)
            if sure_watch or low == .01 and few >= 3 and not got["partial"]:
                self.hold_that("41 1% from 3 sites is watched", state != "none", e, got)
            if state in ("watch", "limit"):
                self.hold_that("41 nothing else is watched", may_watch, e, got)
            if state == "limit":
                self.hold_that("40,81 a local or limit has a ground", may_own >= 20 or any(x["t0"] < t1 and t0 < x["t1"] + 61 + 60 * (x["code"] == 0) for x in suspicions[n, prefix]), e, got)
            if state == "local" and free:
                self.hold_that("40,81 a local or limit has a ground", may_own >= 95 or may_own >= 80 and may_watch, e, got)
            if state in ("local", "limit") and at("lifted") and not got["stale"]:
                newest = max([0, *(max(x["t1"] + 60 * (x["code"] == 0) for x in self.tries[r]) if r not in self.place else self.place[r][2] for _, r in self.sensed.get((n, prefix), ()) if self.requests[r]["t"] < t1),
                              *(x["t1"] + 60 * (x["code"] == 0) for x in suspicions[n, prefix] if x["t0"] < t1)])
                self.hold_that("40 a quorum of clears ends a local or limit", newest + SLACK > min(v[0] for v in self.votes[prefix] if v[3] == "clear"), e, got)

    def rule_why(self):
        names = [f"sensor-{n}" for n in self.all]
        for e in self.by["why"]:
            if e["code"] != 200 or e["p"].startswith("99."):
                continue
            got, truth, t = e["got"], self.truth(e["p"]), e["at"]
            real = {(names[n], stance, h, round(stamp, 3)) for stamp, _, n, stance, h in self.votes.get(e["p"], ())}
            self.hold_that("58 why names only verdicts that were posted", all((v[0], v[1], v[2], round(when(v[3]), 3)) in real for v in got["verdicts"] if not (self.hostile and v[0] == names[self.liar])), e, e["p"], got["verdicts"])
            if got["state"] == "block" and got["search"]["done"] and not got["search"]["unreachable"] and within(self.wide[e["n"]], e["t0"], e["t1"]):
                self.hold_that("58,148,152 why shows the quorum of a block", sum(v[2] for v in got["verdicts"] if v[1] == "attack") >= 20 * self.N, e, e["p"], t and t - self.zero, got["summary"], got["verdicts"])
            if t and got["state"] != "unknown":
                blocked = got["state"] == "block"
                wrong = any(within(truth[kind], t, t) for kind in (["innocent", "ended"] + ["lifted"] * (not got["stale"] or not got["recorded"]) if blocked else ["block"] * (not got["stale"])))
                self.hold_that("151 why at a past time gives the state then", not wrong, e, e["p"], round(t - self.zero, 2), {k: got[k] for k in ("state", "stale", "recorded", "summary")})
        for e in self.by["reasons"]:
            self.hold_that("160 reasons and newest are in order", e["code"] != 200 or e["got"] == e["asked"], e, e)
        for e in self.by["newest"]:
            if e["code"] == 200:
                times = [when(t) for t in e["got"]["since"]]
                self.hold_that("160 reasons and newest are in order", times == sorted(times, reverse=True) and len(times) == min(100, e["got"]["total"]), e, e["got"]["total"])

    # ---- copies that clients keep

    def rule_events(self):
        for n in self.all:
            mirror, listed, touched, opened, heard, resent = set(), set(), {}, INF, 0, set()
            lines = [(e["t1"] + 2 if e["k"] == "blocks" else e["t"], e) for kind in ("stream", "events", "stream_end", "blocks") for e in self.by[kind] if e["n"] == n]
            for t, e in sorted(lines, key=lambda line: line[0]):
                if e["k"] == "stream":
                    if e["asked"] != "0":
                        self.hold_that("52,161 a stream resumes, or says that it resends", e["given"] == e["asked"] or e["given"] == "0" and self.befell(n, heard - 1, t), e, e)
                    resent |= mirror
                    opened, heard, mirror = t, t, set() if e["given"] == "0" else mirror
                elif e["k"] == "stream_end":
                    opened = INF
                elif e["k"] == "events":
                    for number, prefix, state, stale, time in e["rows"]:
                        self.hold_that("52,162 each event is a change", (state == "block") != (prefix in mirror), e, prefix, state)
                        (mirror.add if state == "block" else mirror.discard)(prefix)
                        touched[prefix], truth, at = t, self.truth(prefix), when(time)
                        is_new = t > opened + 1 and prefix not in resent
                        resent.discard(prefix)
                        if state == "block":
                            self.hold_that("6,33 no event blocks a free prefix", not any(within(truth[k], at, at) for k in ["innocent", "ended"] + ["lifted"] * (not stale or is_new)), e, prefix, stale, time)
                        elif state not in ("allowed", "denied"):
                            self.hold_that("7,32,85,86 no event ends a due block, stale or not", not within(truth["block"], at, at), e, prefix, state, stale, time)
                else:
                    listed.update(e["put"])
                    listed.difference_update(e["gone"], (p for p, is_certified in e["put"].items() if not is_certified))
                    if opened < e["t0"] and not self.befell(n, e["t0"], t) and not self.befell(n, e["t0"], t, "pause"):
                        differ = [p for p in mirror ^ listed if not p.startswith("99.") and touched.get(p, 0) < e["t0"]]
                        self.hold_that("52 a copy kept from events equals the list", not differ, e, len(differ), differ[:3])

    def rule_feeds(self):
        for n in self.all:
            polls = [e for e in self.by["pooled"] if e["n"] == n]
            fresh = []
            for a, b in zip(polls, polls[1:]):
                if not a["stale"] and not b["stale"] and b["t1"] - a["t0"] < 2 and not self.befell(n, a["t0"], b["t1"]):
                    fresh[-1:] = [[fresh[-1][0], b["t0"]]] if fresh and fresh[-1][1] == a["t0"] else [*fresh[-1:], [a["t1"], b["t0"]]]
            held, told = {}, set()
            for k, e in enumerate(e for e in self.by["taxii"] if e["n"] == n):
                if any(x["wipe"] and x["n"] == n and any(t < x["restart"] < e["t1"] for _, _, t in held.values()) for x in self.rotations):
                    held.clear()  # docs/api.md: ids do not outlast a lost last-seal
                held.update({name: (prefix, 0 if revoked else when(until), e["t0"]) for name, prefix, until, revoked in e["rows"]})
                if k % 4 == 0 and e["code"] == 200 and within(fresh, e["t0"] - 3, e["t1"]):
                    live = {prefix: t for prefix, until, t in held.values() if until > e["t1"]}
                    for prefix in self.asked_about - told:
                        truth = self.truth(prefix)
                        if within(truth["lifted"], e["t0"] - 3, e["t1"]):
                            told.add(prefix)
                            self.hold_that("171 a TAXII client holds no lifted block", prefix not in live, e, prefix, "restarted since:", prefix in live and self.befell(n, live[prefix], e["t1"]))
                        elif not prefix.startswith("99.") and within(truth["block"], e["t0"] - 3, e["t1"] + 3):
                            self.hold_that("171 a TAXII client holds every due block", prefix in live, e, prefix)
            held = set()
            for k, e in enumerate(e for e in self.by["file"] if e["n"] == n):
                held.update(e["put"])
                held.difference_update(e["gone"])
                for prefix in e["gone"]:
                    if not prefix.startswith("99.") and any(a < e["t0"] and b > e["t0"] - self.hold + 5 for a, b in fresh):  # within a lease
                        self.hold_that("63,202,203 the list enforcer drops no due block", not within(self.truth(prefix)["block"], e["t0"] - 2, e["t1"]), e, prefix)
                if k % 10 == 0 and within(fresh, e["t0"] - 12, e["t1"]):
                    wrong = [p for p in self.asked_about if not p.startswith("99.") and any(within(self.truth(p)[kind], e["t0"] - 2, e["t1"]) for kind in (("lifted", "ended", "innocent") if p in held else ("block",)))]
                    self.hold_that("63,203,211 a fresh node's list file is right", not wrong, e, len(wrong), [(p, p in held) for p in wrong[:3]])

    # ---- the policy and the allowlist

    def policy_states(self, changes, e, stale):
        grace = 2 if within(self.calm, e["t0"] - 10, e["t1"]) else DUE
        done = [k for k, c in enumerate(changes) if c["done"] and (c["t1"] + grace < e["t0"] or self.befell(e["n"], c["t1"], e["t0"]) and c["t1"] < e["t0"]) and not stale]
        states = set() if done else {"remove"}
        for c in changes[done[-1] if done else 0:]:
            if c["t0"] < e["t1"]:
                states |= {c["verb"]} if not c["lasts"] or e["t0"] < c["t1"] + c["lasts"] + 1 else set()
                states |= {"remove"} if c["lasts"] and e["t1"] > c["t0"] + c["lasts"] - 1 else set()
        for c in changes:  # an allow by one key replaces nothing, so an earlier try lasts its own time
            states |= {c["verb"]} if c["lasts"] and c["t0"] < e["t1"] and e["t0"] < c["t1"] + c["lasts"] + 1 else set()
        return states

    def allowed_states(self, changes, e):
        begun = [c for c in changes if c["n"] == e["n"] and c["t0"] < e["t1"] and c["code"] >= 0]
        if begun and (not begun[-1]["done"] or begun[-1]["t1"] > e["t0"] or self.befell(e["n"], begun[0]["t0"], e["t1"], "wipe", "old")):
            return {True, False}
        return {bool(begun) and begun[-1]["verb"] == "add"}

    def rule_policy(self):
        changes, allows = defaultdict(list), defaultdict(list)
        for e in self.by["change"]:
            changes[e["p"]].append(e)
            if within(self.narrow[e["n"]], e["t0"], e["t1"]):
                self.hold_that("113 no change succeeds without a wide majority", not e["done"], e, e)
            if within(self.calm, e["t0"], e["t1"]) and (e["verb"] != "remove" or [c["verb"] for c in changes[e["p"]][:-1] if c["done"] or c["verb"] == "remove"][-1:] in (["allow"], ["deny"])):
                self.hold_that("60,66 a change succeeds when all are in reach", e["done"], e, e)
        for e in self.by["allowlist"]:
            allows[e["p"]].append(e)
        for n in self.all:
            held = defaultdict(set)
            for k, e in enumerate(e for kind in ("policy", "allowed", "blocks") for e in self.by[kind] if e["n"] == n):
                items = held[e["k"]]
                items.update(p for p in e["put"] if p.startswith("99."))
                items.difference_update(e["gone"])
                for prefix in changes if e["k"] == "policy" and not e["stale"] else ():
                    states, got = self.policy_states(changes[prefix], e, False), {verb for verb in ("allow", "deny") if f"{prefix} {verb}" in items} or {"remove"}
                    self.hold_that("69,112,120 a fresh node has the policy that was acknowledged", got <= states, e, prefix, got, states)
                for prefix in allows if e["k"] == "allowed" else ():
                    if allows[prefix][0]["n"] == n and len(states := self.allowed_states(allows[prefix], e)) == 1:
                        self.hold_that("43,69,215 a saved allowlist change stays", (prefix in items) in states, e, prefix, states)
                for prefix in [*changes, *allows] if e["k"] == "blocks" and not e["stale"] else ():
                    states = self.policy_states(changes[prefix], e, False) if prefix in changes else {"allow" if s else "remove" for s in self.allowed_states(allows[prefix], e)}
                    stem = prefix.rsplit(".", 1)[0]
                    if len(states) == 1 and within(self.truth(stem + ".0/24")["block"], e["t0"], e["t1"]):
                        owed = {stem + ".0/24"} if states != {"allow"} else {stem + ".0/26", stem + ".128/25"} if prefix.endswith("/26") else set()
                        got = {p for p in items if p.startswith(stem + ".")}
                        self.hold_that("43,114,115,159 the list is blocks and denies less what is allowed", got == owed | ({prefix + " denied"} if states == {"deny"} else set()), e, prefix, states, got)
        for e in self.by["prefix"]:
            if e["code"] == 200 and (e["p"] in changes or e["p"] in allows):
                states = self.policy_states(changes[e["p"]], e, e["got"]["stale"]) if e["p"] in changes else {"allow" if s else "remove" for s in self.allowed_states(allows[e["p"]], e)}
                self.hold_that("81,114 allowed and denied win over other states", {"allowed": "allow", "denied": "deny"}.get(e["got"]["state"], "remove") in states, e, e["got"], states)

    # ---- the node's word on itself and others

    def rule_status(self):
        times = {}
        for e in self.by["status"]:
            if e["code"] != 200:
                continue
            n, got = e["n"], e["got"]
            self.hold_that("23 no honest node is called forked", self.hostile or not got["forked"], e, got)
            if got["state"] == "fresh":
                t = when(got["mesh_time"])
                self.hold_that("45,88 the mesh's time is right and never goes back", t >= times.get(n, 0) and e["t0"] - SLACK <= t <= e["t1"] + SLACK, e, round(t - e["t0"], 3), round(t - times.get(n, 0), 3))
                times[n] = t
            else:
                self.hold_that("132 not repaired while not fresh", not got["repaired"], e, got)
            if within(self.narrow[n], e["ready_t0"] - 13, e["t1"]):
                self.hold_that("59,176 not ready in a cut", e["ready"] != 200, e, got)
            if e["ready"] == 200 and not any(x["t0"] - 1 < e["t1"] and e["ready_t0"] < (x["t1"] + 2 if x["kind"] == "pause" and n in x["nodes"] else x["t0"]) + 14 for x in self.faults):
                self.hold_that("59,176 a ready node is fresh, whole and writable", got["state"] == "fresh" and got["writable"] and not got["partial"], e, got)
            if within(self.calm, e["ready_t0"], e["t1"]):
                self.hold_that("38,87,126 with all in reach a node is ready", e["ready"] == 200 and not got["partial"], e, got)
        for e in self.by["reporters"]:
            if e["code"] == 200:
                rows = [r for r in e["got"] if r[0] in {f"sensor-{n}" for n in self.all}]
                self.hold_that("23,46,95 honest seats keep their weight", all((.99 <= r[1] <= 1 or int(r[0][7:]) >= self.N) and not r[2] for r in rows if r[0] != f"sensor-{self.liar}"), e, rows)
                if within(self.wide[e["n"]], e["t0"], e["t1"]):
                    self.hold_that("80 a connected node has heard each log to its end", all(r[3] >= self.acked_by(self.log_at(int(r[0][7:]), e["t1"]), e["t0"] - 2) for r in rows), e, rows)
                if e["state"] == "fresh" and e["state_t0"] > self.caught + 3 and not self.befell(e["n"], e["state_t0"], e["t1"]):
                    self.hold_that("13,47,93 a caught liar stays under 0.1", all(r[1] <= .1 for r in rows if r[0] == f"sensor-{self.liar}"), e, rows[-1])
        for e in self.by["fleet"]:
            for m in self.all if e["code"] == 200 else ():
                state = e["got"]["nodes"].get(f"sensor-{m}", "silent")
                if self.hostile and m == self.liar:
                    continue
                if m != e["n"] and any(x["t0"] + 13 < e["t0"] and e["t1"] < x["t1"] for x in self.own[m]):
                    self.hold_that("173,174 the fleet shows who is silent or fresh", state == "silent", e, m, state)
                elif within(self.calm, e["t0"] - 2, e["t1"]):
                    self.hold_that("173,174 the fleet shows who is silent or fresh", state == "fresh", e, m, state)
        for e in self.by["healthz"] + self.by["status"]:
            if e["code"] or not (self.befell(e["n"], e["t0"] - 1, e["t1"]) or self.befell(e["n"], e["t0"] - 1, e["t1"], "pause")):
                self.hold_that("53,175,177 a running node answers healthz and status", e["code"] == 200, e, e)
        for e in self.by["exit"]:
            self.hold_that("53 no node exits or throws, and SIGTERM exits 0", e["how"] != "by itself" and (e["how"] != "term" or e["code"] == 0 or e["code"] in (143, -15) and self.befell(e["n"], e["t"] - 3, e["t"] - 1)), e, e)
        for e in self.by["traces"]:
            self.hold_that("53 no node exits or throws, and SIGTERM exits 0", not e["lines"], e, e["lines"][:2])
        for e in self.by["settled"]:
            self.hold_that("24,38,131 in the end all are fresh, writable and repaired", not e["why"], e, e["why"])

    def rule_rosters(self):
        for e in self.by["status"]:
            if e["code"] == 200 and e["got"]["state"] == "fresh" and within(self.calm, e["t0"] - 10, e["t1"]):
                owed = max([1, *(x["version"] for x in self.by["roster"] if x["t"] < e["t0"] - 10)])
                self.hold_that("49,69,108 a published roster reaches every node and stays", e["got"].get("roster_version", 0) >= owed, e, owed, e["got"])

    def judge(self, only=None):
        for name in dir(self):
            if name.startswith("rule_") and only in (None, name[5:]):
                getattr(self, name)()
        return self


def read_record(folder):
    """A record that still grows is judged up to the last moment at which all logs were read to their ends."""
    gc.disable()
    record = defaultdict(list)
    for text in open(Path(folder) / "record.jsonl"):
        if text.endswith("\n"):
            record[(line := json.loads(text))["k"]].append(line)
    if not record["end"]:
        old = {e["old"] for e in record["rotation"]}
        edge = min({e["log"]: e["t0"] for e in record["tail"] if e["whole"] and e["log"] not in old}.values()) - 1
        for kind in record.keys() - {"fault", "request", "tail", "run", "log_name", "rotation", "change", "allowlist", "broken", "suspicion"}:
            record[kind] = [e if e.get("t1", e.get("t", 0)) < edge else {**e, "code": 0, "got": {}, "patience": 0} for e in record[kind] if e.get("t1", e.get("t", 0)) < edge - 3 * (kind == "blocks") or kind == "try"]
        record["log"] = record["tail"]
    return record


def plant(record, base, part):
    """Each plant changes one line of the record, or adds one."""
    ok = lambda e: e.get("code") == 200
    at = lambda e, kind: within(base.truth(e["p"])[kind], e["t0"], e["t1"]) and not e["p"].startswith("99.")
    some = lambda e, kind: next((p for p in sorted(base.asked_about) if not p.startswith("99.") and within(base.truth(p)[kind], e.get("t0", e.get("t")) - 3, e.get("t1", e.get("t")) + 3)), None)
    stale_change = lambda e, kind: e["stale"] and not base.befell(e["n"], e["t0"] - 30, e["t1"]) and next(
        (p for p in sorted(base.asked_about) if not p.startswith("99.") and within(base.truth(p)[kind], e["t0"] - 45, e["t1"] + 3) and base.is_wrong_change(e["n"], p, True, e["t0"] - 3, e["t1"])), None)
    got = lambda **fields: lambda e: e["got"].update(fields)
    seen = lambda e: e["r"] in base.place and len(base.tries[e["r"]]) == 1 and ok(e)
    plants = [
        ("a log loses its end", "log", lambda e: e["log"] == 1, lambda e: e["rows"].__delitem__(slice(-400, None)), "posts", "2,21,22"),
        ("an entry is altered", "log", lambda e: e["rows"], lambda e: e["rows"][0].__setitem__(5, 77), "posts", "3,18"),
        ("a log has a gap", "log", lambda e: len(e["rows"]) > 9, lambda e: e["rows"].pop(5), "posts", "4 a log"),
        ("a request is logged twice", "log", lambda e: 0 < len(e["rows"]) < 20000 and e["rows"][0][0] == 1, lambda e: e["rows"].append(e["rows"][0]), "posts", "19 a request"),
        ("a 200 has other numbers", "try", ok, got(first_seq=10 ** 9), "posts", "2,21,22"),
        ("a refused request appears", "try", seen, lambda e: e.update(code=429), "posts", "20 "),
        ("a minority acknowledges", "try", lambda e: within(base.minority[e["n"]], e["t0"], e["t1"]), lambda e: e.update(code=200, got=dict(first_seq=1, last_seq=1, log=next(iter(base.log_of)))), "posts", "73 "),
        ("a 503 with no fault", "try", lambda e: seen(e) and within(base.calm, e["t0"], e["t1"]) and not base.requests[e["r"]]["confirms"], lambda e: e.update(code=503), "posts", "27 "),
        ("a pipeline is out of order", "pipeline", lambda e: all(r in base.place for r in e["rs"]), lambda e: e["rs"].reverse(), "posts", "28 "),
        ("two copies", "copies", bool, lambda e: e.update(held=[1, 1] + [0] * (base.N - 2)), "posts", "1 three"),
        ("a read ends early", "read", lambda e: ok(e) and not e["local"] and len(e["got"]) == 200, lambda e: e["got"].clear(), "reads", "25,75"),
        ("a read differs", "read", lambda e: ok(e) and e["got"], lambda e: e["got"][0].__setitem__(3, "x"), "reads", "3,4 "),
        ("a last read differs", "last_read", lambda e: not e["local"], lambda e: e.update(hash=""), "reads", "2,3,4,25"),
        ("a search hides an entry", "search", lambda e: ok(e) and e["got"]["complete"] and any(r[2] == e["p"] and r[0] <= base.acked_by(e["log"], e["t0"] - DUE) for r in e["got"]["rows"]), got(rows=[]), "reads", "153"),
        ("a list lacks a block", "pooled", lambda e: not e["stale"] and some(e, "block"), lambda e: e["gone"].append(some(e, "block")), "blocks", "5,7,31"),
        ("a list has a false block", "pooled", bool, lambda e: e["put"].update({"1.2.3.0/24": [rig.iso(e["t0"]), True]}), "blocks", "6,14"),
        ("a lifted block returns", "pooled", lambda e: not e["stale"] and some(e, "lifted"), lambda e: e["put"].update({some(e, "lifted"): [rig.iso(e["t0"]), True]}), "blocks", "33,36"),
        ("a lifted block returns in a stale list", "pooled", lambda e: stale_change(e, "lifted"), lambda e: e["put"].update({stale_change(e, "lifted"): [rig.iso(e["t0"]), True, True]}), "blocks", "7,33 no stale"),
        ("a lifted block stays, marked, in a calm", "pooled", lambda e: within(base.calm, e["t0"], e["t1"]) and some(e, "lifted"), lambda e: e["put"].update({some(e, "lifted"): [rig.iso(e["t0"]), True, True]}), "blocks", "33 a node with"),
        ("stale 25 s after a start", "pooled", lambda e: not e["stale"] and within(base.wide[e["n"]], e["t0"], e["t1"]) and base.befell(e["n"], e["t0"] - 25, e["t0"]), lambda e: e.update(stale=True), "marks", "38 a node"),
        ("a 503 long after a reboot", "try", lambda e: seen(e) and within(base.calm, e["t0"], e["t1"]) and not base.requests[e["r"]]["confirms"] and base.befell(e["n"], 0, e["t0"], "reboot", "wipe", "old"),
         lambda e: e.update(code=503, got=dict(detail="it waits for seats")), "posts", "27 "),
        ("fresh in a cut", "pooled", lambda e: within(base.narrow[e["n"]], e["t0"] - 30, e["t1"]), lambda e: e.update(stale=False), "marks", "8 stale"),
        ("stale with no fault", "pooled", lambda e: not e["stale"] and within(base.calm, e["t0"], e["t1"]), lambda e: e.update(stale=True), "marks", "38 a node"),
        ("support is short", "prefix", lambda e: ok(e) and not e["got"]["partial"] and base.bounds(e["p"], "attack", e)[0] > .01, got(support=0), "prefixes", "42,80"),
        ("support is too high", "prefix", ok, got(support=1), "prefixes", "42 support"),
        ("a due prefix is free", "prefix", lambda e: ok(e) and not e["got"]["stale"] and at(e, "block"), got(state="none"), "prefixes", "5,36,82"),
        ("no local decision in a cut", "prefix", lambda e: ok(e) and e["got"]["stale"] and e["got"]["state"] == "local" and at(e, "innocent") and not base.befell(e["n"], e["t0"] - base.life, e["t1"])
         and any(h >= 95 and base.tries[r][0]["t1"] < e["t0"] and base.tries[r][0]["code"] for h, r in base.sensed[e["n"], e["p"]]), got(state="none"), "prefixes", "9 a stale"),
        ("a watch with no ground", "prefix", lambda e: ok(e) and e["p"] not in base.votes and not e["p"].startswith("99."), got(state="watch"), "prefixes", "41 nothing"),
        ("a wrong past", "why", lambda e: ok(e) and e["at"] and not e["p"].startswith("99.") and within(base.truth(e["p"])["innocent"], e["at"], e["at"]), got(state="block"), "why", "151"),
        ("an event is lost", "events", lambda e: within(base.calm, e["t"], e["t"] + 5), lambda e: e["rows"].pop(), "events", "52"),
        ("a policy entry is lost", "policy", lambda e: e["put"], lambda e: e["put"].clear(), "policy", "69,112"),
        ("an allow is lost", "allowed", lambda e: e["put"] and sum(x["p"] in e["put"] for x in record["allowlist"]) == 1, lambda e: e["put"].clear(), "policy", "43,69"),
        ("a node is called forked", "status", ok, got(forked=["x"]), "status", "23 no"),
        ("ready in a cut", "status", lambda e: ok(e) and within(base.narrow[e["n"]], e["t0"] - 20, e["t1"]), lambda e: e.update(ready=200), "status", "59,176 not"),
        ("the liar has its weight back", "reporters", lambda e: ok(e) and e["state"] == "fresh" and e["t0"] > base.caught + 9, lambda e: [r.__setitem__(1, 1) for r in e["got"]], "status", "13,47"),
        ("an until misses a renewal", "pooled", lambda e: not e["stale"] and some(e, "block"), lambda e: e["put"].update({some(e, "block"): [rig.iso(e["t0"] + 5), True]}), "until", "34,36 a fresh until"),
        ("an until goes back", "pooled", lambda e: not e["stale"] and some(e, "block"), lambda e: e["put"].update({some(e, "block"): [rig.iso(e["t0"] + 5), True]}), "until", "34,35,36"),
        ("an until is 1 s off", "pooled", lambda e: e["put"], lambda e: [row.__setitem__(0, rig.iso(when(row[0]) + 1)) for row in e["put"].values()], "until", "34 until is exactly"),
        ("a stale node drops a block", "pooled", lambda e: e["stale"] and not base.befell(e["n"], e["t0"] - 30, e["t1"]) and some(e, "block"), lambda e: e["gone"].append(some(e, "block")), "until", "37,86"),
        ("a given block vanishes", "pooled", lambda e: not e["stale"] and some(e, "block"), lambda e: e["gone"].append(some(e, "block")), "until", "32,35,37"),
        ("a block outlasts its hold", "pooled", lambda e: e["t0"] > base.zero + base.life + base.hold + 30 and some(e, "ended"), lambda e: e["put"].update({some(e, "ended"): [rig.iso(e["t0"]), True]}), "blocks", "34 no list"),
        ("a new entry changes later", "tail", lambda e: e["rows"], lambda e: e["rows"][0].__setitem__(1, "x"), "more", "2,3 every"),
        ("a log's end goes back", "read", lambda e: ok(e) and not e["local"] and len(e["got"]) == 200 and e["start"] < base.acked_by(e["log"], e["t0"] - 30), lambda e: e["got"].clear(), "more", "4,25"),
        ("a wrong clock goes unseen", "status", lambda e: ok(e) and e["got"]["state"] == "fresh" and abs(e["got"]["clock_error_ms"]) > 9000 and all(abs(c["t"] - e["t0"]) > 5 for c in record["clock"]), got(clock_error_ms=0), "more", "88 "),
        ("the mesh's time is wrong", "status", lambda e: ok(e) and e["got"]["state"] == "fresh", lambda e: e["got"].update(mesh_time=rig.iso(e["t0"] + 3)), "status", "45,88"),
        ("a waiting lift is not marked", "prefix", lambda e: ok(e) and not e["got"]["stale"] and at(e, "lifted"), got(state="block"), "waits", "33,36 a block"),
        ("a node dies", "exit", bool, lambda e: e.update(how="by itself"), "status", "53 no"),
    ]
    missed = 0
    for name, kind, fits, change, group, rule in plants[part[0]::part[1]]:
        k = next((k for k, e in enumerate(record[kind]) if fits(e)), None)
        if k is None:
            print(f"no place  {name}")
            continue
        before = record[kind][k]
        change(line := copy.deepcopy(before))
        record[kind][k] = line
        check = Check(record) if kind in ("log", "try") else copy.copy(base)
        if kind not in ("log", "try"):
            check.counts, check.wrong = Counter(), defaultdict(list)
        found = any(r.startswith(rule) and set(lines) - set(base.wrong.get(r, ())) for r, lines in check.judge(group).wrong.items())
        record[kind][k], missed = before, missed + (not found)
        print("found    " if found else "MISSED   ", name, flush=True)
    return missed


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--plant", action="store_true")
    parser.add_argument("--prefix", nargs="*", help="print what is known of these")
    parser.add_argument("--show", type=int, default=4)
    parser.add_argument("--part", type=int, nargs=2, default=[0, 1], help="with --plant: the Kth of M parts")
    parser.add_argument("--only", help="one group of rules")
    args = parser.parse_args()
    record = read_record(args.folder)
    if record["broken"] or not record["end"]:
        print("the load script failed:", record["broken"][:1])
    check = Check(record)
    for prefix in args.prefix or ():
        since = lambda t: round(t - check.zero, 2)
        print(prefix, *(f"\n  signed {since(v[0])} acknowledged {since(v[1])} {v[2:]}" for v in sorted(check.votes[prefix])))
        print({k: [[since(a), since(b)] for a, b in spans] for k, spans in check.truth(prefix).items() if not callable(spans)})
        for n in check.all:
            print(n, [(since(e["t0"]), "stale" * e["stale"], prefix in e["put"] and (since(when(e["put"][prefix][0])), *e["put"][prefix][1:3])) for e in record["pooled"] if e["n"] == n and (prefix in e["put"] or prefix in e["gone"])])
    if args.prefix:
        sys.exit()
    check.judge(args.only)
    (args.folder / "flags.json").write_text(json.dumps(check.wrong, indent=1))
    if args.plant:
        sys.exit(1 if plant(record, check, args.part) else 0)
    for rule in sorted(check.counts, key=lambda r: (int(r.split()[0].split(",")[0]), r)):
        print(f"{check.counts[rule]:9} checked {len(check.wrong.get(rule, ())):6} wrong  {rule}", dict(Counter(line[line.index("["):line.index("]") + 1] for line in check.wrong.get(rule, ()))) or "")
        lines = sorted(check.wrong.get(rule, ()), key=lambda line: float(line.split()[0][2:]))
        for line in lines[::max(1, len(lines) // args.show)][:args.show + 1]:
            print("             ", line)
    (args.folder / "counts.json").write_text(json.dumps({rule: [count, len(check.wrong.get(rule, ()))] for rule, count in check.counts.items()}))
    machine = record["machine"]
    print("faults:", dict(Counter(e["kind"] for e in check.faults)), "\nentries:", sum(map(len, check.logs.values())), "answers to posts:", dict(Counter(e["code"] for e in record["try"])),
          f"\ncores busy {sum(e['busy'] for e in machine) / len(machine):.0%}, the client at most {max(e['late'] for e in machine)} s late")
    sys.exit(2 if record["broken"] or not record["end"] else 1 if any(check.wrong.values()) else 0)
