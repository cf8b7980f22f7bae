# Review: sensors, enforcers, the commands, and some fixes of the core

*Status: deleted design. Subject: testing.*

By someone who wrote none of these fixes.

## Attacks

| fix | attempt | result |
|---|---|---|
| X4 | 54 simulated cuts, on quick and slow links, after which two accusers are dead and a liar's log has stood | No node was `fresh` without the block, and none began to tally without an honest log |
| | a poll that lacks only the liar's log, and then one that lacks an honest log | [F2](bugs/f2-a-stalled-log-spent-the-budget.md), fixed |
| | liars who second their log only after the cut | [F1](bugs/f1-a-log-seconded-after-a-cut.md), open for lifts |
| O12 | a disk that hangs | [F3](bugs/f3-allow-on-a-hung-disk.md), fixed, and seen fixed on real nodes |
| E5 | two volumes | [F4](bugs/f4-two-volumes-that-cannot-be-opened.md), fixed |
| O11, O15 | a bookmark at a header | [F5](bugs/f5-a-bookmark-at-a-header.md), fixed. From reading: one `--state` for several dated files can have a later one read twice: [E10](bugs/e10-dated-files-read-twice.md), fixed |
| D6 | 40 random runs of an engine of 100 seats, with liars who repeat and clear, old stamps and changing weights | Each of about 15,000 quorums blocked within 2 s, and nothing else did |
| O5 | only read | A table that is made dormant keeps its handles, so that would go unnoticed. [Fixed](bugs/o5-a-saved-ruleset-loaded-again.md) |
| O7, O10, O13, O14, O16, O17, E4, E6, S8, V6, V7, X1, X2, D10, D15, D16 | only read | Nothing beyond what their pages list |

With the fixes of O7, O12, O15, O16, O17, H2 and X4 undone, the tests that their pages name fail.

## On real processes

| what | result |
|---|---|
| The outside scripts for sensors, enforcers and security | All exit 0. The one for S1 was given the present protocol. The one for O1 now expects its roster to be refused |
| A node can open no file or socket for 30 s, while a peer restarts and 4,000 blocks are made | It acknowledged all 26 posts, which every node then gave, and lacked no block |
| 256 event streams that are read slowly or never, with 20,000 blocks | The sensor's stream got every one. The node grew by 155 MiB, and acknowledged at once |
| curl over TLS: a list at 40 kB/s, a body at 2 kB/s, chunks, 2,000 requests on a connection, 25 connections | All answered 200 |
| The console in Chromium over TLS, for 40 s | It stayed current |
| Six nodes on one link of 1 Mbit/s with packets of 576 bytes, two of them restarting | All fresh, and blocks in time. No delay was added |
| Six nodes stop on protocol 14 and start on 15 | Logs, blocks and the allowlist are the same, and the numbers go on |

The package, the alerts and a node that answers 429 were [tried before](review-time-and-edges.md), and not again.

## Changed tests

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `ArchiveCommandIT` (V7) | Yes: its pages had no stamps, so all lay in the hour that must stay | Yes. The assertions are the same, on a real node with the whole rule |
| `ArchiveTest`, `ArchiveKeepsTheRecordTest` (V7) | The same | Yes, for what they test. They leave out the rule of the last hour, which `ArchiveLeavesTheKeysTest` has |
| `RigIT` (X3): its measure changed | Yes: it charged the rig for a last overrun that it had no time to take back | For a limit that is steadily too loose, yes. A single overrun may now be 160 ms, where it was 80. That checks the lab, and no promise |
| `FailingSeedsTest`, removed | Yes: a seed's course does not outlive a change of the core | For seed 79, yes. Seeds 74 and 100 rest on V3's test, which has seats that stop and none with a full disk |
