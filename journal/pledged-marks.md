# A mark binds a seat only once it is pledged

*Status: stands. Subject: logs.*

**The problem.** Two faults made acknowledged entries unreadable for good, where the second core had read them.

- **P4-long-cut.** Seven of 16 seats, cut off for 20 s, marked a thief's page in place of one that the other nine had stored. Neither could turn final.
- **V8.** A forker gossiped one page and asked for another to be stored. Which came first differed from seat to seat, so the marks split.

V8 had been taken for [the limit P4-disputed](../docs/limits.md#reads). It is not: one of its two pages had no receipt at all. In both faults seats held on to a mark on which nobody relied.

## Options

Only the last was built.

| option | against it |
|---|---|
| Answer 200 with the entries before a split | A short answer must never pass for a log's end. It mends nothing in P4 either |
| A forked log ends at the split | Either page may have been acknowledged |
| A seat that is cut off moves no mark | After a cut of 40%, two fifths of the seats lag on two fifths of the logs. They catch up by polls, at about a log a second in a large mesh (by the polls' budget) |
| It refuses pages | Each honest author that returns waits for a resend, which can be over 3 s away |
| **The mark moves as before, and a fork takes it back to what was pledged** | Receipts come up to 2.5 s later after a cut |

A receipt, an endorsement and an answer to a poll each pledge the mark. I first left out the answers. A read could then have given a page that a later fork took back: `aPageThatAReadHasGivenOutlastsAFork`.
A seat that is cut off stores pages as usual, and only its receipts wait. "Cut off" counts reviews that bring no newer heartbeats of a majority. By the heartbeats' age, a mesh that is short of CPU would have stopped its own writes.
They must be newer by 2 s: at first the thief's own heartbeat ended the cut, by moving the majority's stamp one place up among the last words of the absent.
A seat with a link up counts as heard. Without that, six honest seats of 16 no longer acknowledged with three liars who gave receipts and no heartbeats.

Two things had to follow. A forgery on the seat's own disk no longer bars the mark's way if it has no receipt. And a mark that catches up had asked its own disk first, and so was offered the same dead branch for ever. It now remembers what the others did not bear out.

What is left: pledges are not saved, so a restart pledges every saved mark. And a thief who reaches the seats within the first 10 s of a cut, or just after their start, or who makes them a majority with the liars, still splits the log.
The Spin model has no pledges. A seat whose mark went back has said nothing of the page, so to the others it is one that never heard it.

## Below a gap

The guess had been that earlier final heads were only in memory. They were saved, but only the last one, and its way down led through the lost page.
[Trusting the disk up to the proved number](final-heads.md#pages-before-a-gap) had been rejected because a thief's page could land in a gap. That has since been closed: no page is stored below the mark without a proof.
So a holder now vouches by that number too. A node does not take its own word on it, since no hash bears it out. Repair skips pages that the others have archived, so a holder that had such a page unproved vouches for none from there on.

## Two smaller faults

- **unproved-fork.** Expired pages do not spread, so no node ever had two of them. A poll now fetches the signature of a rival mark, once in 2 s at most.
- **A witness that restarted alone** answered 503 for an entry that was 10 s old, since final heads were saved every 10 s. They are now saved within a second. That is one more write of the marks for each checkpoint.
