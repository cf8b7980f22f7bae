#!/usr/bin/env python3
"""Ten seats are cut 6 to 4, and the six acknowledge a page. The operator, with the four, retires three seats that are out of reach.
The thief of the author's key (1 of 10, then 1 of 7) runs an unchanged node on an older copy of its folder, with the four.
No forgery may displace the acknowledged page (2, 3, 77). control: nobody is retired."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Node, command, each, need, prefixes, run, say, signal, subprocess, time, wait

TRUE, FORGED = prefixes(100, 2), prefixes(200, 2)


def main(m):
    nodes = m.up(10)
    a, near, far, leaving = nodes[0], nodes[:6], nodes[6:], nodes[3:6]
    a.logged(prefixes(0, 3))
    file = m.signed(far[0], *(["retire", "--name", n.name] for n in leaving))
    thief = Node(m, dict(name="thief", id=a.id, address="127.9.0.50", token=a.token, api=a.api.replace(a.address, "127.9.0.50")))
    a.process.send_signal(signal.SIGSTOP)
    subprocess.run(["cp", "-a", a.folder, thief.folder], check=True)
    a.process.send_signal(signal.SIGCONT)
    config = thief.folder / "node.toml"
    config.write_text(config.read_text().replace(a.address + ":", thief.address + ":").replace(str(a.folder), str(thief.folder)))
    m.nodes.append(thief)
    faults = []

    def look(label, readers, more=""):
        for n, (code, got) in zip(readers, each(readers, lambda n: n.read(a.id, "from=4&limit=2" + more))):
            names = [it["prefix"] for it in got.get("entries", [])]
            say(label, n, n.status().get("state"), code, "true" if names == TRUE else "FORGED" if names == FORGED else names)
            if code == 200 and names == FORGED:
                faults.append(f"{label} {n} answers 200 with {names} at numbers 4 and 5, which were acknowledged as {TRUE}")

    with m.cut(near):
        need(a.logged(TRUE)["first_seq"] == 4, "other numbers")
        say("the owner's entries 4 and 5 are acknowledged")
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table ip thief {\nchain c {\ntype nat hook output priority -100\n"
                       + f"ip saddr {{{','.join(n.address for n in far)}}} ip daddr {a.address} dnat to {thief.address}\n}}\n}}\n")
        thief.start()
        time.sleep(12)
        if not CONTROL:
            done = command("roster", "publish", file, *far[0].at)
            say("publish:", done.returncode, (done.stdout + done.stderr).strip())
        wait(25, lambda: thief.ready() and far[0].ready())
        say({n.name: n.status().get("state") for n in m.nodes})
        say("the thief posts:", thief.post(FORGED)[0])
        time.sleep(14)
        look("in the cut", far)
        thief.kill()
        subprocess.run("nft delete table ip thief".split(), check=True)
    time.sleep(30)
    look("30 s after the heal", nodes[:3] + far)
    look("with local=true", nodes[:3], "&local=true")
    return faults


run(main)
