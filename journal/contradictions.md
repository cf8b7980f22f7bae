# Contradictions in the documents

*Status: a check. Subject: documents.*

A model that wrote none of the code listed 28 places where two documents of `32a8cf83` disagreed. Each was settled by the stronger promise where the code can keep it. The check was by reading.

| outcome | subject |
|---|---|
| The code now keeps the stronger promise | A short read means the log's end. Holders cannot be captured at any size. Liars neither block nor lift, and no roster ends a block. The allowlist outlasts a wipe. Nodes agree under a new life or hold. `--json` prints one object |
| The weaker text was out of date | `support` is exact. The span of idempotency keys. What `local` holds. A reboot, not a restart, needs 70%. No vouch for a wiped disk. An alert that waits 10 minutes for `syncing` means repeated restarts. Bouncers may share a key |
| The stronger text cannot hold, and now names its exception | A change of the allowlist on a failed disk. SIGTERM before the JVM runs. One discredited seat among five. Plain HTTP by the config. A list that is written after 10 s. The sensor's name and count. Disk versions that are known. A restart for a new threshold |
| Both hold, of different things | 32 changes from clients and 65 from a thief. A guest's dues set its credibility, but never its weight. Clocks matter while most of the mesh is down. A minority shows `local`. Three seats need all three. A small partner shares its neighbour's /24 |
| Open | Logs grow at a bounded rate, but without end until they are archived. The outages of 300 nodes have not been run again since the refill was changed |
