#!/usr/bin/env -S python3 -B
"""nfdump 1.8.1 prints large counts as 878.9K and 52.7M, with no space. A flood of 88,000 packets a second. The control has plain numbers."""
from rig import CONTROL, dry_run, run


def main(folder):
    counts = "878913 52734780" if CONTROL else "878.9K    52.7M"
    got, said = dry_run("nfdump", f"""\
2026-01-01 10:00:00.000     00:00:01.200 TCP          192.0.2.9:50111 ->      203.0.113.5:443   ...AP.SF   0       12     2100     1
2026-01-01 10:00:00.000     00:00:10.000 UDP       198.51.100.7:50111 ->      203.0.113.5:27015 ........   0   {counts}     1
""")
    return "ddos on 198.51.100.0/24", f"{got}; warnings: {said}", got


run(main)
