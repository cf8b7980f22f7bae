"""The rows of "Changes" in docs/promise-list.md, and nothing else."""
import collections
import functools

from directed_judge import DirectedJudge
from judge import merged, touches
from reference import DUE, INF, SKEW, Reference, quorum_time, tenth_up

STARTS = ("start", "kill", "wipe", "old")
ROUNDING = 0.0002  # of a share, as the API prints it


def most_liars(seats):
    return (len(seats) - 1) // 5


def wide_majority(seats):
    return (len(seats) + most_liars(seats)) // 2 + 1


class Tally(collections.namedtuple("Tally", "share sites")):
    @property
    def is_watch(self):
        return self.share >= 0.01 and self.sites >= 3


class AmendedReference(Reference):
    def certain(self, stance):
        """Items 32 and 33: of the clear quorums that the plain reference owes, those that need no liar or that nobody can have outdone."""
        clears = [vote for vote in self.votes if vote.stance == "clear" and vote.truthful and vote.reachable < INF]
        if stance == "attack" or not clears:
            return super().certain(stance)
        run, owed, steps = self.run, [], []
        for t in sorted({tenth_up(vote.reachable) for vote in clears} | {roster["t1"] + 1.1 for roster in run.rosters[1:]}):
            live = [(v.sent, v.acked + SKEW, v.node, v.hundredths * run.least_weight[v.node]) for v in clears if v.reachable <= t < v.sent + run.life - DUE - SKEW]
            for when in {t} | {back for back in run.returns if back > t}:  # a lift that waits stays owed, however long that takes
                owed.append((when, min(self.lifting(live, when, roster["seats"]) for roster in run.rosters_in(t - 1, when + DUE + 2))))
        for t, best in sorted(owed):
            if best > (steps[-1][1] if steps else -INF):
                steps.append((t + DUE, best))
        return steps

    def lifting(self, live, t, seats):
        """The time of the newest quorum of those clears that must lift in the 10 s from `t`."""
        clears = [vote for vote in live if vote[2] in seats]
        bare, away = quorum_time(clears, 21 * len(seats), self.run.life), self.run.out_of_reach(t, t + DUE) & seats
        against = dict.fromkeys(away, 100)
        for vote in self.votes:
            if vote.stance == "attack" and vote.node in seats and vote.acked + SKEW >= bare and vote.sent < t + DUE:
                against[vote.node] = max(vote.hundredths, against.get(vote.node, 0))
        if sum(against.values()) < 21 * len(seats):
            return bare
        is_wide = len(seats - away) >= wide_majority(seats)
        return quorum_time(clears, 21 * len(seats) + 100 * most_liars(seats), self.run.life) if is_wide else -INF


