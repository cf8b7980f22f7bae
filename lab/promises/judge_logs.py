"""The rules for requests, logs and disks."""
import collections

from history import STALE_AFTER, History
from reference import DUE, INF, wide_majority

ENTRIES_A_SECOND = 750  # docs/api.md: a node refuses no post below that


class LogRules(History):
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
            if short and promised[beyond][1] < read["t0"]:  # however new the entry is, and wherever the reader is
                self.fail("read_is_complete", read["t0"], f"{name} ends before entry {beyond}, acknowledged at {promised[beyond][1]:.1f} s")
        if read.get("owed"):
            self.found.tested["nothing_lost"] += 1
            if read["code"] != 200:
                self.fail("nothing_lost", read["t0"], f"{name} gives {read['code']} from entry {beyond}, with every fault over")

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

    def judge_posting(self):
        """A connected node acknowledges every verdict, if it has written since its start or should have."""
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
                if any(line["t"] < one["t1"] and one["t0"] < line["t"] + DUE for line in self.of["thinned"]):
                    continue  # item 27 gives 10 s to find the way round a cut
                if self.can_write(node, one["t0"], one["t1"]) and (writes_from[node, max(t for t in started[node] if t <= one["t0"])] < one["t0"]
                                                                   or self.must_have_resumed(node, one["t0"], one["t1"])):
                    self.found.tested["available"] += 1
                    waits.append(one["t1"] - one["t0"])
                    if one["code"] != 200 and not (one["code"] == 429 and self.was_hasty(node, one["t1"])):
                        self.fail("available", one["t0"], f"{self.where(node, one['t0'])} answered {one['code']}: {one['detail']}")
        self.note_times("seconds to an acknowledgement at a connected node", waits)

    def must_have_resumed(self, node, t0, t1):
        """Item 38. After a reboot a node waits for W other seats, and where a scenario takes more than the data folder, for an operator."""
        seats = self.seats_at(t0)
        return not self.plan.get("is_directed") and sum(self.connected(i, t0, t1) for i in seats - self.hostile - {node}) >= wide_majority(seats)

    def was_hasty(self, node, t):
        """Whether the node was offered more than its rate in some second of the last 20."""
        sends = [(at, len(request["entries"])) for request in self.requests.values() if request["node"] == node for at in request["sends"] if t - 20 < at <= t]
        return any(sum(count for at, count in sends if end - 1 < at <= end) > ENTRIES_A_SECOND for end, _ in sends)

    def note_refusals(self):
        refused = [one for request in self.requests.values() for one in request["tries"] if one["code"] == 429 and request["node"] not in self.hostile]
        self.found.notes.append(f"posts refused with 429: {len(refused)}" + "".join(f", such as at {one['t0']:.1f} s: {one['detail']}" for one in refused[:1]))

    def judge_writing(self):
        """In a directed scenario, `available` asks nothing of a node that has not written since its start."""
        for line in self.of["must_write"]:
            request = self.requests[line["id"]]
            self.found.tested["returns"] += 1
            if not request["acks"]:
                last = request["tries"][-1]
                self.fail("returns", line["t1"], f"{self.where(line['node'], line['t1'])} took no verdict in {line['t1'] - line['t0']:.0f} s: {last['code']} {last['detail']}")

    def judge_disks(self):
        for fault in self.of["fault"]:
            if fault["kind"] == "hung" and "resumed" in fault and len(self.nodes) - len(fault["nodes"]) < 3:
                self.found.tested["three_copies"] += sum(fault["stopped"] < request["t"] < fault["resumed"] for request in self.requests.values())
                for request in self.acknowledged(fault["stopped"], fault["resumed"]):
                    self.fail("three_copies", request["acked"], f"node {request['node']} acknowledged {request['id']} while under 3 disks could sync")
        for line in self.of["readyz"]:
            if not any(request["node"] == line["node"] for request in self.acknowledged(line["t0"] - STALE_AFTER, line["t1"])):
                self.found.tested["says_unready"] += 1
                if line["code"] == 200:
                    self.fail("says_unready", line["t0"], f"{self.where(line['node'], line['t0'])} says that it is ready")
