"""The rules for blocks, lifts, tallies and freshness."""
import bisect
import collections
import itertools

from history import History, touches
from reference import DUE, INF, SKEW

ROUNDING = 0.0002  # of a share, as the API prints it
WRONG_BLOCKS = {"never": "no_false_block", "lifted": "lift_arrives", "expired": "block_expires"}


class Tally(collections.namedtuple("Tally", "share sites")):
    @property
    def is_watch(self):
        return self.share >= 0.01 and self.sites >= 3


class DecisionRules(History):
    def has_no_reason(self, node, prefix, t0, t1):
        """Whether not even a stale node may block it. One may keep a removed deny until it has been current once, or get it back from an old disk."""
        def was_current(view):
            return view["state"] == "fresh" or view["state"] == "stale" and self.connected(node, view["t0"] - DUE, view["t1"])

        reference = self.references[prefix]
        return reference.holds("never", t0, t1) or any(
            start <= view["t0"] and view["t1"] <= t0 and was_current(view) and not self.befell(node, ("wipe", "old"), view["t0"], t1)
            for start, end in reference.removed if t1 < end for view in self.views[node])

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
                        wrong = [k for k in (range(max(a, first), min(b, last)) if on != (state == "block") else [])
                                 if answers[k]["bound"] or state == "never" or on and self.has_no_reason(node, prefix, starts[k], ends[k])]
                        if wrong:
                            self.wrong_view(node, prefix, state, start, [answers[k] for k in wrong], answers[a - 1] if a else None, answers[answers[wrong[0]]["since"]])
            for on, a, _ in pieces[1:]:
                if not on and not self.befell(node, ("kill", "wipe", "old"), starts[a - 1], ends[a]):
                    self.judge_lift(node, prefix, ends[a], answers[a]["state"])
        self.judge_rows(node, answers)
        return stretches

    def judge_rows(self, node, answers):
        """All that a list enforces, certified or not, and however the list is marked."""
        held, waiting, had, lacked = set(), {}, set(), set()
        owed = sorted((t + DUE, prefix) for prefix, t in self.sent_quorums.items() if t < self.references[prefix].crossed)
        for before, answer in zip([None, *answers], answers):
            t0, t1, flips = answer["t0"], answer["t1"], set(answer.get("uncertified", []))
            was = {prefix: (prefix in held or prefix in waiting, prefix not in waiting) for prefix in (*answer["add"], *answer["drop"], *flips)}
            held = (held | set(answer["add"])) - set(answer["drop"])
            waiting = {prefix: waiting.get(prefix, t1) for prefix in flips ^ waiting.keys()}
            for prefix, (was_on, was_certified) in was.items():
                on = prefix in held or prefix in waiting
                if before and on != was_on and not answer["bound"]:
                    self.judge_change(node, prefix, on, before["t0"], t0, t1, prefix in had if on else was_certified)
                had |= {prefix} if on else set()
            for prefix, since in waiting.items() if answer["state"] == "fresh" else ():
                self.found.tested["no_false_block"] += prefix in flips
                for state, rule in WRONG_BLOCKS.items():
                    if prefix not in held | lacked and self.references[prefix].holds(state, t0, t1):
                        lacked.add(prefix)
                        self.fail(rule, t0, f"{self.where(node, t0)}, fresh, enforces {self.name(prefix)} without a certificate")
                if prefix not in lacked and t0 - max(since, answers[answer["since"]]["t1"]) > DUE and self.can_write(node, t0 - DUE, t1):
                    lacked.add(prefix)
                    self.fail("agreement", t0, f"{self.where(node, t0)}, fresh, has enforced {self.name(prefix)} for 10 s without a certificate")
            while owed and owed[0][0] <= t0:
                due, prefix = owed.pop(0)
                reference = self.references[prefix]
                if t1 < min(reference.crossed + DUE, reference.may_clear_from, reference.may_expire_from) and prefix not in held and self.can_write(node, due - DUE, t1):
                    self.fail("block_arrives", t0, f"{self.where(node, t0)} lacks {self.name(prefix)} {t0 - due + DUE:.1f} s after the deciding post was sent")

    def judge_change(self, node, prefix, on, before, t0, t1, knew):
        """Items 6, 7 and 33 at a stale node that is not connected. It may keep an old answer, but may not change to a wrong one.

        The change came after `before`, and was seen from `t0` to `t1`. `knew`: the node had lifted the block that it begins, or had the certificate of the one that it drops.
        """
        reference = self.references[prefix]
        if prefix in self.changes or self.befell(node, ("old",) if on else ("old", "wipe", "rebuilt"), before, t1):
            return  # with its disk a node loses what it knew, and by item 9 it answers all the same
        self.found.tested["no_false_lift"] += not on
        for state, rule in [("lifted", "lift_arrives"), ("expired", "block_expires")] if on else [("block", "no_false_lift")]:
            returns = on and knew and state == "lifted" and not reference.may_return
            due = reference.since(state, t0 if returns else before, t1)
            if due is None or self.cannot_know(node, due, t1) and not (returns or knew and not on):
                continue
            if on or not reference.may_have_run_out(self.last_current(node, before), t1):
                self.fail(rule, t1, f"{self.where(node, t1)}, stale, {'blocks' if on else 'drops'} {self.name(prefix)} {t1 - due:.1f} s after it was due to be {state}")

    def last_current(self, node, t):
        return next((view["t0"] for view in reversed(self.views[node]) if view["t0"] <= t and (
            view["state"] == "fresh" or view["state"] == "stale" and self.connected(node, view["t0"] - DUE, view["t1"]))), -INF)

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
        arrivals, enforced, had = [view["t1"] for view in answered], set(), set()
        for k, event in enumerate(self.events[node]):
            if event["k"] == "open":
                copy, opened, unheard = set() if event["afresh"] else copy, event["t"], heard
                continue
            t, prefix, reference = event["t"], event["prefix"], self.references[event["prefix"]]
            is_certified, is_change = not event.get("uncertified"), event["on"] != (prefix in enforced) and not event["resent"]
            (copy.add if event["on"] and is_certified else copy.discard)(prefix)
            (enforced.add if event["on"] else enforced.discard)(prefix)
            # The change may be as old as the last answer that came well before it, or as the gap in the stream.
            earlier, heard = bisect.bisect_left(arrivals, t - 1.5), t
            t0 = min(answered[earlier - 1]["t0"] if earlier else 0, unheard if t - opened < 3 else INF)
            bound, mark = not event["stale"] or self.connected(node, t0 - DUE, t), "stale" if event["stale"] else "fresh"
            if is_change and not bound:
                self.judge_change(node, prefix, event["on"], t0, t0, t, prefix in had if event["on"] else is_certified)
            had |= {prefix} if event["on"] else set()
            if event["on"]:
                if is_certified and prefix not in seen and not event["resent"] and self.connected(node, reference.crossed, t) and reference.crossed < INF:
                    delays.append(max(0, t - reference.crossed))
                seen |= {prefix} if is_certified else set()
                for state, rule in WRONG_BLOCKS.items():
                    if reference.holds(state, t0, t) and (bound or self.has_no_reason(node, prefix, t0, t)):
                        self.fail(rule, t, f"{self.where(node, t)} announces a block of {self.name(prefix)}, marked {mark}")
                continue
            if reference.holds("block", t0, t) and t >= reference.may_clear_from or reference.holds("block", t0, t) and t >= reference.may_expire_from:
                back = next((e["t"] - t for e in self.events[node][k:] if e.get("prefix") == prefix and e["on"]), INF)
                text = f"{self.where(node, t)} announces a lift of {self.name(prefix)}, marked {mark}, and has it back after {back:.2f} s"
                if bound:
                    self.fail("no_false_lift", t, text, back)
            elif is_certified or reference.crossed + DUE < t0:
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
            return view["state"] == "stale" and touches(self.too_few, view["t0"], view["t1"])

        self.rightly_stale += sum(may_be_stale(view) and self.connected(node, view["t0"], view["t1"]) for view in views)
        for wrong, group in itertools.groupby(views, lambda view: view["state"] != "fresh" and self.connected(node, view["t0"], view["t1"]) and not may_be_stale(view)):
            if wrong:
                group = list(group)
                t, length = group[0]["t0"], group[-1]["t1"] - group[0]["t0"]
                self.fail("returns", t, f"{self.where(node, t)} is connected, but {group[0]['state']} for {length:.1f} s more", length)

    def bounds(self, line, stance):
        """The least and the most that a fresh node with whole evidence can have tallied."""
        def tally(votes, weights, seats, slack):
            best = {vote.node: vote.hundredths * weights(vote.node) for vote in sorted(votes, key=lambda vote: vote.hundredths) if vote.node in seats}
            return Tally(sum(best.values()) / 100 / len(seats) + slack, len({self.nodes[i]["site"] for i in best if best[i]}))

        t0, t1, rosters = line["t0"], line["t1"], self.rosters_in(line["t0"] - DUE, line["t1"])
        votes = [vote for vote in self.votes[line["prefix"]] if vote.stance == stance]
        sure = [vote for vote in votes if vote.node not in self.hostile and vote.acked < t0 - DUE and t1 < vote.sent + self.life - SKEW]
        maybe = [vote for vote in votes if vote.sent < t1 and t0 < vote.acked + self.life + SKEW]
        weighty = set.intersection(*(roster["seats"] for roster in rosters)) - self.liars  # a retired key loses its weight while its roster still waits
        least = [tally(sure, lambda i: self.least_weight[i] * (i in weighty), roster["seats"], -ROUNDING) for roster in rosters]
        most = [tally(maybe, lambda _: 1, roster["seats"], ROUNDING + len(self.hostile) / len(roster["seats"])) for roster in rosters]
        return Tally(*map(min, zip(*least))), Tally(max(t.share for t in most), max(t.sites for t in most) + len(self.hostile))

    def judge_tallies(self):
        """Items 33, 41 and 42."""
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
            if line["state"] == "block" and self.references[line["prefix"]].is_cleared(line["t0"], line["t1"]):
                self.fail("lift_arrives", line["t0"], f"{who} has neither lifted {name} nor marked it stale")
            if line["state"] in ("watch", "limit", "none") and least.is_watch == most.is_watch:
                self.found.tested["exact_watch"] += 1
                if (line["state"] != "none") != least.is_watch:
                    self.fail("exact_watch", line["t0"], f"{who} says {line['state']} of {name}, with {least} to {most}")

    def early_tier(self, tally):
        return next((line for line in self.of["early"] if line["node"] == tally["node"]), None)

    def suspicions(self, tally):
        return [line for line in self.of["suspicion"] if (line["node"], line["prefix"]) == (tally["node"], tally["prefix"]) and line["t0"] < tally["t1"]]

    def judge_uncertified_blocks(self):
        """Item 6. Until its certificate a block is enforced as `local`, which neither the list of blocks nor their events show."""
        for line in self.of["tally"]:
            reference = self.references[line["prefix"]]
            is_own = any(vote.node == line["node"] and vote.stance == "attack" and vote.sent < line["t1"] for vote in reference.votes)
            if line["state"] == "early" and not self.early_tier(line) or line["state"] == "limit" and not (is_own or self.suspicions(line)):
                self.fail("no_false_block", line["t0"], f"{self.where(line['node'], line['t0'])} says {line['state']} of {self.name(line['prefix'])}, which it never accused")
            if (line["state"] == "block" or line["state"] == "local" and not is_own) and self.has_no_reason(line["node"], line["prefix"], line["t0"], line["t1"]):
                self.fail("no_false_block", line["t0"], f"{self.where(line['node'], line['t0'])} says {line['state']} of {self.name(line['prefix'])}")
