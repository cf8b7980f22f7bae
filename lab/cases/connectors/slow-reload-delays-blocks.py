#!/usr/bin/env python3
"""The list enforcer's `reload` takes 4 s, as a large proxy's does. One block is written and reloaded. Then a second prefix is blocked; later the first is allowed.
Right: each is in the file within 10 s (promise 5; 43), or the status complains. control: the reload takes 0.2 s."""
import sys; sys.dont_write_bytecode = True
from kit import CONTROL, json, lines, mesh, now, run, say, time, within


def main():
    with mesh(4, edge=['enforce.list.mode = "enforce"', 'enforce.list.file = "TMP/list"',
                       f'enforce.list.reload = ["sleep", "{0.2 if CONTROL else 4}"]']) as m:
        edge, file, faults = m.nodes[0], m.tmp / "list", []
        within(30, file.exists, "no list")
        time.sleep(22)
        m.block("11.0.1.0/24")
        within(30, lambda: "11.0.1.0/24" in lines(file), "no first block")
        time.sleep(4.5)  # its reload is over, and the enforcer is idle

        def measure(what, done):
            start, said = now(), set()
            within(60, lambda: said.add(json.dumps(edge.status().get("enforcers"))) or done(), what + " never came")
            say(what, f"reached the file after {now() - start:.1f} s; the node is {edge.state()}, and said", said)
            if now() - start > 10:
                faults.append(f"{what} took {now() - start:.0f} s")
        m.block("11.0.2.0/24")
        measure("a certified block", lambda: "11.0.2.0/24" in lines(file))
        time.sleep(4.5)
        say(edge.cli("allow", "add", "11.0.1.0/24").strip())
        measure("an allow", lambda: "11.0.1.0/24" not in lines(file))
        return faults


run(main)
