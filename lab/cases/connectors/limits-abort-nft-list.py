#!/usr/bin/env -S python3 -B
"""A prefix in the state `limit` sends ten SYNs to a node that enforces with Debian 12's nft 1.0.6. Right (enforcing.md): `nft list counter inet repmesh matched` prints the count,
and `nft list ruleset` still works. control: no SYNs."""
import socket, subprocess, time
from kit import CONTROL, NFTABLES, Outside, mesh, run, say, within


def syn() -> None:
    with socket.socket() as out:
        out.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
        out.bind(("48.1.1.1", 0))
        out.setblocking(False)
        out.connect_ex(("172.16.0.1", 80))


def main() -> list[str]:
    outside = Outside()
    with mesh(7, edge=NFTABLES) as m:
        m.accuse(range(4), "48.1.1.0/24", confidence=0.25)
        within(20, lambda: m.nodes[0].decision("48.1.1.0/24") == "limit", "no limit")
        time.sleep(3)
        for _ in range(0 if CONTROL else 10):
            outside.there.submit(syn).result()
        done = [subprocess.run(line.split(), capture_output=True, text=True) for line in ("nft list counter inet repmesh matched", "nft list ruleset")]
        say([it.returncode for it in done])
        return [f"{' '.join(it.args)}: {it.stderr.strip()}" for it in done if it.returncode]


run(main)
