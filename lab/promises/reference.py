"""What must and must not be blocked, worked out from the clients' record alone, by docs/decisions.md.

A verdict was stamped somewhere between its first sending and its acknowledgement. So each quorum has an earliest certain
time (from acknowledged honest verdicts at 21%) and a latest possible one (from all that was sent, with every hostile peer for it, at 20%).
Between the two, either answer is right.
"""
import collections
import functools
import itertools
import math

INF = float("inf")
DUE = 10  # seconds, from the README's second promise
SKEW = 1.5  # allowed between a stamp and this clock
Vote = collections.namedtuple("Vote", "node stance hundredths sent acked truthful")


def quorum_time(votes, bar, life):
    """The latest moment such that the votes within a life from then reach the bar. A vote is (stamp, other bound, node, weight)."""
    def reached(chosen):
        best, total = {}, 0
        for count, (_, _, node, weight) in enumerate(chosen, 1):
            total += max(0, weight - best.get(node, 0))
            best[node] = max(weight, best.get(node, 0))
            if total >= bar - 1e-6:
                return count

    votes = sorted(votes, reverse=True)
    for k in range((reached(votes) or len(votes) + 1) - 1, len(votes)):
        moment = votes[k][0]
        if reached(vote for vote in votes if vote[0] >= moment and vote[1] <= moment + life):
            return moment
    return -INF


def most_liars(seats):
    return (len(seats) - 1) // 5


def wide_majority(seats):
    return (len(seats) + most_liars(seats)) // 2 + 1


def tenth_up(t):
    return t if t == INF else math.ceil(t * 10) / 10


