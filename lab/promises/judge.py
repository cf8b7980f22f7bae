"""Judges a record against docs/promise-list.md. It knows only the documents and what clients saw.

An answer was worked out somewhere between its request and its arrival, and is wrong only if it is wrong at every such moment.
So a late driver can hide a violation, but cannot make one up.
"""
import collections

from judge_features import FeatureRules
from judge_logs import LogRules
from reference import DUE, INF

RULES = {
    "three_copies": "acknowledgements whose disks were asked at once", "nothing_lost": "acknowledged entries read back",
    "unaltered": "entries compared", "no_gap": "reads", "whole_and_once": "requests that were retried or left in doubt",
    "refused_is_absent": "refused requests", "read_is_complete": "reads through another node during the faults",
    "repair": "waits for `repaired`, and logs counted on disks", "not_branded": "lists of reporters", "available": "posts at connected nodes",
    "block_arrives": "due blocks, at each node", "lift_arrives": "due lifts, at each node", "block_expires": "due ends, at each node",
    "catches_up": "due blocks and lifts, at a node's first fresh answer", "agreement": "prefixes on which either answer was right",
    "no_false_block": "prefixes short of a quorum, at each node", "no_false_lift": "blocks that were cleared in vain or renewed, at each node",
    "weights_hold": "lists of reporters", "liars_fall": "lists of reporters after liars were caught",
    "goes_stale": "answers after 30 s of a cut", "local_decisions": "verdicts of 0.95 after 30 s of a cut",
    "no_stale_confirmation": "confirmations after 30 s of a cut", "returns": "returns of a node from a fault",
    "events_match": "copies kept from events", "no_crash": "starts of a process",
    "says_unready": "probes of a node whose disk has long failed",
    "exact_support": "tallies that were fresh and not partial", "exact_watch": "such tallies that must or must not be a watch",
    "ready_is_safe": "first 200s from /readyz, and posts and answers during a rollout",
    "first_sight": "tallies short of a quorum whose state follows from the node's own sensor or its early tier",
    "policy_holds": "answers about a prefix after a change of the policy was due", "outcome_counts": "lists of outcomes and of reporters after a late outcome",
    "history_is_true": "answers about the past", "fleet_is_true": "seats in a list of the fleet"}


class Findings:
    def __init__(self):
        self.tested, self.violations, self.notes, self.broken = collections.Counter(), [], [], []

    @staticmethod
    def total(many):
        total = Findings()
        for one in many:
            total.tested += one.tested
            total.violations += one.violations
        return total

    def table(self):
        counts = collections.Counter(rule for rule, *_ in self.violations)
        return "\n".join(f"{rule:22} {'BROKEN ' + str(counts[rule]) if counts[rule] else 'kept' if self.tested[rule] else 'untested':12}"
                         f"{self.tested[rule]:9}  {what}" for rule, what in RULES.items())

    def text(self):
        lines = [self.table(), *self.notes, *(f"THE CHECK FAILED: {why}" for why in self.broken)]
        for rule in RULES:
            found = sorted((v for v in self.violations if v[0] == rule), key=lambda v: -v[1])
            lines += [f"! {rule}: {text}" for _, _, text in found[:5]] + [f"! {rule}: and {len(found) - 5} more"] * (len(found) > 5)
        return "\n".join(lines) + "\n"


