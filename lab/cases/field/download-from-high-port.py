#!/usr/bin/env -S python3 -B
"""Suricata 6 writes no `direction` and no flow.src_ip. A rule on a download matches what a server at port 8080 sends to our client. In the control the port is 80."""
from rig import CONTROL, alert, dry_run, json, run


def main(folder):
    record = json.loads(alert("198.51.100.7", src_port=80 if CONTROL else 8080, dest_ip="203.0.113.9", dest_port=51000, http={"hostname": "files.example", "http_port": 80 if CONTROL else 8080, "status": 200},
                              alert={"signature": "ET MALWARE Example Executable Sent As An Image", "category": "A Network Trojan was detected", "severity": 1}))
    del record["direction"]
    got, said = dry_run("eve", json.dumps(record) + "\n")
    return "a download accuses nobody", f"{got}; warnings: {said}", not got


run(main)
