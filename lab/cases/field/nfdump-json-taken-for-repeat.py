#!/usr/bin/env -S python3 -B
"""A job writes each of nfcapd's files to flows.json with `nfdump -o json`, and runs the sensor on it. The second begins with a scan, which the router held for its idle timeout.
In the control the job uses `-o csv`."""
from rig import CONTROL, Mesh, SESSION, SYN, about, flow, netflow5, nfcapd, repmesh, run, subprocess


def main(folder):
    mesh, log = Mesh(folder), folder / "flows.json"
    sessions = [flow("192.0.2.201", 50000 + i, "203.0.113.5", 443, SESSION, 14, 2600, 900) for i in range(35)]
    scan = [flow("198.51.100.7", 40000, "203.0.113.250", 200 + i, SYN, age_ms=60_000) for i in range(25)]
    for name, flows in ("first", sessions[:30]), ("second", scan + sessions[30:]):
        (folder / name).mkdir()
        with nfcapd(folder / name):
            netflow5("127.0.0.1", 1, flows, 9995)
        log.write_bytes(subprocess.check_output(["nfdump", "-R", folder / name / "flows", "-o", "csv" if CONTROL else "json"]))
        said = repmesh("sense", "--format", "nfdump", log, *mesh.at(0))[2].splitlines()
    return "a verdict on 198.51.100.0/24", f"{mesh.log(0)}, and exit code 0; it said: {said}", about("198.51.100.0/24", mesh.log(0))


run(main, "nfcapd", "nfdump")