class Judge(LogRules, FeatureRules):
    def __init__(self, lines):
        super().__init__(lines, Findings())

    def judge_rest(self):
        tested = self.found.tested
        for line in self.of["local"]:
            node = line["node"]
            if self.long_cut(node, line["t0"], line["t1"]) and not self.befell(node, ("kill", "wipe", "old", "pause", "stutter"), line["t0"] - 35, line["t1"]):
                tested["local_decisions"] += 1
                if (line["code"], line["state"]) != (200, "local"):
                    self.fail("local_decisions", line["t0"], f"{self.where(node, line['t0'])} answers {line['code']} {line['state']} to its own verdict of 0.95")
                elif not line["stale"]:
                    self.fail("goes_stale", line["t0"], f"{self.where(node, line['t0'])} does not mark a local decision stale")
        retired, reported = {line["node"] for line in self.of["retired"]}, set()
        for line in self.of["weights"]:
            tested.update(["not_branded", "weights_hold"])
            weights = {self.by_id[key]: weight for key, weight in line["other"].items()}
            forked = {self.by_id[key] for key in line["forked"]} - self.hostile
            for seat in forked - reported:
                self.fail("not_branded", line["t0"], f"node {line['node']} says that {self.where(seat, line['t0'])} has forked")
            sunk = {seat for seat, weight in weights.items() if weight > 1 or weight < 0.99 and seat not in self.liars | retired | forked}
            for seat in sunk - reported:
                self.fail("weights_hold", line["t0"], f"node {line['node']} gives seat {seat} a credibility of {weights[seat]}")
            reported |= forked | sunk
            for caught in self.of["caught"]:
                if line["t0"] > caught["t"] + 15 and self.connected(line["node"], line["t0"] - DUE, line["t1"]):
                    tested["liars_fall"] += 1
                    if (most := max((weights.get(seat, 1) for seat in caught["nodes"]), default=0)) > 0.1:
                        self.fail("liars_fall", line["t0"], f"{self.where(line['node'], line['t0'])} gives a caught liar {most}")
        tested["no_crash"] += sum(line["node"] not in self.hostile for line in self.of["started"])
        for line in self.of["exit"] + [line for line in self.of["terminated"] if line["code"] != 0 and self.connected(line["node"], line["t"] - 60, line["t"] - 45)]:
            if line["node"] not in self.hostile | retired:
                self.fail("no_crash", line["t"], f"{self.where(line['node'], line['t'])} ended with {line['code']}" + " on SIGTERM" * (line["k"] == "terminated"))
        for line in self.of["threw"] + [line for line in self.of["odd"] if line["node"] not in retired]:
            if line["node"] not in self.hostile:
                self.fail("no_crash", line.get("t", 0), f"node {line['node']}: " + line.get("text", f"{line.get('path')} got {line.get('code')} {line.get('body')}"))
        for line in self.of["first_start"] + self.of["healed"]:
            tested["returns"] += 1
            if not line["ready"]:
                self.fail("returns", line["t"], f"not all nodes were fresh and writable after {self.plan['start_patience']} s without faults", INF)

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

    def run(self):
        self.found.broken += [line["why"] for line in self.of["broken"]] + ["the run did not end"] * (not self.of["end"])
        self.rightly_stale, delays = 0, []
        self.judge_logs()
        self.judge_posting()
        self.judge_agreement({node: self.judge_views(node) for node in list(self.views)})
        for node in list(self.views):
            self.judge_events(node, delays)
            self.judge_freshness(node)
        self.judge_rest()
        self.judge_writing()
        self.judge_disks()
        self.judge_times()
        self.judge_tallies()
        self.judge_uncertified_blocks()
        self.judge_readiness()
        self.judge_features()
        self.found.notes += [line["text"] for line in self.of["note"]]
        self.note_refusals()
        self.note_times("seconds from the deciding acknowledgement to the event at a connected node", delays)
        self.note_times("share of this run's cores in use", [line["busy"] for line in self.of["machine"]])
        self.found.notes.append(f"the checker's own worst lateness: {max((line['by'] for line in self.of['late']), default=0.05):.2f} s; faults: "
                                + ", ".join(f"{count} {kind}" for kind, count in collections.Counter(f["kind"] for f in self.of["fault"]).items()))
        if self.rightly_stale:
            self.found.notes.append(f"held to their blocks alone: {self.rightly_stale} stale answers of connected nodes with too few seats in touch to be fresh")
        return self.found
