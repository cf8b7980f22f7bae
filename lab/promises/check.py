#!/usr/bin/env python3
"""Black-box check of the promises in docs/promise-list.md, on real nodes. Run it from a checkout's root.

  check.py                          the whole suite, on as many lanes as the cores allow
  check.py directed                 the scenarios of directed.py, which the suite leaves out
  check.py operations               those of operations.py: rollouts, rosters and outages
  check.py theft                    those of theft.py, which are aimed at the logs
  check.py features                 those of features.py: the policy, late outcomes, first sight, history and the fleet
  check.py extremes                 those of extremes.py: the default life and hold, large rosters, thin links, read errors and large counts
  check.py list                     the scenarios
  check.py top-up slow              some scenarios
  check.py judge OUT/top-up-*       judges kept records again; --prefix P shows all that is known of P
  check.py plant OUT/cuts-*         plants violations in a sound record, and demands that the judge finds each

Exit 0: no violation. 1: a promise was broken. 2: the check itself failed. Needs unshare, ip and nft, and root or user namespaces.
"""
import argparse
import asyncio
import json
import os
import queue
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
import directed
import extremes
import features
import judge
import operations
import plant
import theft
from history import load
from scenarios import SCENARIOS, Play

HERE = Path(__file__).resolve().parent
DEFAULTS = dict(nodes=20, sites=5, liars=-1, tricks="", seed=1, seconds=130, life=600, hold=3600, rate=20.0, post_every=0.5, confirm_every=3.0,
                look_every=0.4, hurry=6, weigh_every=5.0, story_every=1.5, copies_every=1.0, stagger=0.05, start_patience=90,
                drivers=1, warm_up=3, linger=14, relayed=False, jvm="", captives=0, preloaded=False,
                reboots=0.0, power_cuts=0)
SUITE = [("hostile", {}), ("top-up-restarts", {}), ("roster", {}), ("stalls", {}), ("top-up", {}), ("expiry", {}), ("starved", {}), ("slow", {}),
         ("cuts", {}), ("mixed", {}), ("restarts", {}), ("lost-accusers", {}), ("disks", {}), ("partial-cuts", {}), ("cut-in-a-lift", {}),
         ("top-up", dict(nodes=11)), ("mixed", dict(nodes=25, next_seed=True)),
         ("cuts", dict(nodes=11)), ("mixed", dict(nodes=11, rate=150.0)), ("hostile", dict(nodes=16)), ("restarts", dict(nodes=11)),
         ("disks", dict(nodes=20, next_seed=True)), ("roster", dict(nodes=16)), ("expiry", dict(nodes=11)), ("stalls", dict(nodes=11)), ("slow-start", {}),
         ("bridged", dict(nodes=16)), ("cut-in-a-lift", dict(nodes=11)), ("calm", dict(nodes=11))]


def plan_of(name, preset, options):
    plan = {**DEFAULTS, **SCENARIOS[name][1], **preset, **{k: v for k, v in vars(options).items() if k in DEFAULTS and v is not None}}
    most_liars = (plan["nodes"] - 1) // 5
    plan.update(scenario=name, seed=plan["seed"] + plan.pop("next_seed", False), liars=most_liars if plan["liars"] < 0 else plan["liars"])
    return {**plan, "is_directed": hasattr(SCENARIOS[name][0], "stage")}


def build(checkout):
    """Any of the lab's commands builds the jars and the class cache, which must happen outside the network namespace."""
    subprocess.run([checkout / "repmesh", "bench", "--help"], stdout=subprocess.DEVNULL, check=True)
    return str(checkout)


def play_inside(plan):
    """Runs as the first process of its own network and process namespace, so nothing outlives it."""
    subprocess.run("ip link set lo up".split(), check=True)
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))

    async def play():
        script = SCENARIOS[plan.scenario][0]
        await getattr(script, "stage", Play)(plan, Path(plan.out), Path(plan.scratch)).run(script)
        os._exit(0)
    asyncio.run(play())


