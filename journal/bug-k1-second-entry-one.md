# K1: a second entry 1 after a lost disk

**How it showed.** An island acknowledged entry 1. Its author lost its data folder, started on the other side, and acknowledged another entry 1.
There were eight ways, four of them with no liar: a retirement that moves the witnesses, retired holders, two disks of five, an old roster file.

**Cause.** The node asked others where its log ended. No count of answers proves that: the holders can lie, be gone, or be unknown to it.

**Fix.** No seal leaves the node before it is synced to `last-seal/ID` beside the key (`LastSeal`), and a recovery does not end before it has that page.

| the record is | the node |
|---|---|
| empty, as `key new` makes it | starts a log |
| missing or damaged | writes nothing. It takes a new key, or an operator's word for a current disk together with the usual answers |
| older than a page that anyone shows | erases it, and is then as above |
| missing, and the data folder is from a version without it and does not look behind | makes it, after the usual answers. That works once |

I looked for a mesh in which a key without its record could safely write by itself, and there is none. In `anOldRosterFile` every
seat that the node knows of answers truly, and it still forks. The file has one slot, since a second would turn rot into an old value.

**Tests.** `ForkAfterLostDiskTest`, `LastSealTest`, `FileSideRecordTest`, six runs of `scripts/model`, and `HiddenPageIT` on 34 real nodes, which at `237feff` gets a second entry 2. They cover L1 and L2 too: liars among the
holders, a change of roster, a holder's lost disk, and a wrong `recover`.

**Cost.** One more `fdatasync` of one sector for each page, before its seal goes out: on 5 real nodes of a busy machine, the median acknowledgement took 41 ms before and 42 after (one run each).
The folder must be writable, or the node does not start. A seat needs a new key if every holder of its last page is gone, or if record and
data are lost together. A key that was not made in place by `key new` needs `repmesh recover` once. The wire is unchanged, and the data folder has one more value.

**Left.** A machine that is put back whole, while nobody in reach knows any later page of its log. No fix exists: the machine holds the same bytes
and hears the same answers as after a restart in which those others are dead, and it must write then. A false word of an operator about a key that has also lost its
record is the same case, and so is a copy of the data from before the upgrade, restored with the key alone. `LastSealTest` has the first as a known bug.
