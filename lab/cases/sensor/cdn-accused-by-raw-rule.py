#!/usr/bin/env -S python3 -B
"""An exploit comes through a CDN, with X-Forwarded-For. Two rules match it: one on HTTP's header, and one on the raw stream.
With its default settings, today's Suricata writes the `http` object only into the first alert. The control has only that alert."""
from rig import CONTROL, HOME, Mesh, about, alert, repmesh, run, time, warnings


def main(folder):
    mesh, log = Mesh(folder), folder / "eve.json"
    rule = lambda where: {"signature": f"ET EXPLOIT Example RCE Attempt ({where})", "category": "Attempted Administrator Privilege Gain", "severity": 1}
    log.write_text(alert("198.51.100.7", flow_id=7, tx_id=0, alert=rule("http header"), http={"hostname": "shop.example", "url": "/", "xff": "192.0.2.9"})
                   + ("" if CONTROL else alert("198.51.100.7", flow_id=7, alert=rule("tcp stream"))))
    said = repmesh("sense", "--format", "eve", log, "--home", HOME, *mesh.at(0))[2]
    time.sleep(3)
    got = about("198.51.100.0/24", mesh.log(0))
    return "the CDN is not accused, or with 0.15 at most", f"{got}; another node says {mesh.state(2, '198.51.100.0/24')}; warnings: {warnings(said)}", all(float(v.split()[-1]) <= 0.15 for v in got)


run(main)