def run_all(plans, options, scratch):
    cores, lanes, running = sorted(os.sched_getaffinity(0)), queue.Queue(), []
    count = min(len(plans), options.lanes or max(1, len(cores) // 5))
    for k in range(count):
        lanes.put(",".join(map(str, cores[k * len(cores) // count:(k + 1) * len(cores) // count])))

    def run(plan):
        name = f"{plan['scenario']}-{plan['nodes']}-seed{plan['seed']}"
        out, lane = Path(options.out, name).resolve(), lanes.get()
        shutil.rmtree(out, ignore_errors=True)
        out.mkdir(parents=True)
        print(f"{name}: on cores {lane}", file=sys.stderr, flush=True)
        with tempfile.TemporaryDirectory(dir=scratch) as data, open(out / "progress.log", "w") as log:
            words = ["taskset", "-c", lane, "unshare", "-npf" + "r" * bool(os.getuid()), "--kill-child", "--mount-proc", sys.executable, __file__,
                     "--inside", json.dumps({**plan, "out": str(out), "scratch": data})]
            running.append(process := subprocess.Popen(words, stderr=log if len(plans) > 1 else None))
            process.wait()
        lanes.put(lane)
        return report(out)

    pool = ThreadPoolExecutor(count)
    try:
        return list(pool.map(run, plans))
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
        for process in running:
            process.kill()


def report(folder):
    try:
        findings = judge.Judge(load(folder)).run()
    except Exception:  # the other runs must still be reported
        findings = judge.Findings()
        findings.broken.append(traceback.format_exc())
    text = f"\n== {Path(folder).name}\n{findings.text()}"
    Path(folder, "report.txt").write_text(text)
    print(text, flush=True)
    return findings


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("words", nargs="*", metavar="SCENARIO")
    parser.add_argument("--out", help="where records go; by default a new temporary folder, which is kept")
    parser.add_argument("--lanes", type=int, help="scenarios at a time; by default one for every 5 cores")
    parser.add_argument("--prefix", help="with judge")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    for key, value in DEFAULTS.items():
        parser.add_argument("--" + key.replace("_", "-"), type=type(value), help=f"default {value!r}, unless the scenario has its own")
    options = parser.parse_args()
    verb, *rest = options.words or [""]
    if options.inside:
        return play_inside(argparse.Namespace(**json.loads(options.inside)))
    if verb == "list":
        return print("\n".join(f"{name:22} {play.__doc__}" for name, (play, _) in SCENARIOS.items()))
    if verb == "plant":
        return plant.prove([load(folder) for folder in rest])
    if verb == "judge" and options.prefix:
        return judge.Judge(load(rest[0])).explain(options.prefix)
    if verb == "judge":
        results = [report(folder) for folder in rest]
    else:
        if stage := {"directed": directed.Directed, "operations": operations.Operations, "theft": theft.Theft, "features": features.Features,
                     "extremes": extremes.Extremes}.get(verb):
            options.words = [name for name, (script, _) in reversed(SCENARIOS.items()) if getattr(script, "stage", Play) is stage
                             and not getattr(script, "is_long", False)]
        if unknown := set(options.words) - set(SCENARIOS):
            parser.error(f"no such scenario: {', '.join(unknown)}")
        plans = [plan_of(name, preset, options) for name, preset in [(name, {}) for name in options.words] or SUITE]
        options.out = options.out or tempfile.mkdtemp(prefix="repmesh-audit-")
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        begun = time.monotonic()
        with tempfile.TemporaryDirectory(prefix="repmesh-audit-data-") as scratch:
            checkout = build(Path.cwd())
            results = run_all([{**plan, "checkout": checkout} for plan in plans], options, scratch)
        print(f"{len(results)} runs in {(time.monotonic() - begun) / 60:.1f} minutes. The records are in {options.out}")
    if len(results) > 1:
        print(f"\n== all {len(results)} runs\n{judge.Findings.total(results).table()}")
    return 1 if any(result.violations for result in results) else 2 if any(result.broken for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
