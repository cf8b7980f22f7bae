#!/usr/bin/env python3
"""A machine is lost, and rebuilt by the runbook with a new key. The operator allows a partner there. Then the backup of its data folder is put back
(runbook, Too few copies). The confirmed allow is gone, also from last-seal, and a network that was taken off the list is allowed again (promises 43, 69).
--control: only the data folder is lost at first, not last-seal."""
import sys; sys.dont_write_bytecode = True
from ops import need, run, say, shutil, time, wait
CONTROL = any("control" in it for it in sys.argv[1:])


def main(m):
    a, b, c, n = m.found(4)
    partner, attacker = sorted(m.block([a, b], 2))
    for network in "203.0.113.0/24", "203.0.114.0/24", attacker:
        n.cli("allow", "add", network)
    n.stop(); shutil.copytree(n.data, m.folder / "backup"); m.start([n])
    say(n.cli("allow", "remove", attacker))

    n.reboot(); shutil.rmtree(n.data)
    if not CONTROL:
        shutil.rmtree(n.etc / "last-seal")
    m.give_key(n, m.rotate([n], a)[n]); m.start([n])
    for network in "203.0.113.0/24", "203.0.114.0/24", partner:  # step 5 of "A lost disk", and one more
        say(n.cli("allow", "add", network))
    n.cli("allow", "add", attacker); n.cli("allow", "remove", attacker)  # The first removal went with last-seal.
    states = lambda: [n.get(f"/v1/prefixes/{it}").get("state") for it in (partner, attacker)]
    need(wait(20, lambda: states() == ["allowed", "block"]), "the allowlist is not in force")

    n.stop(); n.data.rename(n.home / "aside"); shutil.copytree(m.folder / "backup", n.data); m.start([n])
    time.sleep(3)
    say("beside the key:", (n.etc / "last-seal/node.key.allowlist").read_text().splitlines(), ";", n.brief())
    if states() != ["allowed", "block"]:
        return [f"partner and attacker: expected allowed and block; got {states()}"]


run(main)
