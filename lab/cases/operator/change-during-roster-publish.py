#!/usr/bin/env python3
"""Bob's key is replaced in the manual's order under a large policy. While `roster publish` runs, another operator publishes two drafts by alice and carol,
whose keys stay: an allow and a removal. Both are confirmed before any node has the roster. `roster publish` exits 0 and names nothing,
the allow is gone, and the removed deny is back (promises 69, 113, 120, 123). No fault is injected.
--control: the drafts are published just before `roster publish`, which refuses until they are renewed."""
import sys; sys.dont_write_bytecode = True
from ops import TOKEN, each, json, need, os, run, say, threading, time, wait
import socket
CONTROL = any("control" in it for it in sys.argv[1:])
ENTRIES, MBIT = int(os.environ.get("ENTRIES", 5000)), float(os.environ.get("MBIT", 10))  # the link of the operator's machine; 0 is no limit
PARTNER, FREED = "198.51.100.0/24", "60.0.7.0/24"


def link_to(node, downloading):
    """A plain TCP relay at that speed. It tells when the node has begun to send the policy."""
    server, asked = socket.create_server(("127.0.0.1", 23400)), threading.Event()
    def pump(source, sink, is_request):
        try:
            while data := source.recv(65536):
                if is_request and b"GET /v1/policy/changes" in data: asked.set()
                elif not is_request and asked.is_set(): downloading.set()
                sink.sendall(data)
                if MBIT: time.sleep(len(data) * 8 / MBIT / 1e6)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass
    def accept():
        while True:
            near, far = server.accept()[0], socket.create_connection((node.api_host, 7400))
            for way in (near, far, True), (far, near, False):
                threading.Thread(target=pump, args=way, daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    os.environ["REPMESH_TOKEN"] = TOKEN
    return "http://127.0.0.1:23400"


def main(m):
    a, b, *_ = nodes = m.found(int(os.environ.get("SEATS", 4)), policy_keys=True)
    m.change(("policy", "--key", "carol=" + m.cli("key", "new", "carol.key").split()[0])); m.publish(a)
    stay = "--with", "alice.key", "--with", "carol.key"
    (m.folder / "drop.txt").write_text("".join(f"60.{i >> 8}.{i & 255}.0/24\n" for i in range(ENTRIES)))
    a.cli("policy", "import", "drop.txt", "--list", "drop", "--with", "alice.key", "--with", "bob.key")
    need(all(m.post(n, [PARTNER]) for n in nodes), "no block")
    b.cli("policy", "allow", PARTNER, *stay, "--draft", "allow.json")
    b.cli("policy", "remove", FREED, *stay, "--draft", "remove.json")
    m.change(("policy", "--remove", "bob"))
    say("renew:", a.cli("policy", "renew", *stay).splitlines()[-1])
    need(wait(60, lambda: all(n.ready() for n in nodes)), "not ready")

    downloading, answers = threading.Event(), []
    def other_operator():
        CONTROL or downloading.wait(60)
        answers.extend(each(lambda it: b.call("/v1/policy/changes", json.loads((m.folder / it).read_text())), ["allow.json", "remove.json"]))
        say("the drafts:", answers, "; roster versions after that:", [n.status().get("roster_version") for n in nodes])
    other = threading.Thread(target=other_operator); other.start()
    if CONTROL: other.join()
    code, text = m.cli("roster", "publish", m.roster, "--api", link_to(a, downloading), check=False)
    say(f"roster publish: exit {code}:", [it for it in text.splitlines() if "alone is" not in it])
    other.join()
    need([it[0] for it in answers] == [200, 200], "the drafts were not confirmed")
    if code:
        a.cli("policy", "renew", *stay); m.publish(a)
    time.sleep(12)
    need(wait(60, lambda: all(n.ready() for n in nodes)), "not ready")
    got = {it: [n.get(f"/v1/prefixes/{it}").get("state") for n in nodes] for it in (PARTNER, FREED)}
    return [f"{it}: expected {want}; got {got[it]}, all fresh" for it, want in ((PARTNER, "allowed"), (FREED, "none")) if set(got[it]) != {want}]


run(main)
