# two-routers-double-count

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Eight SSH sessions through two routers were password guessing.

**Cause.** Every copy counted.

**Fix.** `SeenFlows` drops a record that lies within another exporter's of the same connection, and a second copy of a session from any.

**Test.** `ExporterQuirksTest.aSessionCountsOnceThoughTwoInterfacesOrRoutersSeeIt`

**Cost.** 4 MiB, and a lookup for each record. A copy that comes some 260,000 flows later is mostly missed. Open: two-interfaces-double-tries, and nfdump-double-count. Dropping copies in files of nfdump was undone, since `repmesh flows` writes separate sessions as equal lines.
