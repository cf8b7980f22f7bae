# Erasure shares: not built, and what they would take

*Status: rejected. Subject: disks.*

**The problem.** Each page is kept whole on f + 3 seats and an eighth more, so that captured holders cannot destroy it. Among 3,000 that is 677 copies, and [tens of terabytes a year](../docs/sizing.md) at each node. The aim was 1.5 TB.

**What was done instead.** [Retention](retention.md) bounds the disk by time. The aim is missed: nothing here lowers the cost of an entry that is kept.

## The design

Every seat hears every page, so each can compute its own share of a volume with no traffic. A log keeps six whole copies. Any k = N / 6 true shares give the volume back, and k + f do so among f false ones. A seat deletes a volume once its own share is synced and read back.

The code is a symmetric matrix over GF(2^16), so that a lost share is rebuilt from two bytes a stripe of each other seat. Plain Reed-Solomon would fetch the whole volume for that, and the usual libraries stop at 256 shares and correct no errors.

## The codec's cost

A prototype of 25 lines, on one thread of an EPYC. Each cell has two runs: one on a quiet machine, and one on a crowded one. The liars agree on other data.

| seats | f | k | own share, ns a byte | finding the liars, ms | decoding, MB/s |
|--:|--:|--:|--:|--:|--:|
| 100 | 19 | 16 | 2.0; 5.1 | 2; 4 | 1.0; 1.9 |
| 1,000 | 199 | 166 | 1.8; 1.6 | 22; 37 | 1.5; 0.7 |
| 3,000 | 599 | 500 | 1.4; 3.3 | 88; 161 | 1.3; 0.6 |
| 10,000 | 1,999 | 1,666 | 1.3; 2.7 | 931; 1,113 | 0.4; 0.3 |

At each size it decoded rightly with k + f honest shares, rebuilt a lost share, and refused with two fewer.

So the codec is not the obstacle. All logs' headers and entries are about 4 MB/s among 3,000, which is 6 to 13 mcore to encode. A volume of 2 MB takes 2 to 4 s to decode.

## Why it was left out

1. **Every seat must first keep every log's open volume.** That is 3,000 files to append to and sync each minute, in place of 677. Moving pages into volumes took 46 mcore for the 677, so it would take about 200, where the whole node's goal is 350. The spool would have to hold open volumes instead, and that is a redesign of its own.
2. **Six holders break each rule that counts on over f of them:** the receipts for copies, repair's word on archives, the check of a retirement, a complete search by prefix, `why --at`, and the search for late outcomes. Each has had bugs of its own.
3. **Half of it is worse than none.** Shares without deletion only add writes. Deletion without rebuilding wears the margin of 102 lost disks away with each replaced one.
4. It alone could destroy what must be kept, and there was no time for a test by someone who had not written it.

## What it needs, in order

| step | shown by |
|---|---|
| The codec, off the core's thread | properties, against a plain version |
| Open volumes at every seat, cheaply | the rig's cores and writes |
| Shares, with nothing deleted. Each is saved with k, its length, its last head and its last stamp, by which it expires | bytes for each verdict, at two sizes |
| Decoding, where no copy comes | all whole copies destroyed, and f false shares |
| Rebuilding a wiped disk's shares, and the rule for retirements | growth, retirements, new keys and a week's absence |
| Six holders, private copies for late outcomes, and deletion | a power cut at each step |

A share cannot lose single pages. So an idle log's last volume stays whole, as now, and a shared volume expires with its last page.

## Today's format leaves room

No stop of the whole mesh is needed, and no field has to be added now. This is from reading [what a version may add](../docs/formats.md#what-a-version-may-add), and was not tried with two versions.

| needed | where it fits |
|---|---|
| k in each header | The extension has up to 128 bytes, which older nodes hash, store and pass on. A page without it takes an eighteenth of the seats made by an hour before its stamp |
| Asking for shares and symbols | New messages, which older nodes skip |
| Which seats keep shares, and lack none | A new section of the heartbeat |
| Going down to six holders | A setting of the roster, signed once all nodes run the new version. An older node ignores it, and keeps more than it must |
| Shares on the disk | A new folder in the store. An older version ignores it, but would fetch the deleted volumes again, so going back ends with that setting |
