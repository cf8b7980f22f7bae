# archive-takes-held-blocks-proof: archiving took the verdicts of a block that was still held

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** With a hold of a week, `why` named no accuser after an `archive move`, and the proof failed.

**Cause.** Archiving went by the age of files alone.

**Fix.** The age is raised to that of the oldest quorum among the node's blocks. A node that is not fresh takes a life and a hold.

**Test.** `HeldVerdictsTest`, and the case on real processes.

**Cost.** Pages stay for up to a life and a hold. `max_vault_gib` still moves them, since a full disk is worse.
