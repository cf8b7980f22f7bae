#!/usr/bin/env python3
"""The fewest of seven seats acknowledge a page behind a cut. The thief of the author's key runs an unchanged node on an older copy
of its folder, with the rest, and the author dies. No read may give the forgery, a local one neither, and after the heal
every node owes the true entries (2, 3). control: the thief posts nothing."""
import contextlib
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Node, each, need, prefixes, run, say, signal, subprocess, time, wait

TRUE, FORGED = prefixes(100, 2), prefixes(200, 2)


def main(m):
    nodes = m.up(7)
    author = nodes[0]
    author.logged(prefixes(0, 3))
    thief = Node(m, dict(name="thief", id=author.id, address="127.9.0.50", token=author.token, api=author.api.replace(author.address, "127.9.0.50")))
    author.process.send_signal(signal.SIGSTOP)
    subprocess.run(["cp", "-a", author.folder, thief.folder], check=True)
    author.process.send_signal(signal.SIGCONT)
    config = thief.folder / "node.toml"
    config.write_text(config.read_text().replace(author.address + ":", thief.address + ":").replace(str(author.folder), str(thief.folder)))
    m.nodes.append(thief)
    faults = []

    def look(label, readers, more="", owed=False):
        for node, (code, got) in zip(readers, each(readers, lambda it: it.read(author.id, "from=4&limit=2" + more))):
            names = [entry["prefix"] for entry in got.get("entries", [])]
            say(label, node, code, "true" if names == TRUE else "FORGED" if names == FORGED else names)
            if names == FORGED or owed and names != TRUE:
                faults.append(f"{label}, {node} answers {code} with {names} at numbers 4 and 5, which were acknowledged as {TRUE}")

    with contextlib.ExitStack() as cut:
        far = nodes[4:]
        cut.enter_context(m.cut(nodes[:4]))
        if author.post(TRUE, "the-key")[0] != 200:
            far, narrower = nodes[5:], cut.pop_all()
            cut.enter_context(m.cut(nodes[:5]))
            narrower.close()
        need(author.logged(TRUE, "the-key")["first_seq"] == 4, "other numbers")
        say(f"{7 - len(far)} seats have acknowledged entries 4 and 5")
        author.kill()
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table ip thief {\nchain c {\ntype nat hook output priority -100\n"
                       + f"ip saddr {{{','.join(node.address for node in far)}}} ip daddr {author.address} dnat to {thief.address}\n}}\n}}\n")
        thief.start()
        need(wait(60, thief.status), "the thief did not start")
        if not CONTROL:
            def has_misled():
                thief.post(FORGED, "the-forgery")
                return FORGED[0] in str(far[-1].read(author.id, "from=4&limit=2&local=true")[1])
            need(wait(90, has_misled), "the forgery is on no disk")
        look("in the cut", far)
        look("in the cut, with local=true", far, "&local=true")
        thief.kill()
        subprocess.run("nft delete table ip thief".split(), check=True)
    time.sleep(30)
    look("30 s after the heal", nodes[1:], owed=True)
    wait(60, lambda: all(TRUE[0] in str(node.read(author.id, "from=4&limit=2&local=true")[1].get("entries")) for node in far))
    look("with local=true", nodes[1:], "&local=true", owed=True)
    return faults


run(main)
