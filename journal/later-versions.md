# Versions side by side

*Status: stands. Subject: upgrades.*

**The problem.** In the second core, going from protocol 16 to 17 one node at a time stopped all acknowledgements and blocks. The third was written to skip what it does not know, but no build had ever differed from another.

| way to show it | lack |
|---|---|
| A switch that makes a node speak as a later version | Code that ships only for a test |
| Rewriting frames between simulated nodes | It cannot touch what is signed, and nobody acts on the new finding. It is quick, so `LaterVersionTest` does it, with signed claims of its own |
| **A real build, from edits to ten classes** | The edits can go out of date. The script then names the one that did |

`scripts/rolling-upgrade`, once, with five nodes on 18 cores at a load of about 60, up and then down again:

| | |
|---|---|
| verdicts acknowledged, and the slowest | 212,881, 2.0 s |
| blocks, and the slowest to reach every running node | 565, 1.4 s |
| new messages: the most that running nodes had skipped, and had taken | 4,057 and 9,174 |
| new findings applied, summed over the nodes | 1,825 |
| refused posts, stale answers, lost entries, forgeries | 0 |

We expected to have to mend something, and did not. Reading the decoders gave [rules for a later version](../docs/formats.md#what-a-version-may-add) in place of fixes:

- An entry of an unknown kind or category voids its page at an older node. Reading it as `other` would make two versions show different logs, so it goes after the entries.
- A length before each element of each list would let those grow too, at a byte for every entry. A field after the list does the same for nothing.
- Older nodes count unknown findings as padding, and endorse nothing of a claim that is mostly padding. That rule bounds what liars can make us keep, so it stays.

With five seats no liar is tolerated and no witness relays for a cell, so neither was part of the run.
