#!/usr/bin/env -S python3 -B
"""Suricata's xff mode is `overwrite`, so src_ip is what X-Forwarded-For says. An attacker writes an innocent address there.
The sensor runs as the manual advises: its proxies in --partners, and --no-other-proxies. In the control the mode is `extra-data`."""
from rig import CONTROL, about, alert, dry_run, run


def main(folder):
    (folder / "partners").write_text("198.18.0.0/24\n")
    http = {"hostname": "shop.example", "url": "/", "xff": "198.51.100.7"}
    line = alert("192.0.2.9", http=http, xff="198.51.100.7") if CONTROL else alert("198.51.100.7", http=http)
    got, said = dry_run("eve", line, "--partners", folder / "partners", "--no-other-proxies")
    return "no verdict on the header's 198.51.100.0/24", f"{got}; warnings: {said}", not about("198.51.100.0/24", got)


run(main)
