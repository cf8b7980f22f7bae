#!/usr/bin/env python3
"""Seven seats have a retention. One is down while entries expire. Then four machines are lost. By the runbook the one that was down is started,
the four get new keys, and the roster is forced. All seven run, and nobody lies.
Right: the roster takes effect, and what two survivors hold is read (promises 157, 2, 25). Harness: lab/cases/operator/kit.py.
Seventeen minutes are skipped on every clock. control: the seat was not down."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, Node, each, need, run, say, shutil, time, wait


def main(m):
    m.with_a_clock()
    nodes = m.found(7, settings=["verdict_life_seconds=30", "block_hold_seconds=30", "log_retention_days=0.001"])
    lost, left = nodes[:4], nodes[4:]
    away = [] if CONTROL else left[-1:]
    up = [n for n in nodes if n not in away]

    def post(node):
        answer = node.logged(m.prefixes(1), confidence=0.1)
        need(answer, "a post was not acknowledged")
        return node.id, answer["first_seq"]
    each(post, nodes)
    each(Node.stop, away)
    [each(post, up) for _ in range(5)]
    m.skip_minutes(17, up)
    [each(post, up) for _ in range(3)]
    need(wait(90, lambda: all(len(list(n.data.rglob("*.expired"))) >= len(up) for n in up), 2), "nothing has expired")
    acked = each(post, up)
    time.sleep(8)
    each(Node.lose_power, lost)
    for n in lost:
        shutil.rmtree(n.data), shutil.rmtree(n.etc / "last-seal")
    m.start(away, 0)
    need(wait(60, lambda: all(n.status() for n in left)), "a survivor did not start")
    time.sleep(15)
    m.change(*m.rotating(lost), ("force",))
    each(m.give_key, lost)
    m.start(lost, 0)
    need(wait(60, lambda: all(n.status() for n in nodes)), "a node did not start")
    say(m.publish(left[0], check=False)[1].splitlines()[0])

    def ready():
        return all(n.ready() for n in nodes)

    def unread():
        return sum(each(lambda it: left[0].call(f"/v1/logs/{it[0]}?from={it[1]}&limit=1")[0] != 200, acked))
    if wait(90, ready):
        return [] if wait(40, lambda: not unread(), 3) else [f"{unread()} acknowledged entries are not read"]
    need(all(n.status() for n in nodes), "a node is down")
    m.show([lost[0], *left])
    fault = f"all 7 seats run, and 90 s after the forced roster a post gets {left[0].post(m.prefixes(1))[0]}; {unread()} of {len(acked)} acknowledged entries are not read"
    m.change(("set", "log_retention_days=forever"), ("force",))
    m.publish(left[0], check=False)
    say("ready after forcing again:", wait(40, ready))
    return [fault]


run(main)
