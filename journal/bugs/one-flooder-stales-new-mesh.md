# In a new mesh, a flooder kept its weight and made all nodes stale

**Found by** a model that wrote none of the code, testing captured seats on real nodes.

**How it showed.** One seat of six wrote beyond its quota in the mesh's first life. The others turned `stale`, and it kept a weight of 1.

**Cause.** `FolderMigration` took the empty file that comes with a new key for that of an earlier release, and noted that the quota was unknown. That set off [the doubt](flooder-after-key-rotation-stales-all.md).

**Fix.** It notes that only if the file has a value, or the data folder has this key's old log. It costs nothing.

**Test.** `FolderMigrationTest`.
