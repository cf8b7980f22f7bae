#!/usr/bin/env python3
"""`repmesh feed --syslog tcp://` sends through a TCP proxy. The collector behind it is unreachable for 30 s. The proxy tries to connect for 8 s each time,
and then closes the feed's connection. One block ends and one begins meanwhile.
Right: once the collector is back, it gets those lines, or a `reset` (225). control: the proxy gives up after 1 s.
The proxy is a few lines of Python. With HAPROXY=path it is the real HAProxy."""
import sys; sys.dont_write_bytecode = True
import select
import contextlib, json, os, socket, subprocess, threading, time
from kit import CONTROL, at, many, mesh, run, say, sh, wait, within

PATIENCE = 1 if CONTROL else 8
OLD, NEW, LAST = many(3)


def serve(port, handle):
    server = socket.create_server(("127.0.0.1", port))

    def accept():
        while True:
            threading.Thread(target=handle, args=[server.accept()[0]], daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()


def relay(client):
    with client:
        try:
            far = socket.create_connection(("127.0.0.1", 5515), PATIENCE)
        except OSError:
            client.settimeout(0.01)
            with contextlib.suppress(OSError):
                while client.recv(65536):
                    pass
            return
        with far:
            while ready := select.select([client, far], [], [])[0]:
                if not (data := ready[0].recv(65536)):
                    return
                far.sendall(data)


def main():
    with mesh(4) as m:
        edge, copy, got, links = m.nodes[0], {}, [], []

        def collect(link):
            links.append(link)
            for line in link.makefile():
                it = json.loads(line[line.index("{"):])
                got.append(it)
                if it["event"] == "reset":
                    copy.clear()
                elif it["event"] == "decision":
                    copy[it["prefix"]] = it["state"]
        serve(5515, collect)
        if "HAPROXY" in os.environ:
            (m.tmp / "haproxy.cfg").write_text(f"listen syslog\n mode tcp\n bind 127.0.0.1:5514\n timeout connect {PATIENCE * 250}\n timeout client 1h\n"
                                               " timeout server 1h\n server siem 127.0.0.1:5515\n")  # it tries four times
            subprocess.Popen([os.environ["HAPROXY"], "-f", m.tmp / "haproxy.cfg"])
        else:
            serve(5514, relay)
        m.block(OLD)
        subprocess.Popen(["./repmesh", "feed", "--syslog", "tcp://127.0.0.1:5514", "--state", m.tmp / "position", *map(str, at(edge))])
        within(30, lambda: copy.get(OLD) == "block", "the collector got nothing")
        sh("nft -f -", input="table inet away {\nchain c {\ntype filter hook input priority 0\ntcp dport 5515 tcp flags syn drop\n}\n}\n")
        for link in links:
            link.shutdown(socket.SHUT_RDWR)
        say("the collector is away")
        time.sleep(2)
        m.lift(OLD)
        m.block(NEW)
        time.sleep(28)
        sh("nft delete table inet away")
        say("the collector is back")
        before = len(got)
        m.block(LAST)
        within(60, lambda: copy.get(LAST) == "block", "no new line came")
        truth = {p: edge.decision(p) for p in (OLD, NEW, LAST)}

        def wrong():
            return [p for p in truth if (copy.get(p) == "block") != (truth[p] == "block")]
        wait(40, lambda: not wrong())
        say("the node:", truth, "the collector:", copy, "resets since:", sum(it["event"] == "reset" for it in got[before:]))
        return [f"{p} is {truth[p]}, and the collector has {copy.get(p)}" for p in wrong()]


run(main)
