# K1: a second entry 1 after a lost disk

**How it showed.** An island acknowledged entry 1. Its author lost its data folder, started on the other side, and acknowledged another entry 1.
There were eight ways, four of them with no liar: a retirement that moves the witnesses, retired holders, two disks of five, an old roster file.
Found by an independent tester of the logs.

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

**Left.** A machine that is put back whole, while nobody in reach knows any later page of its log, or that it may have lost one (`LastSealTest.norIfThatHolderIsPutBackWholeToo`, expected to fail), or while most seats in reach have lost their disks (see below).
A false word of an operator about a key that has also lost its record is the same case, and so is a copy of the data from before the upgrade, restored with the key alone.

## A holder that has lost its disk (K1-snapshot)

**How it showed.** Of the three copies of entry 1, one was on a machine that was put back whole, one was wiped, and one was out of reach. The wiped seat said that it held nothing, and that counted as an answer. No liar was needed.

**Fix.** A node that starts on a disk which is behind its last seal, or [without that record](i2-an-old-folder-and-no-record.md), notes the time (`LostDisk`), and gives it in each answer. While any seat is silent, an author needs enough answers without those that lost their disks
after its last known page. That second count [allows for no liars](i3-one-dead-and-one-wiped.md), so a wiped holder together with one that lies can still hide a page. A guest has no heartbeat, so it notes every 10 s that it has nothing under way. A key whose earlier claim nobody shows is taken never to have written, and counts every answer; but see [I1](i1-a-guest-that-few-saw-start.md).

**Tests.** `LastSealTest.norDoesAMachineThatIsPutBackWhole...` and the two after it; `aDiskThatWasLostBeforeANodeStopped...` for what must still be written.

**Cost.** A node can wait after a start if disks were lost while it was down and a seat is silent: in a mesh of 4 or 5, one of each, unless [its notes](i3-one-dead-and-one-wiped.md#meshes-of-up-to-7) clear the wiped one. It goes on once that seat is back or retired, or an operator vouches for its own disk, which is refused if that was lost too.
Liars can claim a lost disk, to make a node wait or to reach the limit below. One more number in `Tail` (`repmesh/16`), and the named values `lost-at` and `idle-at`.

**A bug of that fix, and what is left.** At first the rule had no limit. With nine of 16 data folders restored from backups and two seats dead, no node wrote again, and nothing was blocked.
Found by a developer's run of `DecisionsFromAheadTest`, where four cases show it. Now every answer counts, as before the fix, if at least three of those who answer have lost their disks and they are most of them.
So a machine that is put back whole can still fork there (`LastSealTest.norIfAllWhoAnswerAreWiped`, expected to fail). It sees what a node sees that was only down during the restore, and had a draft under way as it stopped.
Closing that costs availability alone: such a mesh would stop until each silent seat was back or retired.

## Why no rule closes all of that

It cannot be closed while a restarted node writes with even one seat silent. This assumes only that all of a machine's memory can be put back, so no counter in hardware, and that a log's entries are numbered without gaps.

Take any rule, and a run in which author A has logged k entries by time t.

1. At t all machines stop. The seats S stay dead. The others start at T, and A acknowledges a request, as entry k + 1.
2. The mesh runs on after t, and A acknowledges another request as entry k + 1. Then S is cut off, and the other machines are put back to t and start at T.

From T on, the running machines have the same bytes, clocks and messages in both. So A gives out k + 1 twice in the second, or nothing in the first.
The only safe rule thus waits for every seat, or for a person, after every start. One dead sensor or one silent liar would then end the log of each node that restarts, and in time all blocking.

Fewer machines need be put back where fewer took part in the second run. If A goes on with b seats of n, and writes after a start with a, counting itself in both, then a + b - n - 1 others are sure to be in both groups.
A fork needs each of those to lie, to be put back or to lose its disk. Up to 32 seats the rule makes them one more than can be liars. Above that only witnesses take part, and those can all lie.

A seat that cannot tell that it has lost its disk is as one that is put back: it has sealed no page since the copy was made, or the loss spared its own last draft.
`LastSealTest.forTheSameMachineMustWriteIfItOnlyRestarted` is the first run.
