#!/usr/bin/env python3
"""Of three seats one is down, so a post gets 503 and is retried. A second seat then loses its disk and stays off. When the first
returns, the retry gets 200 on the lost disk's old receipt, with two copies. The control loses that disk before the first try."""
import sys
sys.dont_write_bytecode = True
from rig import CONTROL, need, prefixes, run, say, threading, time, wait


def main(m):
    a, b, c = m.up(3)
    codes = []

    def retry():
        while 200 not in codes:
            codes.append(a.post(prefixes(1, 1), "the-key")[0])

    def lose_disk():
        b.kill(), b.wipe()
        say(b, "is off, and its data folder is gone")
    a.logged(prefixes(0, 1))
    c.stop()
    if CONTROL:
        lose_disk()
    threading.Thread(target=retry, daemon=True).start()
    need(wait(20, lambda: codes) == [503], f"the first try: {codes}")
    if not CONTROL:
        lose_disk()
    time.sleep(30)
    c.start()
    need(wait(60, c.status), "no start")
    wait(30, lambda: 200 in codes)
    say("answers:", codes)
    return [f"200 for a try that began over 25 s after {b} lost its disk: only {a} and {c} can have the entry"] * (200 in codes)


run(main)
