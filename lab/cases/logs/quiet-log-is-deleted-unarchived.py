#!/usr/bin/env python3
"""Promises 166, 168 and 104: with `retain_days = 1` a node moves what is older than a day to its archive, where `archive read` finds it.
Every node archives after 1 day, and the roster deletes after 26 minutes of running, since outages do not count. A seat logs 20 entries on day 0, and one on days 2 and 4.
Right: on day 4 the 20 entries are in an archive. Seen: they are in none, and every node has deleted them.
The control sets no retention. Days pass as outages, on all clocks alike. It needs gcc."""
import sys, time
sys.dont_write_bytecode = True
from rig import CONTROL, Node, command, each, need, prefixes, run, say, skip, wait


def main(m):
    nodes = m.plan(3, "log_retention_days=" + ("forever" if CONTROL else "0.018"), "verdict_life_seconds=30", "block_hold_seconds=30", faults=True)
    for n in nodes:
        (n.folder / "cold").mkdir()
        config = n.folder / "node.toml"
        config.write_text('archive_dir = "cold"\nretain_days = 1\n' + config.read_text())
    m.start(nodes)
    author = nodes[0]
    for name in prefixes(0, 20):
        author.logged([name])
    for day in (2, 4):
        time.sleep(5)
        each(nodes, Node.stop)
        m.skipped += 2 * 86400
        m.start(nodes)
        author.logged(prefixes(100 + day, 1))
        skip(m, nodes, 720 if day == 2 else 1020)  # past the next run of the archiver, and then past all that holds expiry back
        say(f"day {day}: a read gives", [n.read(author.id)[0] for n in nodes], "and by hand:",
            command("archive", "move", author.folder / "cold", "--older-than-days", 1, *author.at).stdout.strip())
    wait(60 if CONTROL else 120, lambda: all(n.read(author.id)[0] == 410 for n in nodes), 2)
    say({key: value for key, value in author.status().items() if "expir" in key or "retention" in key})
    served = [n.read(author.id) for n in nodes]
    need(CONTROL or all(status == 410 for status, _ in served), "nothing has expired")
    kept = sum(len(answer.get("entries", [])) >= 20 for _, answer in served)
    for n in nodes:
        done = command("archive", "read", n.folder / "cold", author.name, "--roster", m.folder / "roster.json", "--limit", 100)
        say(n, "archive read:", done.returncode, done.stderr.strip()[-150:])
        kept += prefixes(0, 1)[0] in done.stdout
    warned = [line for n in nodes for line in n.output().splitlines() if "archiv" in line.lower()]
    say("lines about archiving in the nodes' logs:", warned)
    return [] if kept else [f"entries 1 to {served[0][1].get('expired_through')} are deleted at all 3 nodes, and none of the 3 archives has them"]


run(main)
