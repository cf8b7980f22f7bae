"""A mesh of 3 whose first seat has a full volume that is over an hour old. About 4 minutes.
AGED=FOLDER keeps that stopped mesh there, and later runs begin from a copy of it."""
from rig import Node, Path, age_a_volume, each, json, need, os, repmesh, say, subprocess, wait


def aged(m, name, *settings, first=lambda nodes: None):
    saved = Path(os.environ["AGED"]) / name if "AGED" in os.environ else None
    if saved and saved.exists():
        subprocess.run(["cp", "-a", f"{saved}/.", m.scratch], check=True)
        m.shim, m.skipped = m.scratch / "faults.so", 3700
        m.nodes = [Node(m, n) for n in json.loads((m.folder / "cluster.json").read_text())["nodes"]]
    else:
        nodes = m.up(3, *settings, faults=True)
        first(nodes)
        age_a_volume(m, nodes[0], nodes)
        each(nodes, Node.stop)
        if saved:
            subprocess.run(["cp", "-a", m.scratch, saved], check=True)
    m.start(m.nodes)
    return list(m.nodes)


def accuse(node, prefix, confidence):
    body = json.dumps([dict(prefix=prefix, stance="attack", category="scan", confidence=confidence)]).encode()
    key = os.urandom(8).hex()
    need(wait(30, lambda: node.call("/v1/verdicts", body, key)[0] == 200), "not acknowledged")


def archive_all(m, nodes):
    for n in nodes:
        need("Moved" in (text := repmesh("archive", "move", m.scratch / "cold", "--older-than-days", 0, *n.at)), text)
        say(n, text.strip())
