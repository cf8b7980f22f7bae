#!/usr/bin/env python3
"""Six of seven seats are lost and get new keys by a forced roster. The survivor runs throughout, holds all 60,000 certified blocks, and sends
at 4 Mbit/s. The new keys close the old term after 10 s, before they have fetched its claims. All seven are then `fresh` with no block,
and the survivor drops its own. Right: all stay (promises 50, 126, 157; CHANGELOG: "keeps all that any surviving seat holds").
control: two seats survive, so the closing needs one of them.
Also: a number of blocks; a rate such as `20mbit`; `wide` for no limit; `behind` for a second survivor that was down while the blocks came."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, Mesh, Node, each, need, run, say, shutil, subprocess, time, wait

COUNT = next((int(it) for it in sys.argv if it.isdigit()), 60_000)
RATE = next((it for it in sys.argv if it.endswith("bit")), "4mbit")


def limit(node: Node) -> None:
    """What it sends to its peers. The test's own requests are spared."""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    for words in ("qdisc add dev lo root handle 1: htb default 1", "class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000",
                  f"class add dev lo parent 1: classid 1:2 htb rate {RATE} quantum 60000",
                  "filter add dev lo parent 1: protocol ip prio 1 u32 match ip dst 127.0.0.1/32 flowid 1:1",
                  f"filter add dev lo parent 1: protocol ip prio 2 u32 match ip src {node.host}/32 flowid 1:2"):
        subprocess.run(["tc", *words.split()], check=True)


def main(m: Mesh) -> list[str]:
    nodes = m.found(7)
    survivors = 2 if CONTROL or "behind" in sys.argv else 1
    left, lost = nodes[:survivors], nodes[survivors:]
    if "behind" in sys.argv:
        left[1].stop()
    for done in range(0, COUNT, 5000):
        prefixes = m.prefixes(min(5000, COUNT - done))
        need(all(each(lambda n: n.logged(prefixes), lost[:2])), "an accusation was not acknowledged")
    need(wait(90, lambda: sum(it["certified"] for it in left[0].get("/v1/blocks").get("blocks", [])) == COUNT, 2), "the blocks were not certified")
    time.sleep(8)
    each(Node.lose_power, lost)
    for n in lost:
        shutil.rmtree(n.etc / "last-seal")
        shutil.rmtree(n.data)
    m.change(*m.rotating(lost), ("force",))
    each(m.give_key, lost)
    m.publish(left[0], check=False)
    if "wide" not in sys.argv:
        limit(left[0])
    m.start([n for n in nodes if not n.up], 0)
    need(wait(300, lambda: all(n.fresh() and not n.status().get("roster_waits") for n in nodes), 1), lambda: "; ".join(map(Node.brief, nodes)))
    say("all are fresh under the forced roster")
    for _ in range(3):
        time.sleep(10)
        say("blocks:", counts := [len(n.blocks()) for n in nodes], [n.status().get("state") for n in nodes])
    say(left[0].tail(4))
    return [] if set(counts) == {COUNT} else [f"the survivor had {COUNT} certified blocks, and now the nodes have {counts}"]


run(main)
