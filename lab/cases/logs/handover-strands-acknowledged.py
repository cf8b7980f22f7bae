#!/usr/bin/env python3
"""After a change of roster, acknowledged entries give 503 at every node for good, though the nodes hold them.

Promises 2, 25 and 50: an acknowledged entry is read back after any faults, a read that asks for no more than was acknowledged gets it all,
and whatever was confirmed stays when the roster changes. Nobody lies, no roster is forced, and one of the three copies is never touched.
Right: every node reads the newest entries, up to the last acknowledged, with a 200. The control has no page that was signed and then lost.
"""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Node, command, each, need, now, os, prefixes, repmesh, run, say, shutil, skip, wait


def main(m):
    author, neighbour, holder, *away = nodes = m.up(5, faults=True)
    log, three = author.id, nodes[:3]
    each(away, Node.kill)
    for _ in range(50):  # the longer the two take to catch up, the surer the race
        first = author.logged([f"2a00:{os.urandom(14).hex(':', 2)}/128" for _ in range(5000)])["last_seq"] + 1
    end = now() + 65

    def write(k):
        return max(author.logged(prefixes(10_000 * k + i, 1))["last_seq"] for i in range(10_000) if now() < end)
    last = max(each(range(3), write))
    count = last - first + 1
    say(f"with two seats away, {last} entries are acknowledged")
    skip(m, nodes, 14 * 60, three)
    with m.cut([holder]):
        if not CONTROL:
            need(author.post(prefixes(50_000, 1))[0] == 503, "a post in the cut was not refused")
        each([author, neighbour], Node.kill)
    neighbour.wipe(), neighbour.start()
    say("the author's machine is gone, and the one seat that had its last, unacknowledged page has a new disk")
    author.wipe(), shutil.rmtree(author.folder / "last-seal"), (author.folder / "node.key").unlink()
    author.id = repmesh("key", "new", author.folder / "node.key").split()[-1]
    roster = m.signed(holder, ("rotate", "--name", author.name, "--key", author.id))
    done = command("roster", "publish", roster, *holder.at)
    say("publish:", done.returncode, (done.stdout + done.stderr).splitlines()[0])
    shutil.copy(roster, m.folder / "roster.json")
    [n.start() for n in (author, *away)]
    need(wait(90, lambda: all(n.status().get("state") == "fresh" and n.status().get("roster_version") == 2 and n.status().get("roster_handed_over") for n in nodes)),
         f"the roster is not in force: {[n.status() for n in nodes]}")
    say("the roster is in force, and all five are fresh")
    replies = []

    def all_read():
        replies[:] = each(nodes, lambda n: n.read(log, f"from={first}&limit={count}"))
        say([(code, body.get("proved_through", len(body.get("entries", [])))) for code, body in replies])
        return all(code == 200 and len(body["entries"]) == count for code, body in replies)
    if wait(30, all_read, 5):
        return []
    say("restarting all")
    each(nodes, Node.stop), [n.start() for n in nodes]
    wait(60, lambda: all(n.status().get("state") == "fresh" for n in nodes))
    if wait(15, all_read, 5):
        return ["the entries could be read only after a restart of all"]
    proved = max(body.get("proved_through", first - 1) for code, body in replies if code != 200)
    say(replies[0][1].get("detail"))
    say("disputed:", str(replies[0][1].get("disputed"))[:200])
    say("repaired:", [n.status().get("repaired") for n in nodes], "short of copies:", [n.status().get("short_of_copies") for n in nodes])
    return [f"{last - proved} of the last {count} acknowledged entries give 503 at {sum(code == 503 for code, _ in replies)} of 5 nodes, also after a restart of all"]


run(main)
