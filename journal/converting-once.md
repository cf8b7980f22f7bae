# Converting old folders once

*Status: stands. Subject: upgrades.*

## The problem

An upgrade was a set of rules in the running protocol: about 2,000 lines, in 53 files of the core. There was a second quorum size, a floor that held in checkpoints with an even hash, first marks on the witnesses' word,
drafts, a heartbeat section for old blocks, and a bound of its own on old pages as evidence. Every later change of the logs had to keep them true. They still left three bugs:

- [forged-old-mark](bugs/forged-old-mark.md): above 80 seats all of a log's witnesses can lie, and nobody else had a mark.
- [upgrade-losses](bugs/upgrade-losses.md): wiped seats outvoted the debts and lifts of the old disks.
- With one seat wiped, the upgrade from `33831a28` [was not `fresh` in 300 s](whole-check.md).

All three have one cause. The running mesh had to decide what old disks had confirmed, and it hears only those that are up.

## Options

| option | why not, or why |
|---|---|
| Refuse versions 6 to 8 | It deletes the most, and strands stored data |
| Keep `44783acd` as a bridge, and read old pages only offline | Two stops, and the API loses those entries. It also keeps the bugs, in the bridge |
| Convert at each node, from its own disk alone | Enough up to 16 seats, where each is a witness of every log. Beyond, most seats would begin with an empty mark, which reads as an empty log |
| **Convert at each node, and merge the stopped nodes' heads offline** | The mesh stops once anyway. Offline, every disk can be heard, and a conflict can go to a person |

Only the last two were built, and the third is what happens without the merged file.

## What was decided in building it

**No marker file.** Each folder is judged by what it holds: the value `roster` in the data folder, and the tag of the marks and then the tail beside the key. Those are written last. A marker would be one more thing that a partial restore can set against the rest.

**A merged old head is final.** As a mark alone it would need the endorsement of witnesses that have the pages, which are the seats that may lie. The file also carries each log's last four pages, so the last copy of a page spreads with it.

**The merge does not vote.** Nine forged files against one honest one stop it. The plan was to compare each head with the highest one's 256 headers. The headers of all files that fit are joined instead, so seats that stop one after another still fit.
A forked log would stop every merge, so `--split` ends it where all branches agree. Seats without a mark of it then bear out no end.

**Blocks, lifts and debts.** The plan was a first closing checkpoint. But that lists certified claims, and these versions had none. An offline certificate would take a second trip to W nodes.
So they stay the seat's own evidence until the mesh certifies them, in one saved value. It lies beside the key, so a wipe spares it and an old data folder cannot bring it back.
The merged file has what over f files bear out, and gives that to wiped seats too.

**Wiped seats.** Their special wait, with its heartbeat section, became one condition on a rule that exists: such a seat has forgotten, and stays so until some progress is certified.
That also covers debts and lifts, which the old wait could not. The price is that a mesh with over 40% wiped and no merged file waits for an operator, where it went on once the blocks had ended.

**Old pages are no evidence.** Gossip takes one for expired, which needs no bound of its own. That drops up to one life of support below the threshold. A node still recalls its own verdicts.

**Older builds must refuse `last-seal`.** The first guess was a new magic in the tail's header. By its code, version 9 takes any other beginning for a last seal of version 8, and writes over it, so that would have destroyed the tail.
The header now begins with version 9's magic and goes on with a count that it refuses.
On real processes, version 8 then took that header for a lost seal, and ran on an emptied data folder. It does stop at a list of kept pages that it cannot parse, so the conversion leaves it one.

**Drafts are gone.** An author seals its own draft in the conversion. If its data folder is wiped and its last sealed page is on no disk, it needs a new key.

## What went wrong

- A converted tail lacked the trailer of idempotency keys, and every start failed.
- A key that had never sealed a page has an empty tail, like a new one, and was not converted. In a mesh of 60 such seats said that an old log was empty.
- With the special rule for wiped seats gone, five of seven said that a log was empty: seats that had lost their marks endorsed the empty head, and learnt it from each other. That hole was open to any loss of `last-seal`, and is now closed for all.
- That condition was first put on every seat that has forgotten. Then a mesh never turned `fresh` after new keys for all, whose history began again without progress.
- Crashing at every write showed a mark whose list of earlier hashes depended on where the crash fell. It did no harm, and was removed so that the test can demand equal bytes.

## On real processes

`scripts/upgrade check`, with seven seats and a guest on four cores of a busy machine, one run each. In each, one seat is wiped, one is gone, and three are killed during their first start.

| from | merged heads | a further seat starts late | result |
|---|---|---|---|
| `33831a28` | yes | yes | Passed: `fresh` after 16.6 s, 55,496 entries, 2,003 blocks. This case was not `fresh` in 300 s before |
| `33831a28` | no | no | Passed, 18.3 s |
| `33831a28`, with 18 seats | yes | yes | Passed, 48.8 s |
| `32a8cf83` | yes | no | Passed, 14.1 s |
| `32a8cf83` | no | yes | **Not `fresh` in 300 s.** That release kept certificates only in the data folder, so the wiped seat has forgotten, and four of seven are no wide majority. The heads cannot mend that |
| `44783acd` | yes | yes | Passed |

## When a start refuses

At first only version 8 above 16 seats refused to start without the heads, and any other mesh could lose a log's last pages (upgrade-without-heads). A disk shows by itself whether it is safe.
A bare majority must share over f seats with those that end a log, which holds up to 10 seats and at 12 and 14. And the marks of `44783acd` list the logs that still rested on a majority.

To refuse always would have been simpler, but sends every operator to every node for nothing. A merge that lacks three seats' files now stops too, since a page has only three honest copies.
`MigrationTest` has the sizes and the three kinds of marks.

## Left

- If every disk that had a log lies, no merge can know.
- The merge holds each block's time from each file in memory. It has not been run above 81 files.
