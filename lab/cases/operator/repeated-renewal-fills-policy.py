#!/usr/bin/env python3
"""Two imported lists name the same 9,900 networks, which is within the policy's 10,000 prefixes. Bob's key is replaced by the manual.
`policy renew` is interrupted near its end, and is repeated as its message and the manual say. From then on the policy takes no change by several keys:
no renewal, no allow, no removal. The roster is refused, and `--drop-policy`, the only way on, loses confirmed entries (promises 69, 118, 123).
--control: the first renewal is not interrupted."""
import sys; sys.dont_write_bytecode = True
from ops import need, run, say, subprocess, time, wait

CONTROL = any(it.endswith("control") for it in sys.argv[1:])
NETWORKS = [f"70.{i >> 8}.{i & 255}.0/24" for i in range(9900)]
OLD, STAY = ("--with", "alice.key", "--with", "bob.key"), ("--with", "alice.key", "--with", "carol.key")


def main(m):
    a, *_ = m.found(3, policy_keys=True)
    m.change(("policy", "--key", "carol=" + m.cli("key", "new", "carol.key").split()[0]))
    m.publish(a)

    def do(*words):
        wait(60, a.ready)
        code, text = a.cli(*words, check=False)
        say(*words[:3], f"-> exit {code}:", text.splitlines()[-1][:420])
        return code, text

    (m.folder / "list.txt").write_text("\n".join(NETWORKS))
    for name in "one", "two":
        need(wait(300, lambda: do("policy", "import", "list.txt", "--list", name, *OLD)[0] == 0), "no import")
    entries = lambda: {(it["prefix"], it["note"]) for it in a.get("/v1/policy")["entries"]}
    before = entries()
    m.change(("policy", "--remove", "bob"))
    if not CONTROL:
        first = subprocess.Popen([m.program, "policy", "renew", *STAY, "--config", a.etc / "repmesh.toml"], cwd=m.folder, stdout=subprocess.DEVNULL)
        need(wait(400, lambda: sum("first_signers" in it for it in a.get("/v1/policy").get("entries", [])) > 0.7 * len(before), 4), "no renewal")
        need(first.poll() is None, "the renewal ended too soon")
        first.terminate()
        say("the first renewal is interrupted")
    faults = []
    for _ in range(3):
        code, text = do("policy", "renew", *STAY)
        if not code:
            break
    if code:
        need("full" in text, text)
        faults.append("`policy renew` can no longer finish: " + text)
    for words in ("remove", NETWORKS[0]), ("allow", "198.51.100.0/24"):
        if do("policy", *words, *STAY)[0]:
            faults.append(f"`policy {words[0]}` is refused, with 9,900 prefixes of 10,000")
    if do("roster", "publish", m.roster)[0]:
        do("roster", "publish", m.roster, "--drop-policy")
    time.sleep(15)
    need(wait(60, a.ready), "not ready")
    lost = {it for it in before - entries() if it[0] != NETWORKS[0]}
    return faults + [f"{len(lost)} of {len(before)} confirmed entries are gone after the only command that takes the key away"] * bool(lost)


run(main, seconds=1500)
