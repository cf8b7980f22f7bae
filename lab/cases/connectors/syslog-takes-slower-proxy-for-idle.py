#!/usr/bin/env python3
"""The collector behind a TCP proxy is away for 25 s. The proxy gives up after 6 s the first time, and after 15 s from then on.
The feed takes the second close for an idle timeout, and forgets its repeats. Right (promise 225): the lines, or a `reset`. control: always after 6 s."""
import sys; sys.dont_write_bytecode = True
import select
import contextlib, json, socket, subprocess, threading, time
from kit import CONTROL, at, many, mesh, run, say, sh, wait, within

PATIENCES = [1, 6] + [6 if CONTROL else 15] * 99  # The first is the healthy connection's.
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
            far = socket.create_connection(("127.0.0.1", 5515), PATIENCES.pop(0))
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
        serve(5514, relay)
        m.block(OLD)
        subprocess.Popen(["./repmesh", "feed", "--syslog", "tcp://127.0.0.1:5514", "--state", m.tmp / "position", *map(str, at(edge))])
        within(30, lambda: copy.get(OLD) == "block", "the collector got nothing")
        sh("nft -f -", input="table inet away {\nchain c {\ntype filter hook input priority 0\ntcp dport 5515 tcp flags syn drop\n}\n}\n")
        for link in links:
            link.shutdown(socket.SHUT_RDWR)
        say("the collector is away")
        time.sleep(0.5)
        m.lift(OLD)
        m.block(NEW)
        time.sleep(22)
        sh("nft delete table inet away")
        say("the collector is back")
        before = len(got)
        m.block(LAST)
        within(60, lambda: copy.get(LAST) == "block", "no new line came")
        truth = {p: edge.decision(p) for p in (OLD, NEW, LAST)}

        def wrong():
            return [p for p in truth if (copy.get(p) == "block") != (truth[p] == "block")]
        wait(25, lambda: not wrong())
        say("the node:", truth, "the collector:", copy, "resets since:", sum(it["event"] == "reset" for it in got[before:]))
        return [f"{p} is {truth[p]}, and the collector has {copy.get(p)}" for p in wrong()]


run(main)
