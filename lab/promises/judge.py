"""Judges a record against docs/promise-list.md. It knows only the documents and what clients saw.

An answer was worked out somewhere between its request and its arrival, and is wrong only if it is wrong at every such moment.
So a late driver can hide a violation, but cannot make one up.
"""
import bisect
import collections
import functools
import itertools
import json
from pathlib import Path

from reference import DUE, INF, Reference, Vote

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
    "ready_is_safe": "first 200s from /readyz, and posts and answers during a rollout"}
STALE_AFTER = 30
MILD_DELAY = 0.6  # each way. With more, or short of CPU, a node is held only to what it says when fresh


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


class Judge:
    reference = Reference

    def __init__(self, lines):
        self.of, self.found = collections.defaultdict(list), Findings()
        for line in lines:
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
        self.read_faults()
        self.read_requests()
        self.read_views()

    def fail(self, rule, t, text, size=0):
        self.found.violations.append((rule, size, f"at {t:.1f} s, {text} [{self.load_before(int(t))}]"))

    def load_before(self, t):
        near = [line["busy"] for line in self.of["machine"] if t - 10 <= line["t"] <= t + 1]
        late = max((line["by"] for line in self.of["late"] if t - 10 <= line["t"] <= t + 2), default=0)
        return f"cores {sum(near) / max(1, len(near)):.0%} busy, checker {late:.2f} s late"

    # ---- who was connected when

    def seats_at(self, t):
        return [roster for roster in self.rosters if roster["t0"] <= t][-1]["seats"]

    def read_faults(self):
        self.faults, self.cut_off, harmed = collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(list)
        fresh = collections.defaultdict(list)
        for view in self.of["view"]:
            fresh[view["node"]] += [view["t0"]] * (view["state"] == "fresh")
        for fault in self.of["fault"]:
            nodes, grace = fault["nodes"], 20
            if fault is self.of["fault"][0]:  # the first start, which lasts until all are fresh
                grace = 0
            elif fault["kind"] in ("start", "kill", "wipe", "old"):  # docs/promise-list.md: a start has no promised time, and gets 60 s
                grace = max(60, self.plan["start_grace"])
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
                for i in nodes:
                    self.cut_off[i].append((fault["stopped"], fault["resumed"]))
            for i in nodes:
                self.faults[i].append(fault)
                alone = grace >= 60 and 3 * len(nodes) <= len(self.nodes)  # among running peers, a start is over once the node is fresh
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
            seats = self.seats_at(start)
            in_touch = sum(not any(a <= start < b for a, b in harmed[i]) for i in seats - self.hostile)
            if 2 * in_touch <= len(seats):
                no_majority.append((start, end))
            if 2 * in_touch <= len(seats) + (len(seats) - 1) // 5:
                too_few.append((start, end))
        self.too_few_for_fresh = merged(too_few)
        self.apart = {i: merged(harmed[i] + no_majority) for i in self.nodes}

    def connected(self, node, t0, t1):
        return not touches(self.apart[node], t0, t1)

    def long_cut(self, node, t0, t1):
        return any(start + STALE_AFTER < t0 and t1 < end for start, end in self.cut_off[node])

    def befell(self, node, kinds, t0, t1):
        return any(fault["kind"] in kinds and fault["t0"] <= t1 and t0 <= fault["t1"] for fault in self.faults[node])

    def where(self, node, t):
        """For a report: what was wrong with a node, or with the mesh, about then."""
        near = [f for f in self.of["fault"] if f["t0"] <= t < f["t1"] + 15]
        return f"node {node} (" + (", ".join(f"{'its ' if node in f['nodes'] else ''}{f['kind']} of {len(f['nodes'])} {f['t0']:.0f}-{f['t1']:.0f} s" for f in near)
                                   or "no fault") + ")"

    # ---- requests and logs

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

    def judge_logs(self):
        tested, logs, places = self.found.tested, {}, collections.defaultdict(list)
        promised = collections.defaultdict(dict)  # author -> seq -> (entry, when it was acknowledged)
        for request in self.requests.values():
            for ack in request["acks"] if request["node"] not in self.hostile else []:
                if (ack["first"], ack["last"]) != (request["acks"][0]["first"], request["acks"][0]["first"] + len(request["entries"]) - 1):
                    self.fail("whole_and_once", ack["t1"], f"request {request['id']} was acknowledged at {request['acks'][0]['first']} and at {ack['first']}..{ack['last']}")
                for seq, entry in enumerate(request["entries"], ack["first"]):
                    if promised[request["node"]].setdefault(seq, (entry, request["acked"]))[0] != entry:
                        self.fail("nothing_lost", ack["t1"], f"{self.where(request['node'], ack['t1'])} acknowledged entry {seq} twice, for different requests")
        for read in self.of["read"]:
            if read.get("final") and not read["local"]:
                logs[read["author"]] = log = {seq: entry for seq, *entry in read["entries"]}
                lost = [seq for seq in promised[read["author"]] if seq not in log]
                tested["nothing_lost"] += len(promised[read["author"]])
                if lost:
                    self.fail("nothing_lost", read["t0"], f"node {read['node']} lacks {len(lost)} acknowledged entries of log {read['author']}, from {min(lost)}: {read['code']}")
                self.parse(read, places)
        seen = {author: dict(log) for author, log in logs.items()}
        for read in self.of["read"] + [read for line in self.of["copies"] for read in line["reads"] if read["entries"]]:
            if read["node"] not in self.hostile:
                self.judge_read(read, promised[read["author"]], seen.setdefault(read["author"], {}))
        for request in self.requests.values():
            if request["node"] in logs:
                self.judge_request(request, places[request["id"]])
        self.judge_copies(promised)

    def parse(self, read, places):
        """Cuts a whole log back into the requests that made it."""
        entries, at = [entry for _, *entry in read["entries"]], 0
        while at < len(entries):
            request = self.requests.get(entries[at][0])
            if not request or request["node"] != read["author"]:
                self.fail("unaltered", read["t0"], f"entry {at + 1} of log {read['author']} begins no request: {entries[at]}")
                return
            places[request["id"]].append(at + 1)
            if entries[at:at + len(request["entries"])] != request["entries"]:
                self.fail("whole_and_once", read["t0"], f"request {request['id']} is not whole at entry {at + 1} of log {read['author']}")
                return
            at += len(request["entries"])

    def judge_read(self, read, promised, seen):
        tested, seqs, name = self.found.tested, [entry[0] for entry in read["entries"]], f"log {read['author']} at node {read['node']}"
        tested["no_gap"] += bool(seqs)
        tested["unaltered"] += len(seqs)
        if seqs != list(range(read["first"], read["first"] + len(seqs))):
            self.fail("no_gap", read["t0"], f"{name}, asked from {read['first']} with local={read['local']}, has a gap or is out of order: {seqs[:3]}...")
        for seq, *entry in read["entries"]:
            if entry != (promised[seq][0] if seq in promised else seen.setdefault(seq, entry)):
                self.fail("unaltered", read["t0"], f"entry {seq} of {name} is {entry}, which was not posted or read there before")
                break
        beyond = read["first"] + len(seqs)
        short = read["code"] == 200 and beyond in promised and len(seqs) != read["count"]
        if read.get("repaired") and short and any(f["kind"] in ("kill", "wipe", "old") and promised[beyond][1] < f["t0"] < read["t0"] for f in self.faults[read["node"]]):
            self.fail("repair", read["t0"], f"node {read['node']} said repaired without entry {beyond} of its own log")
        if not read["local"] and not read.get("final") and read["code"] == 200:
            tested["read_is_complete"] += 1
            if short and promised[beyond][1] < read["t0"] - DUE and self.connected(read["node"], read["t0"] - DUE, read["t1"]):
                self.fail("read_is_complete", read["t0"], f"{name} ends before entry {beyond}, acknowledged at {promised[beyond][1]:.1f} s")

    def judge_request(self, request, places):
        tested, node, tries = self.found.tested, request["node"], request["tries"]
        tested["whole_and_once"] += len(tries) > 1 or not request["acks"]
        if len(places) > 1:
            self.fail("whole_and_once", request["t"], f"request {request['id']} at {self.where(node, request['t'])} is logged at {places}")
        if request["sent"] == INF and any(t["code"] > 0 for t in tries):
            tested["refused_is_absent"] += 1
            if places:
                self.fail("refused_is_absent", request["t"], f"request {request['id']} at {self.where(node, request['t'])} is entry {places[0]}, after: {tries[-1]['detail']}")
        if request["entries"][0][1].startswith("is-"):
            only_then = all(self.long_cut(node, t, t) for t in request["sends"])  # a try before or after may rightly be logged
            for one in tries:
                if one["code"] > 0 and self.long_cut(node, one["t0"], one["t1"]):
                    tested["no_stale_confirmation"] += 1
                    if one["code"] == 200 or places and only_then and all(t["code"] > 0 and self.long_cut(node, t["t0"], t["t1"]) for t in tries):
                        self.fail("no_stale_confirmation", one["t0"], f"{self.where(node, one['t0'])} published confirmation {request['id']}")

    def judge_copies(self, promised):
        for line in self.of["copies"]:
            request = self.requests[line["id"]]
            holders = [read["node"] for read in line["reads"] if [entry for _, *entry in read["entries"]] == request["entries"]]
            # A node that gives no answer may be a holder, unless it was stopped or dead throughout; so may one that has lost its disk since.
            unsure = [read["node"] for read in line["reads"] if read["node"] not in holders and (
                self.befell(read["node"], ("wipe", "old"), request["sent"], read["t1"]) or read["code"] != 200 and not any(
                    f["kind"] in ("kill", "pause") and f["t0"] + 0.5 < request["sent"] and request["acked"] < f.get("resumed", f["t1"] - 2) for f in self.faults[read["node"]]))]
            self.found.tested["three_copies"] += 1
            if len(set(holders + unsure) - self.hostile) < 3:
                self.fail("three_copies", request["acked"], f"request {request['id']} of {self.where(request['node'], request['acked'])} is only at {holders}")
        held = collections.defaultdict(list)
        for read in self.of["read"]:
            if read.get("final") and read["local"]:
                held[read["author"]].append(len(read["entries"]))
        ended = min((line["t0"] for line in self.of["read"] if line.get("final")), default=INF)
        for author, lengths in held.items():
            self.found.tested["repair"] += 1
            last = max((seq for seq, (_, acked) in promised[author].items() if acked < ended - DUE), default=0)
            if sum(length >= last for length in lengths) < 3:
                self.fail("repair", ended, f"log {author} is whole on under 3 disks: {lengths} of {last}")
        for line in self.of["repair"]:
            self.found.tested["repair"] += 1
            if not line["done"] and self.connected(line["node"], line["t1"] - 30, line["t1"]):
                self.fail("repair", line["t1"], f"{self.where(line['node'], line['t1'])} did not say repaired in {line['t1'] - line['t0']:.0f} s")

    def judge_posting(self):
        """A connected node that has written since its start acknowledges every verdict."""
        wrote, waits = collections.defaultdict(list), []
        for request in self.requests.values():
            if request["acks"]:
                wrote[request["node"]].append((request["sent"], request["acked"]))
        started = collections.defaultdict(list)
        for line in self.of["started"]:
            started[line["node"]].append(line["t"])
        writes_from = {(node, t): min((acked for sent, acked in wrote[node] if sent > t), default=INF) for node in started for t in started[node]}
        for request in self.requests.values():
            node = request["node"]
            for one in request["tries"] if node not in self.hostile and not request["entries"][0][1].startswith("is-") else []:
                if self.connected(node, one["t0"], one["t1"]) and writes_from[node, max(t for t in started[node] if t <= one["t0"])] < one["t0"]:
                    self.found.tested["available"] += 1
                    waits.append(one["t1"] - one["t0"])
                    if one["code"] not in (200, 429):
                        self.fail("available", one["t0"], f"{self.where(node, one['t0'])} answered {one['code']}: {one['detail']}")
        self.note_times("seconds to an acknowledgement at a connected node", waits)

    def note_times(self, what, times):
        if times := sorted(times):
            self.found.notes.append(f"{what}: median {times[len(times) // 2]:.2f}, p99 {times[int(len(times) * 0.99)]:.2f}, worst {times[-1]:.2f}")

    # ---- decisions

    def read_views(self):
        self.views, self.events = collections.defaultdict(list), collections.defaultdict(list)
        for line in self.of["view"]:
            # What is asked of a stopped process is answered after it has been resumed.
            pauses = [f for f in self.faults[line["node"]] if f["kind"] == "pause" and "resumed" in f and f["stopped"] < line["t0"] < f["resumed"] < line["t1"]]
            self.views[line["node"]].append({**line, "t0": pauses[0]["resumed"]} if pauses else line)
        for line in sorted(self.of["event"] + self.of["open"], key=lambda line: (line["t"], line["k"] == "event")):
            self.events[line["node"]].append(line)
        shown = {prefix for line in self.of["view"] for prefix in line["add"]} | {line["prefix"] for line in self.of["event"]}
        self.votes = {prefix: [] for prefix in shown | set(self.stories)}
        for request in self.requests.values():
            node, reachable = request["node"], request["acked"]
            for start, end in sorted(self.cut_off[node]):  # what an island acknowledges is due from the end of the cut
                reachable = end if start <= reachable < end else reachable
            for prefix, what, hundredths, _ in request["entries"] if request["sent"] < INF else []:
                if prefix in self.votes and what != "is-attack":
                    stance = "attack" if what == "attack" else "clear"
                    self.votes[prefix].append(Vote(node, stance, hundredths, request["sent"], request["acked"], reachable, node not in self.liars))
        known = {}
        self.references = {prefix: known.get(key := tuple(votes)) or known.setdefault(key, self.reference(votes, self)) for prefix, votes in self.votes.items()}

    def name(self, prefix):
        return f"{prefix} ({self.stories.get(prefix, 'background')})"

    def judge_views(self, node):
        """Returns, for each prefix, the stretches in which the node was fresh throughout and showed it, or did not."""
        tested, views = self.found.tested, self.views[node]
        answers = [{**view, "at": k} for k, view in enumerate(views) if view["state"] in ("fresh", "stale")]
        starts, ends, changes = [a["t0"] for a in answers], [a["t1"] for a in answers], collections.defaultdict(list)
        since = 0  # the answer with which the node's present fresh spell began
        for k, answer in enumerate(answers):
            for prefix in answer["add"] + answer["drop"]:
                changes[prefix].append(k)
            if k and (answers[k - 1]["state"] != "fresh" or answers[k - 1]["at"] != answer["at"] - 1 or answer["t0"] - answers[k - 1]["t0"] > 8):
                since = k
            answer["since"] = since
            answer["bound"] = answer["state"] == "fresh" or self.connected(node, answer["t0"] - DUE, answer["t1"])
        bound = list(itertools.accumulate((a["bound"] for a in answers), initial=0))
        returned = list(itertools.accumulate((0 < k == a["since"] and a["state"] == "fresh" for k, a in enumerate(answers)), initial=0))
        spells = []  # unbroken runs of answers that must agree: fresh, or stale at a connected node
        for k, answer in enumerate(answers):
            if answer["bound"]:
                goes_on = spells and spells[-1][1] == k and answers[k - 1]["at"] == answer["at"] - 1 and answer["t0"] - answers[k - 1]["t0"] <= 8
                spells.append((spells.pop()[0] if goes_on else k, k + 1))
        stretches = {}
        for prefix, reference in self.references.items():
            turns = [0, *changes[prefix], len(answers)]
            pieces = [(k % 2 == 1, a, b) for k, (a, b) in enumerate(zip(turns, turns[1:])) if a < b]
            stretches[prefix] = [(on, ends[max(a, c)], starts[min(b, d) - 1]) for on, a, b in pieces for c, d in spells if max(a, c) < min(b, d)]
            for state, spans in list(reference.spans.items()):
                for start, end in spans:
                    first, last = bisect.bisect_left(starts, start), bisect.bisect_left(ends, end)
                    if first >= last or state != "never" and bound[last] == bound[first]:
                        continue
                    if state != "never":
                        tested[{"block": "block_arrives", "lifted": "lift_arrives", "expired": "block_expires"}[state]] += 1
                        tested["catches_up"] += returned[last] - returned[first]
                    tested["no_false_block"] += state == "never" and end == INF
                    tested["no_false_lift"] += state == "block" and any(
                        start < v.sent < starts[last - 1] and (v.stance == "clear" or self.life < 600) or v.stance == "clear" and v.sent < start for v in reference.votes)
                    for on, a, b in pieces:
                        wrong = [k for k in range(max(a, first), min(b, last)) if answers[k]["bound"] or state == "never"] if on != (state == "block") else []
                        if wrong:
                            self.wrong_view(node, prefix, state, start, [answers[k] for k in wrong], answers[a - 1] if a else None, answers[answers[wrong[0]]["since"]])
            for on, a, _ in pieces[1:]:
                if not on and not self.befell(node, ("kill", "wipe", "old"), starts[a - 1], ends[a]):
                    self.judge_lift(node, prefix, ends[a], answers[a]["state"])
        return stretches

    def wrong_view(self, node, prefix, state, due, wrong, before, spell):
        first, last = wrong[0], wrong[-1]
        marks = "/".join(sorted({answer["state"] for answer in wrong}))
        rule = {"block": "block_arrives", "lifted": "lift_arrives", "expired": "block_expires", "never": "no_false_block"}[state]
        text = {"block": "lacks", "never": "blocks"}.get(state, "still blocks") + f" {self.name(prefix)} in {len(wrong)} {marks} answers"
        if state == "block" and before and before["t0"] > due - DUE and before["at"] >= spell["at"] - (first["state"] == "stale"):
            rule, text = "no_false_lift", f"has dropped {self.name(prefix)} in {len(wrong)} {marks} answers over {last['t0'] - first['t0']:.1f} s"
        elif state != "never":
            text += f", the last {last['t0'] - due + DUE:.1f} s after the deciding acknowledgement" if state != "expired" else f", {last['t0'] - due + DUE:.1f} s after its end"
            if first["state"] == "fresh" and spell is first and first["at"]:
                rule, text = "catches_up", "turns fresh and " + text
        self.fail(rule, first["t0"], f"{self.where(node, first['t0'])} {text}", last["t0"] - due)

    def judge_lift(self, node, prefix, t, mark):
        """Even a stale node drops a block only for a quorum of clears or at its end. One that was never due may go when the roster changes."""
        reference = self.references[prefix]
        if t < min(reference.may_clear_from, reference.may_expire_from) and (len(self.rosters) == 1 or reference.crossed < t):
            self.fail("no_false_lift", t, f"{self.where(node, t)}, {mark}, lifts {self.name(prefix)} with no quorum of clears", INF)

    def judge_events(self, node, delays):
        views, copy, opened, heard, seen = self.views[node], set(), -INF, 0, set()
        answered = [view for view in views if view["state"] != "silent"]
        arrivals = [view["t1"] for view in answered]
        for k, event in enumerate(self.events[node]):
            if event["k"] == "open":
                copy, opened, unheard = set() if event["afresh"] else copy, event["t"], heard
                continue
            t, prefix, reference = event["t"], event["prefix"], self.references[event["prefix"]]
            (copy.add if event["on"] else copy.discard)(prefix)
            # The change may be as old as the last answer that came well before it, or as the gap in the stream.
            earlier, heard = bisect.bisect_left(arrivals, t - 1.5), t
            t0 = min(answered[earlier - 1]["t0"] if earlier else 0, unheard if t - opened < 3 else INF)
            bound, mark = not event["stale"] or self.connected(node, t0 - DUE, t), "stale" if event["stale"] else "fresh"
            if event["on"]:
                if prefix not in seen and not event["resent"] and self.connected(node, reference.crossed, t) and reference.crossed < INF:
                    delays.append(max(0, t - reference.crossed))
                seen.add(prefix)
                for state, rule in ("never", "no_false_block"), ("lifted", "lift_arrives"), ("expired", "block_expires"):
                    if (bound or state == "never") and reference.holds(state, t0, t):
                        self.fail(rule, t, f"{self.where(node, t)} announces a block of {self.name(prefix)}, marked {mark}")
                continue
            if reference.holds("block", t0, t) and t >= reference.may_clear_from or reference.holds("block", t0, t) and t >= reference.may_expire_from:
                back = next((e["t"] - t for e in self.events[node][k:] if e.get("prefix") == prefix and e["on"]), INF)
                text = f"{self.where(node, t)} announces a lift of {self.name(prefix)}, marked {mark}, and has it back after {back:.2f} s"
                self.fail("no_false_lift", t, text, back) if bound else self.stale_lifts.append(f"at {t:.1f} s, {text}")
            else:
                self.judge_lift(node, prefix, t, mark)
        # The copy must equal the list wherever both have stood still at the end.
        held, end = set(), views[-1]["t1"] if views else 0
        for view in views:
            held = (held | set(view["add"])) - set(view["drop"])
        moving = {prefix for view in views if view["t1"] > end - 5 for prefix in view["add"] + view["drop"]}
        moving |= {event.get("prefix") for event in self.events[node] if event["t"] > end - 5}
        if views and views[-1]["state"] == "fresh" and self.connected(node, end - 5, end):
            self.found.tested["events_match"] += 1
            if apart := (held ^ copy) - moving:
                self.fail("events_match", end, f"at node {node} the events and /v1/blocks differ on {len(apart)} prefixes, such as {self.name(min(apart))}")

    def judge_agreement(self, stretches):
        for prefix, reference in self.references.items():
            decided = [span for spans in reference.spans.values() for span in spans]
            self.found.tested["agreement"] += self.stories.get(prefix) in ("edge", "near-miss") or not touches(decided, 1e6, 1e6)
            sides = [[(a, b, node) for node in stretches for on, a, b in stretches[node][prefix] if on == side and b - a > DUE] for side in (True, False)]
            without, clashes = sorted(sides[1]), []
            longest = list(itertools.accumulate(without, lambda one, other: max(one, other, key=lambda stretch: stretch[1])))
            for a, b, one in sides[0]:
                if begun := bisect.bisect_left(without, (b - DUE,)):
                    c, d, other = longest[begun - 1]
                    clashes += [(min(b, d) - max(a, c), max(a, c), one, other)] * (d - a > DUE)
            if clashes := [clash for clash in clashes if not all(touches(decided, t, t) for t in (clash[1] + DUE, clash[1] + clash[0]))]:  # else another rule has it
                length, t, one, other = max(clashes)
                self.fail("agreement", t, f"{self.where(one, t)} blocks {self.name(prefix)} and node {other} does not, both fresh or connected, for {length:.1f} s", length)

    def judge_freshness(self, node):
        tested, views = self.found.tested, self.views[node]
        for view in views:
            if view["state"] in ("fresh", "stale") and self.long_cut(node, view["t0"], view["t1"]):
                tested["goes_stale"] += 1
                if view["state"] == "fresh":
                    self.fail("goes_stale", view["t0"], f"{self.where(node, view['t0'])} says fresh")
        tested["returns"] += sum(views[0]["t0"] < end < views[-1]["t0"] for _, end in self.apart[node]) if views else 0

        def may_be_stale(view):
            """With (N + f) / 2 seats or fewer in touch. Being connected, it still owes every block and lift: see `bound`."""
            return view["state"] == "stale" and touches(self.too_few_for_fresh, view["t0"], view["t1"])

        self.rightly_stale += sum(may_be_stale(view) and self.connected(node, view["t0"], view["t1"]) for view in views)
        for wrong, group in itertools.groupby(views, lambda view: view["state"] != "fresh" and self.connected(node, view["t0"], view["t1"]) and not may_be_stale(view)):
            if wrong:
                group = list(group)
                t, length = group[0]["t0"], group[-1]["t1"] - group[0]["t0"]
                self.fail("returns", t, f"{self.where(node, t)} is connected, but {group[0]['state']} for {length:.1f} s more", length)

    # ---- the rest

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

    def run(self):
        self.found.broken += [line["why"] for line in self.of["broken"]] + ["the run did not end"] * (not self.of["end"])
        self.stale_lifts, self.rightly_stale, delays = [], 0, []
        self.judge_logs()
        self.judge_posting()
        self.judge_agreement({node: self.judge_views(node) for node in list(self.views)})
        for node in list(self.views):
            self.judge_events(node, delays)
            self.judge_freshness(node)
        self.judge_rest()
        self.note_times("seconds from the deciding acknowledgement to the event at a connected node", delays)
        self.note_times("share of this run's cores in use", [line["busy"] for line in self.of["machine"]])
        self.found.notes.append(f"the checker's own worst lateness: {max((line['by'] for line in self.of['late']), default=0.05):.2f} s; faults: "
                                + ", ".join(f"{count} {kind}" for kind, count in collections.Counter(f["kind"] for f in self.of["fault"]).items()))
        if self.rightly_stale:
            self.found.notes.append(f"held to their blocks alone: {self.rightly_stale} stale answers of connected nodes with too few seats in touch to be fresh")
        if self.stale_lifts:
            self.found.notes.append(f"not counted: {len(self.stale_lifts)} wrong lifts marked stale, such as {self.stale_lifts[0]}")
        return self.found

    def explain(self, prefix):
        print(self.name(prefix), "seats", len(self.rosters[0]["seats"]), "liars", sorted(self.liars), dict(self.references[prefix].spans))
        rows = [(v.sent, f"node {v.node} {v.stance} {v.hundredths}, acknowledged at {v.acked}") for v in set(self.votes[prefix])]
        rows += [(f["t0"], f"FAULT {f['kind']} {f['nodes']} until {f['t1']}") for f in self.of["fault"]]
        rows += [(e["t"], f"    node {e['node']} event {'block' if e['on'] else 'LIFT'}{' stale' * e['stale']}") for e in self.of["event"] if e["prefix"] == prefix and not e["resent"]]
        rows += [(v["t1"], f"    node {v['node']} list {'has it' if prefix in v['add'] else 'LACKS it'}, {v['state']}") for v in self.of["view"] if prefix in v["add"] + v["drop"]]
        print("\n".join(f"{t:8.2f} {text}" for t, text in sorted(rows)))
