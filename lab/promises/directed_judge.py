"""What the scenarios of directed.py add to the judge. It finds the same as `Judge` in any other record."""
from judge import STALE_AFTER, Judge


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


class DirectedJudge(Judge):
    def __init__(self, lines):
        super().__init__(with_captured_seats_excused(lines))

    def read_faults(self):
        """Where captured seats pass nothing across a cut, its smaller side is cut off, with all that follows from that."""
        super().read_faults()
        for fault in self.of["fault"]:
            if fault["kind"] == "bridge" and self.plan.get("captives") and "resumed" in fault:
                for node in min(fault["nodes"], fault["others"], key=len):
                    self.cut_off[node].append((fault["stopped"], fault["resumed"]))

    def acknowledged(self, t0, t1):
        """The requests that were first sent, and acknowledged, in that time."""
        return [request for request in self.requests.values() if t0 < request["t"] and request["acked"] < t1]

    def judge_writing(self):
        """`available` lets a 429 pass, and asks nothing of a node that has not written since its start."""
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

    def judge_read(self, read, promised, seen):
        """A strict read may not end before any acknowledged entry, however new that is, and wherever the reader is."""
        super().judge_read(read, promised, seen)
        beyond, name = read["first"] + len(read["entries"]), f"log {read['author']} at node {read['node']}"
        if read.get("strict") and read["code"] == 200 and beyond in promised and promised[beyond][1] < read["t0"] and len(read["entries"]) != read["count"]:
            self.fail("read_is_complete", read["t0"], f"{name} is said to end before entry {beyond}")
        if read.get("owed"):
            self.found.tested["nothing_lost"] += 1
            if read["code"] != 200:
                self.fail("nothing_lost", read["t0"], f"{name} gives {read['code']} from entry {beyond}, with every fault over")

    def judge_rest(self):
        super().judge_rest()
        self.judge_writing()
        self.judge_disks()
        self.found.notes += [line["text"] for line in self.of["note"]]
