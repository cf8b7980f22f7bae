# entry-format-misdocumented: the manual gave the wrong bytes for an entry

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** An archive could not be decoded by `docs/formats.md`.

**Cause.** The page described `Entry.write`, but pages use `PackedEntries.write`.

**Fix.** The page gives the bytes that are stored.

**Test.** `DocumentedEntryTest` compares its example with the encoder.

**Cost.** None.
