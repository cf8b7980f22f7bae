#!/usr/bin/env python3
"""Six seats grow to nine during a cut; all know the roster. One key is stolen: the thief runs an unchanged node on a copy of that
seat's folder, on the far side. Both sides must not be fresh and apart (89), and no forgery may displace an acknowledged page (2, 3, 77).
control: the seats count an hour later. no-thief: the growth alone."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, Node, each, json, need, prefixes, run, say, shutil, signal, subprocess, time, wait

TRUE, FORGED, TARGET = prefixes(100, 2), prefixes(200, 2), "198.51.100.0/24"


def main(m):
    a, h1, h2, h3, b1, b2 = m.up(6)
    new = [m.newcomer(f"new-{i}") for i in range(3)]
    counts = int(time.time()) + 65
    when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(counts + 3600 * CONTROL))
    roster = m.publish(a, *(["add", "--name", n.name, "--site", n.name, "--key", n.id, "--address", f"{n.address}:7401", "--counts-from", when] for n in new))
    for n in new:
        shutil.copy(roster, n.folder / "roster.json")
    a.logged(prefixes(0, 3))
    m.start(new)
    honest, faults = list(m.nodes), []
    need(time.time() < counts - 8, "the new seats started too late")
    time.sleep(counts - 5 - time.time())
    thief = Node(m, dict(name="thief", id=a.id, address="127.9.0.50", token=a.token, api=a.api.replace(a.address, "127.9.0.50")))
    a.process.send_signal(signal.SIGSTOP)
    subprocess.run(["cp", "-a", a.folder, thief.folder], check=True)
    a.process.send_signal(signal.SIGCONT)
    config = thief.folder / "node.toml"
    config.write_text(config.read_text().replace(a.address + ":", thief.address + ":").replace(str(a.folder), str(thief.folder)))
    m.nodes.append(thief)

    def look(label):
        for n, (code, got) in zip(honest, each(honest, lambda n: n.read(a.id, "from=4&limit=2"))):
            names = [it["prefix"] for it in got.get("entries", [])]
            say(label, n, n.status().get("state"), code, "true" if names == TRUE else "FORGED" if names == FORGED else names, str({k: v for k, v in got.items() if k not in ("entries", "reporter")})[:170])
            if code == 200 and names != TRUE:
                faults.append(f"{label} {n} answers 200 with {names} at numbers 4 and 5, which were acknowledged as {TRUE}")

    with m.cut([a, h1, h2, h3]):
        need(a.logged(TRUE)["first_seq"] == 4, "other numbers")
        say("the owner's entries 4 and 5 are acknowledged")
        if "no-thief" not in sys.argv:
            far = ",".join(n.address for n in [b1, b2, *new])
            say("the far side reaches the thief at the seat's address:", not subprocess.run(["nft", "-f", "-"], text=True, input=
                f"table ip thief {{\nchain c {{\ntype nat hook output priority -100\nip saddr {{{far}}} ip daddr {a.address} dnat to {thief.address}\n}}\n}}\n").returncode)
            thief.start()
        wait(35, lambda: thief.ready() and b1.ready())
        say({n.name: n.status().get("state") for n in m.nodes})
        accusation = json.dumps([{"prefix": TARGET, "stance": "attack", "category": "scan", "confidence": 1}]).encode()
        accused = each([h1, h2, h3], lambda n: n.call("/v1/verdicts", accusation)[0]) == [200] * 3
        time.sleep(13)
        seen = {n: n.call(f"/v1/prefixes/{TARGET}")[1] for n in honest}
        say("accused:", accused, line := {n: (it.get("state"), "stale" if it.get("stale") else "fresh") for n, it in seen.items()})
        if {"block", "none"} <= {it.get("state") for it in seen.values() if it.get("stale") is False}:
            faults.append(f"both sides are fresh, and differ on a block after 13 s: {line}")
        say("the thief posts:", thief.post(FORGED))
        time.sleep(14)
        look("in the cut")
        thief.kill()
        subprocess.run("nft delete table ip thief".split(), stderr=subprocess.DEVNULL)
    time.sleep(30)
    look("30 s after the heal")
    for n in (a, h1, h2, h3):
        code, got = n.read(a.id, "from=4&limit=2&local=true")
        say("on the disk of", n, code, [it["prefix"] for it in got.get("entries", [])])
    return faults


run(main)
