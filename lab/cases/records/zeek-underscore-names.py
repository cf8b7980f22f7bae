#!/usr/bin/env -S python3 -B
"""Zeek with `Log::default_scope_sep = "_"`, as some distributions set it, writes id_orig_h for id.orig_h. The log shows a scan. In the control the names have dots."""
import json
import time
from kit import CONTROL, dry_run, run


def main(folder):
    names = [f"id{'.' if CONTROL else '_'}{name}" for name in ("orig_h", "orig_p", "resp_h", "resp_p")]
    rows = [{"ts": round(time.time() - 60 + i, 6), **dict(zip(names, ("198.51.100.7", 40000 + i, f"203.0.113.{i + 1}", 23))),
             "proto": "tcp", "conn_state": "S0", "history": "S", "orig_pkts": 1, "orig_ip_bytes": 44, "resp_pkts": 0} for i in range(30)]
    as_json = dry_run("zeek", "".join(json.dumps(row) + "\n" for row in rows))
    as_tsv = dry_run("zeek", "#fields\t" + "\t".join(rows[0]) + "\n" + "".join("\t".join(map(str, row.values())) + "\n" for row in rows))
    return "198.51.100.0/24 scan 0.7, from JSON and from TSV", f"JSON {as_json[0]} {as_json[1][:1]}; TSV {as_tsv[0]} {as_tsv[1][:1]}", as_json[0] == as_tsv[0] == ["198.51.100.0/24 scan 0.7"]


run(main)