class Reference:
    """`spans` maps "block", "never", "lifted" and "expired" to the stretches of time in which a current node must agree."""

    def __init__(self, votes, run, policy=()):
        self.votes, self.run = votes, run
        self.removed = []  # the stretches that would be "never", but for a deny that has been removed
        possible = {stance: self.possible(stance) for stance in ("attack", "clear")}
        certain = {"attack": self.certain_attacks(), "clear": self.certain_clears()}
        lasts = run.life + run.hold
        self.may_block_from = next((t for t, _ in possible["attack"]), INF)
        self.may_clear_from = next((t for t, _ in possible["clear"]), INF)
        self.crossed = next((t - DUE for t, _ in certain["attack"]), INF)
        self.may_return = any(at + SKEW >= cleared for _, at in possible["attack"] for _, cleared in possible["clear"][:1])
        self.certain = certain["attack"]
        self.may_expire_from = min((vote.sent for vote in votes), default=0) + lasts - SKEW
        edges = {0, INF, *(t for steps in (*possible.values(), *certain.values()) for t, _ in steps)}
        edges |= {at + lasts - SKEW for _, at in certain["attack"]} | {at + lasts + DUE + SKEW for _, at in possible["attack"]}
        edges, self.spans = sorted(edges), collections.defaultdict(list)
        for start, end in zip(edges, edges[1:]):
            may, may_clear, sure, sure_clear = (max((at for t, at in steps if t <= start), default=-INF)
                                                for steps in (*possible.values(), *certain.values()))
            if may == -INF:
                state = "never"
            elif sure > may_clear + SKEW and start < sure + lasts - SKEW:
                state = "block"
            elif sure_clear > may + SKEW:
                state = "lifted"
            elif start >= may + lasts + DUE + SKEW:
                state = "expired"
            else:
                continue
            spans = self.spans[state]
            spans.append((spans.pop()[0] if spans and spans[-1][1] == start else start, end))
        for change, after in itertools.zip_longest(policy, policy[1:]):
            if state := {"allow": "lifted", "deny": "block"}.get(change["verb"]):
                self.override(state, change, after or dict(t0=INF, spreads=INF))

    def override(self, state, change, after):
        """Lays an entry of the policy over the pool. Here a change has 10 s, as a fresh node does. `policy_holds` has the 2 s of a connected one."""
        for spans in (*self.spans.values(), self.removed):
            spans[:] = [(a, b) for start, end in spans for a, b in ((start, min(end, change["t0"])), (max(start, after["spreads"] + DUE), end)) if a < b]
        if state == "block":
            removed = [span for span in self.spans["never"] if span[0] > change["t0"]]
            self.removed += removed
            self.spans["lifted"] += removed
            self.spans["never"] = [span for span in self.spans["never"] if span[0] <= change["t0"]]
        if change["spreads"] + DUE < after["t0"]:
            self.spans[state] = sorted(self.spans[state] + [(change["spreads"] + DUE, after["t0"])])
        self.may_clear_from = min(self.may_clear_from, (change if state == "lifted" else after)["t0"])

    def possible(self, stance):
        """Steps (from when, latest possible time of a quorum), under any roster that has been in force."""
        votes, steps = [vote for vote in self.votes if vote.stance == stance and vote.node not in self.run.hostile], []
        for t in sorted({math.floor(vote.sent * 10) / 10 for vote in votes} | {roster["t0"] for roster in self.run.rosters}):
            best = -INF
            for roster in self.run.rosters:
                if roster["t0"] <= t:
                    bar = 20 * len(roster["seats"]) - 100 * len(self.run.hostile & roster["seats"])
                    counted = [(v.acked, v.sent - SKEW, v.node, v.hundredths) for v in votes
                               if v.node in roster["seats"] and v.sent < min(t + 0.1, roster["over"] + 30)]
                    best = max(best, quorum_time(counted, bar, self.run.life) if bar > 0 else INF)
            if best > (steps[-1][1] if steps else -INF):
                steps.append((t, best))
        return steps

    @functools.cached_property
    def crossed_when_sent(self):
        """As `crossed`, but a post to a node that owes its 200 counts from its sending. So a slow 200 buys no time."""
        def is_owed(vote):
            return vote.acked < INF and self.run.can_write(vote.node, vote.sent - DUE, vote.sent + DUE)

        steps = self.certain_attacks([vote._replace(acked=vote.sent) if is_owed(vote) else vote for vote in self.votes])
        return next((t - DUE for t, _ in steps), INF)

    def may_have_run_out(self, current, t):
        """For a node that was last current at that time, and may have heard of no renewal since."""
        owed = max((at for due, at in self.certain if due <= current), default=-INF)
        return t >= max(self.may_expire_from, owed + self.run.life + self.run.hold - SKEW)

    def certain_attacks(self, votes=None):
        """Steps (due from, earliest certain time of a quorum), under every roster that may have been in force meanwhile."""
        votes, steps = [vote for vote in votes or self.votes if vote.stance == "attack" and vote.truthful and vote.acked < INF], []
        for t in sorted({tenth_up(vote.acked) for vote in votes} | {roster["t1"] + 1.1 for roster in self.run.rosters[1:]}):
            live = [v for v in votes if v.acked <= t < v.sent + self.run.life - DUE - SKEW]
            best = min(quorum_time([(v.sent, v.acked + SKEW, v.node, v.hundredths * self.run.least_weight[v.node]) for v in live if v.node in roster["seats"]],
                                   21 * len(roster["seats"]), self.run.life)
                       for roster in self.run.rosters if roster["t0"] <= t + DUE + 2 and t - 1 <= roster["over"])
            if best > (steps[-1][1] if steps else -INF):
                steps.append((t + DUE, best))
        return steps

    def certain_clears(self):
        """The same, by items 32 and 33: only the clear quorums that need no liar or that nobody can have outdone."""
        clears = [vote for vote in self.votes if vote.stance == "clear" and vote.truthful and vote.acked < INF]
        if not clears:
            return []
        run, owed, steps = self.run, [], []
        for t in sorted({tenth_up(vote.acked) for vote in clears} | {roster["t1"] + 1.1 for roster in run.rosters[1:]}):
            live = [(v.sent, v.acked + SKEW, v.node, v.hundredths * run.least_weight[v.node]) for v in clears if v.acked <= t < v.sent + run.life - DUE - SKEW]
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

    def is_cleared(self, t0, t1):
        """Whether a quorum of clears has been the newer one for 10 s. Its lift may still wait for silent seats."""
        run = self.run
        clears = [v for v in self.votes if v.stance == "clear" and v.truthful and v.acked < min(t0 - DUE, v.sent + run.life - DUE - SKEW)]
        cleared = min(quorum_time([(v.sent, v.acked + DUE + SKEW, v.node, v.hundredths * run.least_weight[v.node]) for v in clears if v.node in roster["seats"]],
                                  21 * len(roster["seats"]), run.life) for roster in run.rosters_in(0, t1))
        return cleared > max((at for t, at in self.possible("attack") if t <= t1), default=-INF) + SKEW

    def holds(self, state, t0, t1):
        return self.since(state, t0, t1) is not None

    def since(self, state, t0, t1):
        return next((start for start, end in self.spans[state] if start <= t0 and t1 < end), None)
