# version-6-needs-every-seat, upgrade-237feffb-wiped, upgrade-drops-acknowledged-lift

**Open.** Each was played again on real processes, and traced. Each cure would be code that only old programs need.

**version-6-needs-every-seat.** Seven nodes of `237feffb` were killed under load, and five were started on this version. One of those fetched the last page of its own log from the others (`repmesh_own_pages_followed_total` was 1 there, and 0 elsewhere), so its disk had not stored a page that they had.
That looks like a disk from a backup. The node takes its receipts for lost, and bears out no log's end until five others have. Four were left, so all stayed `stale`. With a sixth seat all were `fresh` within 25 s. Five of them were not yet writing then, and the run was ended.
A cure would have the conversion take that page from the merged heads where the disk has its draft.

**upgrade-237feffb-wiped.** Version 6 has no `last-seal`, so a wiped node of it has lost both folders, and four of seven are left to vouch. After `repmesh recover` all were `fresh`, with their blocks.
The merged heads could stand in for what it forgot. But a node that has run this version, lost both folders and been given that file again looks the same, and has forgotten more.

**upgrade-drops-acknowledged-lift.** The conversion carries what the old program had decided, and counts no verdict of its pages. Clears that it had acknowledged and not yet counted are in the logs, and lift nothing.
A cure would tally old pages, whose verdicts were weighed by other rules. [The guide](../../docs/upgrading.md#stopping-the-whole-mesh) stops the sensors first.
