#!/usr/bin/env -S python3 -B
"""The manual's way to read nfdump is a pipe. A scan read so is accused, and `sources` is asked why. In the control the same text is read from a file."""
from rig import CONTROL, Mesh, about, need, repmesh, run, time, warnings


def main(folder):
    mesh = Mesh(folder)
    text = "".join(f"{time.time() - 30 + i:.3f},0.000,6,198.51.100.7,40000,203.0.113.5,{200 + i},......S.,1,60\n" for i in range(25))
    (folder / "flows.txt").write_text(text)
    _, _, said = repmesh("sense", "--format", "nfdump", folder / "flows.txt" if CONTROL else "-", *mesh.at(0), stdin=text)
    need(about("198.51.100.0/24", mesh.log(0)), "the scan was not logged")
    code, out, err = repmesh("sources", "198.51.100.7", check=False)
    return "the flows behind the verdict", f"exit {code}: {(out + err).strip()[:200]}; the sensor's warnings: {warnings(said)}".replace(str(folder), "."), "203.0.113.5" in out


run(main)
