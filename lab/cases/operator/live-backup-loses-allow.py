#!/usr/bin/env python3
"""`tar` backs up the data folder of a running node to a slow medium. Meanwhile `allow add` is confirmed for two networks, and one is removed again later.
The backup is put back, with last-seal untouched. Either the allow is lost or the removed one is back, by the folder's order (promises 22, 43, 69).
--control: the commands run after tar has ended."""
import sys; sys.dont_write_bytecode = True
from ops import need, os, run, say, shutil, subprocess, time, wait
CONTROL = any("control" in it for it in sys.argv[1:])


def main(m):
    a, b, c, n = m.found(4)
    partner, attacker = sorted(m.block([a, b], 2))
    for _ in range(10):
        m.post(a, m.fresh_prefixes(1000), confidence=0.1)
    n.cli("allow", "add", "203.0.113.0/24")
    def store_lies_between():
        return [it for it in os.listdir(n.data) if it.startswith(("allowlist", "store-"))][1].startswith("store-")
    for _ in range(25):  # the store's name is random, and so is its place in the folder
        if store_lies_between():
            break
        n.stop(); shutil.rmtree(n.data); m.start([n])
    say("the folder's order:", os.listdir(n.data))
    need(store_lies_between(), "this file system lists the two files side by side")

    tar = subprocess.Popen(["tar", "-c", "-C", n.data, "."], stdout=subprocess.PIPE, bufsize=0)
    backup = b""
    while b"./store-" not in backup:
        backup += tar.stdout.read(512)
    if CONTROL:
        backup += tar.stdout.read()
    for network in partner, attacker:
        say(n.cli("allow", "add", network))
    backup += tar.stdout.read()
    say("tar: exit", tar.wait(), ";", n.cli("allow", "remove", attacker))
    states = lambda: [n.get(f"/v1/prefixes/{it}").get("state") for it in (partner, attacker)]
    need(wait(20, lambda: states() == ["allowed", "block"]), "the allowlist is not in force")

    n.stop(); shutil.rmtree(n.data); n.data.mkdir()
    subprocess.run(["tar", "-x", "-C", n.data], input=backup, check=True)
    m.start([n]); time.sleep(3)
    say("beside the key:", (n.etc / "last-seal/node.key.allowlist").read_text().splitlines(), ";", n.brief())
    if states() != ["allowed", "block"]:
        return [f"partner and attacker: expected allowed and block; got {states()}"]


run(main)
