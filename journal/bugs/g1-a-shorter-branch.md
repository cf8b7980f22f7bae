# G1: a thief's shorter branch passed for the log

**How it showed.** A seat had been down for longer than its news is offered. Its thief sealed a branch that reached the present in fewer pages than the true one has, and gave it to a wiped witness.
No holder looks at a head that is behind its own, so no fork was proved. The witness vouched for the branch, and a local read gave the forgery. That took one liar, and no cut. Found by an independent reviewer of the fixes.

Given to the nine new seats of a mesh that grew from 7 to 16, it was read at every node, and the founders replaced true pages with it.

**Cause.** Three holes.

- [P5's check](p5-news-that-leaps-a-gap.md) took a witness that had more pages for one that had these. So did the check of a silent log.
- It was skipped if the first unchecked page was new, but the thief chooses that stamp.
- After a fork, repair counted every witness that held a page, also those that had it only from the thief.

**Fix.** The page that a witness names is fetched whenever this disk does not have it, which proves the fork, and a silent log is not checked meanwhile. The age of a run is that of the last checked page.
In repair, as in a read, only witnesses that vouch for a page can prove it.

**Test.** `ShorterBranchTest`.

**Cost.** One inventory of each log that a disk begins to witness, and 2 s more before it is checked if a witness is a page ahead. Until then a local read takes a poll.
A forked log's last pages are repaired only if enough witnesses have checked them. No format changed.

**What is left.** New seats that the thief reached first keep its pages, and with the liars they can be most witnesses. The entry is then read only locally, at its holders, as in [P4-disputed](p4-witnesses-that-missed-a-page.md) (`ShorterBranchTest.andTheEntryCanBeRead`, expected to fail).

A fix was built and left out. The new seats do not vouch for the thief's pages, so a read took the only branch for which more witnesses vouch than can be liars, once nearly every seat had answered. That test then passed.
But new seats also acknowledge true pages before they vouch for any. If founders miss such a page and take the thief's, the same rule gave the forgery, where the read is now a 503 (`norDoFoundersOutvoteNewSeats`).
Left to try: count only witnesses that had settled the page with most seats of the present roster in reach. That needs a new note on the disk and in `Fetched`.

From reading: if every honest holder's answer to that fetch is lost or over 2 s late, such new seats still vouch for a live branch. That is C3-silenced, with new seats in place of liars.
