"""The rules for first sight, the policy, late outcomes, history and the fleet."""
import bisect
import collections

from history import STARTS, STATES
from judge_decisions import DecisionRules
from reference import DUE, INF, SKEW

POLICY_SPREADS = 2
SUSPICION_LASTS = 60
WEIGHT_FALLS, WEIGHT_RISES = 15, 25  # "about 11 s", as for `liars_fall`, and 10 s more


class FeatureRules(DecisionRules):
    def said(self, node, t0, t1):
        """What the node called itself, from its last answer before that time to its first after."""
        views = self.views[node]
        first, last = bisect.bisect_left(views, t0, key=lambda view: view["t1"]) - 1, bisect.bisect_right(views, t1, key=lambda view: view["t0"])
        return {view["state"] for view in views[first:last + 1]} if 0 <= first and last < len(views) else {"unwatched"}

    def is_early(self, line, votes, weight, slack):
        if not (tier := self.early_tier(line)):
            return False
        seats, sites = self.seats_at(line["t0"]), collections.defaultdict(dict)
        for vote in sorted(votes, key=lambda vote: vote.hundredths):
            sites[self.nodes[vote.node]["site"]][vote.node] = vote
        sizes = collections.Counter(self.nodes[i]["site"] for i in seats)
        enough = [best.values() for site, best in sites.items() if sum(v.hundredths * weight(v.node) for v in best.values()) >= 100 * tier["site_share"] * sizes[site]]
        return len(enough) >= tier["sites"] and any(slack(vote) < tier["hold_seconds"] for votes in enough for vote in votes)

    def judge_first_sight(self):
        """Item 40, for a watched prefix that no quorum can have blocked or cleared. The state lies between what is sure and what may be."""
        order = ["watch", "limit", "early", "local"]

        def rank(votes, is_suspected, is_early):
            own = max((vote.hundredths for vote in votes if vote.node == node), default=0)
            return 3 if own >= 80 else 2 if is_early else 1 if own >= 20 or is_suspected else 0

        for line in self.of["tally"]:
            node, t0, t1, reference = line["node"], line["t0"], line["t1"], self.references[line["prefix"]]
            if line["stale"] or line["partial"] or t1 >= min(reference.may_block_from, reference.may_clear_from) or not self.bounds(line, "attack")[0].is_watch:
                continue
            maybe = [vote for vote in reference.votes if vote.stance == "attack" and vote.sent < t1 and t0 < vote.acked + self.life + DUE]
            sure = [vote for vote in maybe if vote.acked < t0 - DUE and t1 < vote.sent + self.life - SKEW]
            suspicions = [one for one in self.suspicions(line) if t0 < one["t1"] + SUSPICION_LASTS + DUE]
            is_suspected = any(one["code"] == 200 and one["t1"] < t0 and t1 < one["t0"] + SUSPICION_LASTS - SKEW
                               and not self.befell(node, STARTS, one["t0"], t1) for one in suspicions)
            least = rank(sure, is_suspected, self.is_early(line, sure, lambda i: self.least_weight[i] * 0.99 * (i not in self.liars), lambda vote: t1 - vote.sent + SKEW))
            most = rank(maybe, suspicions, self.is_early(line, maybe, lambda _: 1.01, lambda vote: t0 - vote.acked - DUE))
            self.found.tested["first_sight"] += 1
            if line["state"] not in order[least:most + 1]:
                self.fail("first_sight", t0, f"{self.where(node, t0)} says {line['state']} of {self.name(line['prefix'])}, not {' or '.join(order[least:most + 1])}")

    def policy_states(self, node, prefix, t0, t1, is_fresh):
        """Whether a change is due, and the states that the policy may then give. None stands for no entry."""
        def is_due(change):
            late = t0 - change["spreads"]
            has_returned = any(change["spreads"] < f["t1"] < t0 and (f["kind"] in STARTS or f["t1"] - f["t0"] > DUE) for f in self.faults[node])
            return late > POLICY_SPREADS and self.connected(node, t0 - POLICY_SPREADS, t1) or is_fresh and late > (0 if has_returned else DUE)

        changes = [line for line in self.changes.get(prefix, []) if line["t0"] < t1]
        due = max((k for k, change in enumerate(changes, 1) if is_due(change)), default=0)
        return bool(due), ([None] + [STATES.get(change["verb"]) for change in changes])[due:]

    def wrong_state(self, node, prefix, state, t0, t1, is_fresh):
        """What the node should have said instead, if anything."""
        _, allowed = self.policy_states(node, prefix, t0, t1, is_fresh)
        reference = self.references[prefix]
        if (state if state in STATES.values() else None) not in allowed:
            return " or ".join(one or "the pooled state" for one in allowed)
        if state not in (*STATES.values(), "block") and is_fresh and reference.holds("block", t0, t1):
            return "block"
        was_only_denied = any(start <= t0 and t1 < end for start, end in reference.removed)
        if state == "block" and (was_only_denied or any(reference.holds(due, t0, t1) for due in ("never", "lifted", "expired")[:3 if is_fresh else 1])):
            return "no block"

    def judge_policy(self):
        for line in self.of["policy"]:
            if line["done"] != line["is_durable"]:
                self.fail("policy_holds", line["t0"], f"at {self.where(line['node'], line['t0'])} a change was {'not ' * line['is_durable']}acknowledged")
        for line in self.of["governed"]:
            node, prefix, when = line["node"], line["prefix"], (line["t0"], line["t1"], not line["stale"])
            self.found.tested["policy_holds"] += self.policy_states(node, prefix, *when)[0]
            if right := self.wrong_state(node, prefix, line["state"], *when):
                self.fail("policy_holds", line["t0"], f"{self.where(node, line['t0'])} says {line['state']} of {prefix} with stale={line['stale']}, where {right} is due")

    def judge_listed_policy(self, node):
        """The list of blocks has every deny, and nothing that is allowed."""
        held = set()
        for view in self.views[node]:
            held = (held | self.changes.keys() & view["add"]) - set(view["drop"])
            for prefix in self.changes if view["state"] in ("fresh", "stale") else []:
                _, states = self.policy_states(node, prefix, view["t0"], view["t1"], view["state"] == "fresh")
                if set(states) == {"allowed" if prefix in held else "denied"}:
                    self.fail("policy_holds", view["t0"], f"the list of {self.where(node, view['t0'])} {'has' if prefix in held else 'lacks'} {prefix}, which is {states[0]}")

    def judge_outcomes(self):
        for given in self.of["outcome"]:
            corrected = min((line["t0"] for line in self.of["outcome"] if line["prefixes"] == given["prefixes"] and line["t0"] > given["t0"]), default=INF)
            is_wrong, count = given["outcome"] == "benign", len(given["accusers"])
            if not given["done"]:
                self.fail("outcome_counts", given["t0"], f"{self.where(given['node'], given['t0'])} did not acknowledge an outcome")
                continue
            for line in self.of["weights"] + self.of["outcomes"]:
                node, t0, t1 = line["node"], line["t0"], line["t1"]
                if t0 < given["t1"] + (WEIGHT_FALLS if is_wrong else WEIGHT_RISES) or t1 > corrected or self.said(node, t0, t1) != {"fresh"}:
                    continue
                if line["k"] == "weights":
                    weights = [line["other"].get(self.nodes[seat]["id"], 1) for seat in given["accusers"]]
                    wrong = [f"a credibility of {weight}" for weight in weights if (weight > 0.1 if is_wrong else weight < 0.99)]
                elif self.connected(node, t0 - DUE, t1):  # after a start it searches again
                    rows = {prefix: row for prefix, outcome, *row in line["rows"] if outcome == given["outcome"]}
                    wrong = [f"wrong, right and counts as {rows.get(prefix)} for {prefix}" for prefix in given["prefixes"]
                             if rows.get(prefix) != [count * is_wrong, count * (not is_wrong), True]]
                else:
                    continue
                self.found.tested["outcome_counts"] += 1
                if wrong:
                    self.fail("outcome_counts", t0, f"{self.where(node, t0)} gives {wrong[0]}, {t0 - given['t1']:.0f} s after the outcome {given['outcome']}")

    def judge_history(self):
        for line in self.of["past"]:
            node, t, state = line["node"], line["t"], line["state"]
            self.found.tested["history_is_true"] += 1
            if state == "unknown":
                right = self.said(node, t - DUE, t + DUE + SKEW) == {"fresh"} and not self.befell(node, ("wipe", "old"), t, line["asked"]) and "its record"
            else:
                is_fresh = state == "none" or line["recorded"] and not line["stale"]
                right = self.wrong_state(node, line["prefix"], state, t - SKEW, t + SKEW, is_fresh) if state else "an answer"
            if right:
                self.fail("history_is_true", t, f"{self.where(node, t)} later says that {self.name(line['prefix'])} was {state}, where {right} is due")

    def judge_fleet(self):
        for line in self.of["fleet"]:
            node, t0, t1 = line["node"], line["t0"], line["t1"]
            rows = {self.by_id[key]: (state, version) for key, state, version in line["rows"]}
            for seat in self.seats_at(t0) - self.hostile if self.connected(node, t0 - DUE, t1) else []:
                is_dead = any(f["kind"] in STARTS[1:] and f["t0"] + DUE + SKEW < t0 and t1 < f["t1"] - SKEW for f in self.faults[seat])
                is_cut_off = any(start + DUE + SKEW < t0 and t1 < end for start, end in self.cut_off[seat])
                is_fresh = self.connected(seat, t0 - DUE, t1) and self.said(seat, t0 - DUE, t1) == {"fresh"}
                if is_dead or is_cut_off or is_fresh:
                    self.found.tested["fleet_is_true"] += 1
                    state, version = rows.get(seat, (None, None))
                    if state != ("fresh" if is_fresh else "silent") or is_fresh and not version:
                        self.fail("fleet_is_true", t0, f"node {node} says that {self.where(seat, t0)} is {state}, with the version {version}")

    def judge_features(self):
        self.judge_first_sight()
        self.judge_policy()
        for node in list(self.views):
            self.judge_listed_policy(node)
        self.judge_outcomes()
        self.judge_history()
        self.judge_fleet()
