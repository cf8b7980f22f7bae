#!/usr/bin/env python3
"""A healthy collector closes each connection at an age of 10 s, as Vector's max_connection_duration_secs does. There is one block, and then no news.
Right (SyslogSender: it "must not get the same lines for ever"): the feed falls quiet. control: the collector never closes."""
import sys; sys.dont_write_bytecode = True
import select
import json, socket, subprocess, threading, time
from kit import CONTROL, at, many, mesh, run, say, within

OLD, NEW, LAST = many(3)


def serve(port, handle):
    server = socket.create_server(("127.0.0.1", port))

    def accept():
        while True:
            threading.Thread(target=handle, args=[server.accept()[0]], daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()


def main():
    with mesh(4) as m:
        got = []

        def collect(link):
            end, text = time.monotonic() + (999 if CONTROL else 10), b""
            with link:
                while time.monotonic() < end:
                    if select.select([link], [], [], 0.05)[0]:
                        if not (data := link.recv(65536)):
                            return
                        *lines, text = (text + data).split(b"\n")
                        got.extend((time.monotonic(), json.loads(line[line.index(b"{"):])["event"]) for line in lines)
        serve(5514, collect)
        m.block(OLD)
        subprocess.Popen(["./repmesh", "feed", "--syslog", "tcp://127.0.0.1:5514", "--state", m.tmp / "position", *map(str, at(m.nodes[0]))])
        within(30, lambda: got, "the collector got nothing")
        time.sleep(100)
        late = [event for when, event in got if when > got[0][0] + 60]
        say(len(got), "lines,", sum(e == "reset" for _, e in got), "resets; after the first minute:", late)
        return [f"with no news, {len(late)} lines came after the first minute"] * bool(late)


run(main)
