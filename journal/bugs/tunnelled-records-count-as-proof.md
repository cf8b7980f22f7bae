# tunnelled-records-count-as-proof

**Found by** a model that wrote none of the code, testing connectors.

**How it showed.** A conversation within a GRE packet gave 0.95 and a confirmation.

**Cause.** Both directions of it pass a border filter, yet they were proof of a handshake.

**Fix.** A record with `tunnel_parents` or `tunnel` counts as forgeable.

**Test.** `IdsQuirksTest.whatCameWithinATunnelProvesNoHandshake`

**Cost.** A tap that reaches the IDS by a tunnel gives only weak verdicts. Records with no such mark, as Zeek's notices, are read as before.
