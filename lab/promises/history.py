"""A run's record, read for the rules: who was connected when, what was asked, and what each prefix is due."""
import collections
import functools
import itertools
import json
from pathlib import Path

from reference import DUE, INF, Reference, Vote, wide_majority

STALE_AFTER = 30
MILD_DELAY = 0.6  # each way. With more, or short of CPU, a node is held only to what it says when fresh
FRESH_AFTER = 20  # item 38
STARTS = ("start", "kill", "wipe", "old")
STATES = {"allow": "allowed", "deny": "denied"}


def load(folder):
    lines = []
    for path in sorted(Path(folder).glob("*.jsonl")):
        lines += [json.loads(line) for line in open(path) if line.endswith("\n")]
    return lines


def merged(spans):
    out = []
    for start, end in sorted(spans):
        if out and start <= out[-1][1]:
            out[-1] = out[-1][0], max(end, out[-1][1])
        else:
            out.append((start, end))
    return out


def touches(spans, t0, t1):
    return any(start <= t1 and t0 <= end for start, end in spans)


def with_captured_seats_excused(lines):
    """From its capture a seat owes nothing, like a retired one, and may be called forked. Its earlier entries are still judged."""
    ids = {line["i"]: line["id"] for line in lines if line["k"] == "node"}
    captured = {ids[line["node"]]: line["t"] for line in lines if line["k"] == "captured"}
    for line in lines:
        if line["k"] == "captured":
            yield {**line, "k": "retired"}
        elif line["k"] == "weights":
            yield {**line, "forked": [key for key in line["forked"] if key not in captured or line["t1"] < captured[key]]}
        elif not (line["k"] == "threw" and ids[line["node"]] in captured):
            yield line


