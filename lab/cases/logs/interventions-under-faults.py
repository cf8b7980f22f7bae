#!/usr/bin/env python3
"""A promotion, a pause and two lifts are published, and ended, while nodes are dead, wiped, rolled back and cut off. All crash in between.
Each answer that is not marked stale must have the state that docs/interventions.md gives, within 10 s of each change (promises 36 and 67)."""
import collections, contextlib, shutil, sys, threading, time
sys.dont_write_bytecode = True
from rig import CONTROL, Node, each, json, need, now, prefixes, repmesh, run, say, wait

DUE = 10
GROUPS = ["older", "promoted", "lifted-alone", "lifted", "topped-up", "accused-again", "held-back", "promoted-in-pause"]
NAMES = {group: [f"45.{k + 1}.{i}.0/24" for i in range(40)][:1 if group == "lifted-alone" else None] for k, group in enumerate(GROUPS)}
SHORT = {"none", "watch", "limit"}  # which of these is for other checks


class Expected:
    """The states that each group may have. While a change is under way, and for DUE after it, so may the earlier ones."""

    def __init__(self):
        self.spans = {group: [[0, float("inf"), SHORT]] for group in GROUPS}

    @contextlib.contextmanager
    def change(self, groups, states, on_the_way=()):
        begun = now()
        yield
        for group in groups:
            self.spans[group][-1][1] = now() + DUE
            self.spans[group] += [[begun, now() + DUE, set(on_the_way)], [begun, float("inf"), set(states)]]

    def between(self, group, t0, t1):
        return set().union(*(states for start, end, states in self.spans[group] if start <= t1 and t0 <= end))


def main(m):
    nodes = m.up(11)
    dead, wiped, rolled_back, cut, *steady = nodes
    expected, answers, is_over = Expected(), [], threading.Event()

    def watch(node):
        while not is_over.wait(0.1):
            t0, (code, got) = now(), node.call("/v1/blocks", timeout=5)
            if code == 200 and not got["stale"]:
                listed = {row["prefix"] for row in got["blocks"]}
                answers.extend((node, group, t0, now(), "listed" if is_listed else "unlisted")
                               for group in GROUPS for is_listed in {name in listed for name in NAMES[group]})
            for group in GROUPS * (code == 200):
                t0, (code, got) = now(), node.call(f"/v1/prefixes/{NAMES[group][-1]}", timeout=5)
                if code == 200 and not got["stale"] and not (got["partial"] and group.startswith("promoted")):
                    answers.append((node, group, t0, now(), got["state"]))
            is_over.wait(0.5 * (code == 200 and not got["stale"]))

    def load(node):
        first = 100_000 * nodes.index(node)
        while not is_over.wait(0.3):
            node.post(prefixes(first := first + 30, 30))

    def accuse(groups, accusers, confidence=0.9):
        body = json.dumps([dict(prefix=name, stance="attack", category="scan", confidence=confidence) for group in groups for name in NAMES[group]])
        need(all(each(accusers, lambda node: wait(60, lambda: node.call("/v1/verdicts", body.encode())[0] == 200))), "an accusation was refused")

    def policy(*words):
        repmesh("policy", *words, *(f"--with={m.folder}/policy/operator-{k}.key" for k in range(2)), *steady[0].at)
        say("policy", *words)

    @contextlib.contextmanager
    def outage(down, island):
        each(down := [] if CONTROL else down, Node.kill)
        with contextlib.nullcontext() if CONTROL or not island else m.cut(island):
            yield
        for node in down:
            node.reboot()
            if node in (wiped, rolled_back):
                node.wipe()
            if node is rolled_back:
                shutil.copytree(node.folder / "old", node.data)
        m.start(down)
        need(m.all_repaired(nodes), "not repaired")
        say("all are back")
        time.sleep(DUE + 3)

    threads = [threading.Thread(target=work, args=(node,), daemon=True) for node in nodes for work in (watch, load)]
    [thread.start() for thread in threads]
    wrong, accusers = ["lifted", "topped-up", "accused-again"], steady[:3]
    accuse(["promoted"], accusers, 0.55)
    with expected.change(["older", "lifted-alone"], ["block"], ["local"]):
        accuse(["older", "lifted-alone"], accusers)
    time.sleep(4)
    since = steady[0].status()["mesh_time"]
    time.sleep(2)
    with expected.change(wrong, ["block"], ["local"]):
        accuse(wrong, accusers)
    time.sleep(DUE + 2)
    with contextlib.suppress(shutil.Error):
        shutil.copytree(rolled_back.data, rolled_back.folder / "old")

    with outage([dead, wiped, rolled_back], [cut]):
        with expected.change(["promoted"], ["early"]):
            policy("promote", "--min-sites=3", "--for=1h")
        with expected.change(wrong, SHORT):
            policy("lift", f"--since={since}")
        with expected.change(["lifted-alone"], SHORT):
            policy("lift", *NAMES["lifted-alone"])
        time.sleep(DUE)
        accuse(["topped-up"], steady[3:5], 0.49)
        policy("pause", "--for=20m")
        time.sleep(DUE)
        with expected.change(["held-back", "accused-again"], ["paused"]):
            accuse(["held-back", "accused-again", "older"], accusers)
        with expected.change(["promoted-in-pause"], ["paused"]):
            accuse(["promoted-in-pause"], accusers, 0.55)
        time.sleep(DUE)
    with outage([node for node in nodes if node is not rolled_back], []):
        rolled_back.kill()
        rolled_back.start()
    with outage([dead, wiped], [cut]):
        with expected.change(["held-back", "accused-again"], ["block"]), expected.change(["promoted-in-pause"], ["early"]):
            policy("pause", "--end")
        time.sleep(DUE + 3)
        with expected.change(["promoted", "promoted-in-pause"], SHORT):
            policy("promote", "--end")
        with expected.change(["lifted"], ["block"], ["local"]):
            accuse(["lifted"], accusers)
    is_over.set()
    [thread.join() for thread in threads]

    faults = collections.defaultdict(list)
    for node, group, t0, t1, got in answers:
        states = expected.between(group, t0, t1)
        if got not in states | {"listed" if state == "block" else "unlisted" for state in states}:
            faults[f"{node} has {group} as {got}, not {sorted(states)}"].append(t0)
    say(len(answers), "answers were judged")
    seen = {(node, group, got) for node, group, _, _, got in answers}
    owed = [("promoted", "early"), ("held-back", "paused"), ("promoted-in-pause", "paused"), ("held-back", "block"), ("lifted", "block")]
    need(faults or all((node, *it) in seen for node in nodes for it in owed), "a node was never fresh in some phase")
    return [f"{fault}: {len(times)} answers, from {now() - min(times):.1f} to {now() - max(times):.1f} s ago" for fault, times in faults.items()]


run(main)