class AmendedJudge(DirectedJudge):
    reference = AmendedReference

    def let_rosters_wait(self):
        """Items 49 and 50: a roster that is due need not be in force before a wide majority of its seats is fresh, or should be."""
        for before, roster in zip(self.rosters, self.rosters[1:]):
            first_fresh = {view["node"]: view["t1"] for view in reversed(self.of["view"]) if view["state"] == "fresh" and view["t1"] > roster["t1"]}
            ready = sorted(min(first_fresh.get(i, 0 if i in self.hostile else INF), self.recovered(i, roster["t1"])) for i in roster["seats"])
            before["over"] = roster["t1"] = max(roster["t1"], ready[wide_majority(roster["seats"]) - 1])

    def recovered(self, node, t):
        """Item 38: when a node must be fresh, from `t` on. Without this bound, staleness would excuse itself."""
        spans = [(fault["t0"], fault["t1"] + (60 if fault["kind"] in STARTS else 20)) for fault in self.of["fault"][1:] if node in fault["nodes"]]
        return next(end for _, end in merged(spans + [(t, t + 20)]) if end > t)

    def read_faults(self):
        """A seat is out of reach while it is paused or cut off, and from a kill until it is fresh again, or should be. A slow seat is in reach."""
        self.let_rosters_wait()
        super().read_faults()
        for fault in self.of["fault"]:  # items 5 and 36: nothing is in reach through liars who drop pages
            if fault["kind"] == "bridge" and "drop-pages" in self.plan["tricks"] and "resumed" in fault:
                for node in min(fault["nodes"], fault["others"], key=len):
                    self.cut_off[node].append((fault["stopped"], fault["resumed"]))
        self.away, self.out_of_reach = {}, functools.cache(self.out_of_reach)
        for i in self.nodes:
            fresh = [view["t0"] for view in self.of["view"] if view["node"] == i and view["state"] == "fresh"]
            spans = [(line["t"] - 2, INF) for line in self.of["exit"] + self.of["retired"] if line["node"] == i]
            spans.append((0, min((line["t"] for line in self.of["started"] if line["node"] == i), default=INF)))
            for fault in self.faults[i]:
                if fault["kind"] in ("pause", "cut", "bridge"):
                    spans.append((fault["t0"], fault["t1"]))
                elif fault["kind"] in STARTS:
                    spans.append((fault["t0"], min([fault["t1"] + 60] + [t for t in fresh if t > fault["t1"]][:1])))
            self.away[i] = merged(spans)
        # Seats that were too few stay so until the roster that makes them enough must be in force.
        waits = [(roster["t0"], roster["t1"]) for roster in self.rosters[1:] if touches(self.too_few_for_fresh, roster["t0"], roster["t0"])]
        self.too_few_for_fresh = merged(self.too_few_for_fresh + waits)
        self.returns = {end + 0.001 for spans in self.away.values() for _, end in spans if end < INF}

    def out_of_reach(self, t0, t1):
        return self.hostile | {i for i, spans in self.away.items() if touches(spans, t0, t1)}

    def rosters_in(self, t0, t1):
        return [roster for roster in self.rosters if roster["t0"] <= t1 and t0 <= roster["over"]]

    def bounds(self, line, stance):
        """The least and the most that a fresh node with whole evidence can have tallied."""
        def tally(votes, weights, seats, slack):
            best = {vote.node: vote.hundredths * weights(vote.node) for vote in sorted(votes, key=lambda vote: vote.hundredths) if vote.node in seats}
            return Tally(sum(best.values()) / 100 / len(seats) + slack, len({self.nodes[i]["site"] for i in best if best[i]}))

        t0, t1, rosters = line["t0"], line["t1"], self.rosters_in(line["t0"] - DUE, line["t1"])
        votes = [vote for vote in self.votes[line["prefix"]] if vote.stance == stance]
        sure = [vote for vote in votes if vote.node not in self.hostile and vote.reachable < t0 - DUE and t1 < vote.sent + self.life - SKEW]
        maybe = [vote for vote in votes if vote.sent < t1 and t0 < vote.acked + self.life + SKEW]
        weighty = set.intersection(*(roster["seats"] for roster in rosters)) - self.liars  # a retired key loses its weight while its roster still waits
        least = [tally(sure, lambda i: self.least_weight[i] * (i in weighty), roster["seats"], -ROUNDING) for roster in rosters]
        most = [tally(maybe, lambda _: 1, roster["seats"], ROUNDING + len(self.hostile) / len(roster["seats"])) for roster in rosters]
        return Tally(*map(min, zip(*least))), Tally(max(t.share for t in most), max(t.sites for t in most) + len(self.hostile))

    def judge_tallies(self):
        """Items 41 and 42."""
        for line in self.of["tally"]:
            if line["partial"] and not line["stale"] and self.connected(line["node"], line["t0"] - 60, line["t1"]):
                self.fail("exact_support", line["t0"], f"{self.where(line['node'], line['t0'])} is still partial after a minute of being connected")
            if line["stale"] or line["partial"]:
                continue
            self.found.tested["exact_support"] += 1
            who, name = self.where(line["node"], line["t0"]), self.name(line["prefix"])
            for stance, field in ("clear", "clear"), ("attack", "support"):
                least, most = self.bounds(line, stance)
                if not least.share <= line[field] <= most.share:
                    self.fail("exact_support", line["t0"], f"{who} gives {name} a {field} of {line[field]}, not {least.share:.4f} to {most.share:.4f}")
            if line["state"] in ("watch", "limit", "none") and least.is_watch == most.is_watch:
                self.found.tested["exact_watch"] += 1
                if (line["state"] != "none") != least.is_watch:
                    self.fail("exact_watch", line["t0"], f"{who} says {line['state']} of {name}, with {least} to {most}")

    def judge_uncertified_blocks(self):
        """Item 6. Until its certificate a block is enforced as `local`, which neither the list of blocks nor their events show."""
        for line in self.of["tally"]:
            reference = self.references[line["prefix"]]
            is_own = any(vote.node == line["node"] and vote.stance == "attack" and vote.sent < line["t1"] for vote in reference.votes)
            if line["state"] == "early" or line["state"] == "limit" and not is_own:
                self.fail("no_false_block", line["t0"], f"{self.where(line['node'], line['t0'])} says {line['state']} of {self.name(line['prefix'])}, which it never accused")
            if (line["state"] == "block" or line["state"] == "local" and not is_own) and reference.holds("never", line["t0"], line["t1"]):
                self.fail("no_false_block", line["t0"], f"{self.where(line['node'], line['t0'])} says {line['state']} of {self.name(line['prefix'])}")

    def judge_readiness(self):
        """Item 59. In a rollout only the node whose turn it is may refuse a verdict or be other than fresh."""
        tested = self.found.tested
        for line in self.of["ready"]:
            if not any(line["t0"] - DUE < fault["t0"] < line["t1"] and fault["t1"] > line["t0"] for fault in self.of["fault"][1:]
                       if line["node"] in fault["nodes"] or len(fault["nodes"]) > 1):
                tested["ready_is_safe"] += 1
                last = self.requests[line["id"]]["tries"][-1]
                if line["partial"] or line["writable"] is False or last["code"] != 200:
                    self.fail("ready_is_safe", line["t0"], f"{self.where(line['node'], line['t0'])} is ready, with partial={line['partial']} and "
                                                           f"writable={line['writable']}, and a post gets {last['code']}: {last['detail']}")
        for turn in self.of["turn"]:
            tries = [(request["node"], one, one["code"] == 200, f"answers {one['code']}: {one['detail']}")
                     for request in self.requests.values() for one in request["tries"] if turn["t0"] < one["t0"] and one["t1"] < turn["t1"]]
            views = [(view["node"], view, view["state"] == "fresh", f"is {view['state']}") for view in self.of["view"] if turn["t0"] < view["t0"] and view["t1"] < turn["t1"]]
            for node, line, is_right, text in tries + views:
                if node in turn["others"]:
                    tested["ready_is_safe"] += 1
                    if not is_right:
                        self.fail("ready_is_safe", line["t0"], f"in a rollout, {self.where(node, line['t0'])} {text}")

    def judge_times(self):
        """Item 3: an acknowledged entry has a time, and the same in every read."""
        times = {(request["node"], seq): None for request in self.requests.values() if request["node"] not in self.hostile
                 for ack in request["acks"][:1] for seq in range(ack["first"], ack["last"] + 1)}
        for read in self.of["read"] + [read for line in self.of["copies"] for read in line["reads"]]:
            shown = (when for when, count in read.get("times", []) for _ in range(count) if read["node"] not in self.hostile)
            for (seq, *_), when in zip(read["entries"], shown):
                if (key := (read["author"], seq)) in times:
                    times[key] = times[key] or when
                    if not when or when != times[key]:
                        self.fail("unaltered", read["t0"], f"entry {seq} of log {read['author']} has the time {when} at node {read['node']}, and {times[key]} before")
                        break

    def note_refusals(self):
        """`available` lets a 429 pass, so the report says how many there were."""
        refused = [one for request in self.requests.values() for one in request["tries"] if one["code"] == 429 and request["node"] not in self.hostile]
        self.found.notes.append(f"posts refused with 429: {len(refused)}" + "".join(f", such as at {one['t0']:.1f} s: {one['detail']}" for one in refused[:1]))

    def judge_rest(self):
        super().judge_rest()
        self.judge_times()
        self.note_refusals()
        self.judge_tallies()
        self.judge_uncertified_blocks()
        self.judge_readiness()