class History:
    def __init__(self, lines, found):
        self.of, self.found = collections.defaultdict(list), found
        for line in with_captured_seats_excused(lines):
            self.of[line["k"]].append(line)
        self.plan = (self.of["run"] or [collections.defaultdict(list)])[0]
        self.life, self.hold, self.liars = self.plan["life"], self.plan["hold"], set(self.plan["liar_nodes"])
        self.hostile = self.liars if self.plan["tricks"] else set()
        self.nodes = {line["i"]: line for line in self.of["node"]}
        self.by_id = {line["id"]: i for i, line in self.nodes.items()}
        self.rosters = [{**roster, "seats": set(roster["seats"]), "over": after["t1"] if after else INF}
                        for roster, after in itertools.zip_longest(self.of["roster"], self.of["roster"][1:])]
        self.stories = {prefix: line["name"] for line in self.of["story"] for prefix in line["prefixes"]}
        self.least_weight = collections.defaultdict(lambda: 1)
        for line in self.of["weights"]:
            for key, weight in line["other"].items():
                self.least_weight[self.by_id[key]] = min(weight, self.least_weight[self.by_id[key]])
        self.load_before = functools.cache(self.load_before)
        self.let_rosters_wait()
        self.read_faults()
        self.read_reach()
        self.read_requests()
        self.read_policy()
        self.read_views()

    def fail(self, rule, t, text, size=0):
        self.found.violations.append((rule, size, f"at {t:.1f} s, {text} [{self.load_before(int(t))}]"))

    def load_before(self, t):
        near = [line["busy"] for line in self.of["machine"] if t - 10 <= line["t"] <= t + 1]
        late = max((line["by"] for line in self.of["late"] if t - 10 <= line["t"] <= t + 2), default=0)
        return f"cores {sum(near) / max(1, len(near)):.0%} busy, checker {late:.2f} s late"

    def note_times(self, what, times):
        if times := sorted(times):
            self.found.notes.append(f"{what}: median {times[len(times) // 2]:.2f}, p99 {times[int(len(times) * 0.99)]:.2f}, worst {times[-1]:.2f}")

    def seats_at(self, t):
        return [roster for roster in self.rosters if roster["t0"] <= t][-1]["seats"]

    def rosters_in(self, t0, t1):
        return [roster for roster in self.rosters if roster["t0"] <= t1 and t0 <= roster["over"]]

    def let_rosters_wait(self):
        """Items 49 and 50: a roster that is due need not be in force before a wide majority of its seats is fresh, or should be.

        Nor can it be while too few of the old seats are there to hand over.
        """
        for before, roster in zip(self.rosters, self.rosters[1:]):
            first_fresh = {view["node"]: view["t1"] for view in reversed(self.of["view"]) if view["state"] == "fresh" and view["t1"] > roster["t1"]}
            ready = sorted(min(first_fresh.get(i, 0 if i in self.hostile else INF), self.recovered(i, roster["t1"])) for i in roster["seats"])
            back = sorted(self.recovered(i, roster["t1"]) for i in before["seats"])[wide_majority(before["seats"]) - 1]
            before["over"] = roster["t1"] = max(roster["t1"], ready[wide_majority(roster["seats"]) - 1], back if back > roster["t1"] + FRESH_AFTER else 0)

    def recovered(self, node, t):
        """Item 38: when a node must be fresh, from `t` on. Without this bound, staleness would excuse itself."""
        spans = [(fault["t0"], fault["t1"] + FRESH_AFTER) for fault in self.of["fault"][1:] if node in fault["nodes"]]
        return next(end for _, end in merged(spans + [(t, t + FRESH_AFTER)]) if end > t)

    def read_faults(self):
        self.faults, self.cut_off, harmed = collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(list)
        fresh = collections.defaultdict(list)
        for view in self.of["view"]:
            fresh[view["node"]] += [view["t0"]] * (view["state"] == "fresh")
        for fault in self.of["fault"]:
            nodes, grace = fault["nodes"], FRESH_AFTER
            if fault is self.of["fault"][0]:  # the first start, which lasts until all are fresh
                grace = 0
            elif fault["kind"] == "partial" or fault["kind"] == "delay" and fault["high"] <= MILD_DELAY:
                continue
            elif fault["kind"] == "bridge":
                nodes = list(self.nodes)
            elif fault["kind"] == "cut" and "resumed" in fault:
                seats = self.seats_at(fault["t0"])
                if 2 * len(seats - set(nodes)) <= len(seats):
                    nodes = list(self.nodes)
                elif not any(other is not fault and other["t0"] < fault["t1"] + 10 and fault["t0"] < other["t1"] and 2 * len(other["nodes"]) >= len(seats) - 1
                             for other in self.of["fault"]):
                    grace = 10
                is_wide = len(seats & set(fault["nodes"])) >= wide_majority(seats)  # such an island is the mesh, and has cut the others off
                for i in set(nodes) - set(fault["nodes"]) if is_wide else nodes:
                    self.cut_off[i].append((fault["stopped"], fault["resumed"]))
            for i in nodes:
                self.faults[i].append(fault)
                alone = grace and fault["kind"] in STARTS and 3 * len(nodes) <= len(self.nodes)  # among running peers, a start is over once the node is fresh
                back = min((t + DUE for t in fresh[i] if t > fault["t1"]), default=INF) if alone else INF
                harmed[i].append((fault["t0"], min(fault["t1"] + grace, back)))
        for i in self.nodes:
            harmed[i].append((0, min((line["t"] for line in self.of["started"] if line["node"] == i), default=INF)))
        for line in self.of["exit"] + self.of["retired"]:
            harmed[line["node"]].append((line["t"] - 2, INF))
        harmed = {i: merged(harmed[i]) for i in self.nodes}
        edges = sorted({t for spans in harmed.values() for span in spans for t in span} | {roster["t0"] for roster in self.rosters} | {INF})
        no_majority, too_few = [], []
        for start, end in zip(edges, edges[1:]):
            if not self.are_enough(harmed, start, lambda seats: len(seats) // 2 + 1):
                no_majority.append((start, end))
            if not self.are_enough(harmed, start, wide_majority):
                too_few.append((start, end))
        self.too_few = merged(too_few)  # to write, or to be fresh
        self.apart = {i: merged(harmed[i] + no_majority) for i in self.nodes}

    def are_enough(self, harmed, t, needed):
        """Item 49: while a roster waits for seats that have yet to come, the old one is in force, and owes all that it did."""
        *_, before, seats = [set()] + [roster["seats"] for roster in self.rosters if roster["t0"] <= t]
        in_touch = {i for i in self.nodes if i not in self.hostile and not any(a <= t < b for a, b in harmed[i])}
        to_come = {i for i in seats - before if t < harmed[i][0][1]} if len(in_touch & before) >= needed(before) else set()
        return len(seats & (in_touch | to_come)) >= needed(seats)

    def read_reach(self):
        """A seat is out of reach while it is paused or cut off, and from a kill until it is fresh again, or should be. A slow seat is in reach."""
        for fault in self.of["fault"]:  # items 5 and 36: nothing is in reach through liars who pass nothing on
            if fault["kind"] == "bridge" and ("drop-pages" in self.plan["tricks"] or self.plan["captives"]) and "resumed" in fault:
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
                    spans.append((fault["t0"], min([fault["t1"] + FRESH_AFTER] + [t for t in fresh if t > fault["t1"]][:1])))
            self.away[i] = merged(spans)
        # Seats that were too few stay so until the roster that makes them enough must be in force.
        waits = [(roster["t0"], roster["t1"]) for roster in self.rosters[1:] if touches(self.too_few, roster["t0"], roster["t0"])]
        self.too_few = merged(self.too_few + waits)
        self.returns = {end + 0.001 for spans in self.away.values() for _, end in spans if end < INF}

    def out_of_reach(self, t0, t1):
        return self.hostile | {i for i, spans in self.away.items() if touches(spans, t0, t1)}

    def connected(self, node, t0, t1):
        return not touches(self.apart[node], t0, t1)

    def can_write(self, node, t0, t1):
        return self.connected(node, t0, t1) and not touches(self.too_few, t0, t1)

    def long_cut(self, node, t0, t1):
        return any(start + STALE_AFTER < t0 and t1 < end for start, end in self.cut_off[node])

    def cannot_know(self, node, due, t):
        """Whether one cut has kept the node from the mesh since before something was due."""
        return any(start < due and t < end for start, end in self.cut_off[node])

    def befell(self, node, kinds, t0, t1):
        return any(fault["kind"] in kinds and fault["t0"] <= t1 and t0 <= fault["t1"] for fault in self.faults[node])

    def where(self, node, t):
        """For a report: what was wrong with a node, or with the mesh, about then."""
        near = [f for f in self.of["fault"] if f["t0"] <= t < f["t1"] + 15]
        return f"node {node} (" + (", ".join(f"{'its ' if node in f['nodes'] else ''}{f['kind']} of {len(f['nodes'])} {f['t0']:.0f}-{f['t1']:.0f} s" for f in near)
                                   or "no fault") + ")"

    def read_requests(self):
        self.requests = {line["id"]: {**line, "tries": [], "sends": []} for line in self.of["post"]}
        for line in self.of["send"]:
            self.requests[line["id"]]["sends"].append(line["t"])
        for line in self.of["try"]:
            self.requests[line["id"]]["tries"].append(line)
        for request in self.requests.values():
            refused = [t["t0"] for t in request["tries"] if t["code"] == -1 or 400 <= t["code"] < 500 or "Nothing was logged" in (t["detail"] or "")]
            doubts = collections.Counter(request["sends"]) - collections.Counter(refused)
            request["acks"] = [t for t in request["tries"] if t["code"] == 200]
            request["sent"] = min(doubts, default=INF)
            request["acked"] = min((t["t1"] for t in request["acks"]), default=INF)

    def acknowledged(self, t0, t1):
        """The requests that were first sent, and acknowledged, in that time."""
        return [request for request in self.requests.values() if t0 < request["t"] and request["acked"] < t1]

    def read_policy(self):
        self.changes = collections.defaultdict(list)
        for line in self.of["policy"]:
            # One that was not acknowledged goes on spreading from a node that has shown it, once that is connected.
            shown = min((one["t1"] for one in self.of["governed"] if one["t0"] > line["t1"]
                         and (one["node"], one["prefix"], one["state"]) == (line["node"], line["prefix"], STATES.get(line["verb"]))), default=INF)
            line["spreads"] = line["t1"] if line["done"] else next((end for start, end in self.apart[line["node"]] if start <= shown < end), shown)
            self.changes[line["prefix"]].append(line)

    def read_views(self):
        self.views, self.events = collections.defaultdict(list), collections.defaultdict(list)
        for line in self.of["view"]:
            # What is asked of a stopped process is answered after it has been resumed.
            pauses = [f for f in self.faults[line["node"]] if f["kind"] == "pause" and "resumed" in f and f["stopped"] < line["t0"] < f["resumed"] < line["t1"]]
            self.views[line["node"]].append({**line, "t0": pauses[0]["resumed"]} if pauses else line)
        for line in sorted(self.of["event"] + self.of["open"], key=lambda line: (line["t"], line["k"] == "event")):
            self.events[line["node"]].append(line)
        shown = {prefix for line in self.of["view"] for prefix in line["add"] + line.get("uncertified", [])} | {line["prefix"] for line in self.of["event"]}
        self.votes = {prefix: [] for prefix in shown | set(self.stories)}
        for request in self.requests.values():
            node = request["node"]
            for prefix, what, hundredths, _ in request["entries"] if request["sent"] < INF else []:
                if prefix in self.votes and what != "is-attack":
                    stance = "attack" if what == "attack" else "clear"
                    self.votes[prefix].append(Vote(node, stance, hundredths, request["sent"], request["acked"], node not in self.liars))
        known = {}
        self.references = {prefix: known.get(key := tuple(votes)) or known.setdefault(key, Reference(votes, self)) for prefix, votes in self.votes.items()}
        self.sent_quorums = {prefix: self.references[prefix].crossed_when_sent for prefix in self.stories if prefix not in self.changes}
        self.references |= {prefix: Reference(self.votes[prefix], self, changes) for prefix, changes in self.changes.items()}

    def name(self, prefix):
        return f"{prefix} ({self.stories.get(prefix, 'background')})"

    def explain(self, prefix):
        print(self.name(prefix), "seats", len(self.rosters[0]["seats"]), "liars", sorted(self.liars), dict(self.references[prefix].spans))
        rows = [(v.sent, f"node {v.node} {v.stance} {v.hundredths}, acknowledged at {v.acked}") for v in set(self.votes[prefix])]
        rows += [(f["t0"], f"FAULT {f['kind']} {f['nodes']} until {f['t1']}") for f in self.of["fault"]]
        rows += [(e["t"], f"    node {e['node']} event {'block' if e['on'] else 'LIFT'}{' stale' * e['stale']}") for e in self.of["event"] if e["prefix"] == prefix and not e["resent"]]
        rows += [(v["t1"], f"    node {v['node']} list {'has it' if prefix in v['add'] else 'LACKS it'}, {v['state']}") for v in self.of["view"] if prefix in v["add"] + v["drop"]]
        print("\n".join(f"{t:8.2f} {text}" for t, text in sorted(rows)))
