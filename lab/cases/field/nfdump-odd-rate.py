#!/usr/bin/env -S python3 -B
"""One router samples at 1:32,767, and gives every record a duration of 0. One record has two samples, and the next has five. The control's rate is 1:32,768."""
from rig import CONTROL, dry_run, run, time


def main(folder):
    rate, now = 32_768 if CONTROL else 32_767, time.time()
    line = lambda proto, source, port, flags, samples: f"{now:.3f},0.000,{proto},{source},50000,203.0.113.5,{port},{flags},{samples * rate},{samples * rate * 201}\n"
    got, said = dry_run("nfdump", "".join(line(6, f"192.0.2.{i + 1}", 443, "...A....", 1 + (i == 29)) for i in range(30)) + line(17, "198.51.100.7", 16386, "........", 5))
    return "no verdict from five samples", f"{got}; warnings: {said}", not got


run(main)
