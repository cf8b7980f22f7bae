#!/usr/bin/env -S python3 -B
"""BIRD has a route for a /24. The /16 around it is blocked, then the policy denies the /24, and then the /16 is lifted. The node restarts in a cut, with an empty data folder.
With `plain` it only restarts. Control: the /24 is denied before the /16."""
from kit import Bird, CONTROL, Outside, contextlib, documented, mesh, need, now, run, sh, shutil, sys, threading, time, within
WIDE, INNER, SOURCE, PLAIN = "198.51.0.0/16", "198.51.100.0/24", "198.51.100.7", "plain" in sys.argv


def main():
    out = Outside()
    sh("nft -f -", input=documented("nft"))
    with mesh(4, edge=['enforce.bird.mode = "enforce"']) as m:
        node = m.nodes[0]
        bird = Bird(m, f"protocol kernel {{ ipv4 {{ export all; }}; }}\nprotocol static {{ ipv4; route {INNER} via 172.16.0.2; }}\n")
        for prefix in (INNER, WIDE) if CONTROL else (WIDE, INNER):
            m.block(WIDE) if prefix == WIDE else node.cli("policy", "deny", INNER, "--for", "7d", "--note", "case 9")
            within(30, lambda: bird.blackholes() >= {prefix, INNER}, "BIRD did not get the block")
            time.sleep(2)
        m.lift(WIDE)
        within(30, lambda: bird.blackholes() == {INNER} and not out.passes(SOURCE), "BIRD did not get the lift")
        with contextlib.nullcontext() if PLAIN else m.cut(node):
            node.stop()
            PLAIN or shutil.rmtree(node.data)
            threading.Thread(target=node.start, args=[None]).start()
            begun, passed = now(), []
            while now() - begun < 30:
                if out.passes(SOURCE):
                    passed.append(now())
                    time.sleep(0.02)
            need(m.nodes[1].decision(INNER) == "denied", "the deny ended")
            return [f"expected a restart to flush nothing; packets of the denied {INNER} passed for {passed[-1] - passed[0]:.1f} s. "
                    f"BIRD has {bird.blackholes()}, and the status says {node.status()['enforcers']}"] if passed else []


run(main, daemons=True)
