# Every byte is paid for

*Status: stands. Subject: gossip.*

One guest could stop a node for minutes with an unsigned roster whose keys shared a hash code, stall the
mesh with one prefix at many ages, or have honest nodes relay and store a page of one item padded to 479 kB.
Every frame was well formed. The fuzzers looked only for crashes, on inputs of a few kilobytes, and the
simulator does not see CPU time.

## Frames

A peer's ration pays for a frame by its size before the frame is decoded. It gets the price back for pages
that were new and for snapshots and pages that were asked for.

| option | why not |
|---|---|
| charge everything, with no refund | All rations refill by 16 MB/s. Liars at their allowance could use up the rations of the honest nodes that relay them, and a catch-up would silence its own sources (arithmetic) |
| an answer to an open question is free | A table of open questions, and a liar can prompt a question whenever it likes |
| a size limit for each kind of message | Lists have limits already, and a paid-for frame of any size is as fair as many small ones. Not built |

A roster's rows are parsed, which is linear, and checked only after its signatures. News is opened only
after its seal.

## One encoding

News is decoded, written again and compared. Checking each width inside the reader would be cheaper, but
would be a second description of the format, and any freedom that it missed would be the same bug again.
Writing again takes 50 to 59 ns an item where reading alone took 22 to 24 (one thread's CPU time, pages of 60
items): 0.01 core at 274,000 items a second (extrapolated).

The allowance counts 32 bytes of news as an item. No valid item is that long, so an honest author never
pays more than before, and a padded page is refused unopened. A price nearer the usual 3 bytes would tax
sensors that see IPv6, and an author could no longer tell from its room whether a request fits.

## Tables

| option | |
|---|---|
| a secret in `Prefix.hashCode`, drawn once in each process | The smallest change, but it is global, unseeded state in `core` |
| rely on `HashMap` turning a crowded bucket into a tree | Needs comparable keys, which `Key` was not. fastutil's tables never do it |
| trees everywhere | More memory and cache misses in tables of 400,000 prefixes. Used where tables are small or seldom read |
| **tables that are handed a salt, and iterate in the order of insertion** | Chosen. `HashTablesTest` lists every class that may make any other kind, with the reason |

A rank in a snapshot must be the same on every node, so it cannot be salted. A row of the docket that
grows past 1,024 cases becomes a tree. Tables keyed by reporters' numbers are not salted: a number is
looked up in the directory first, so a peer can only choose among those that exist.

One pool at the rate of 300 seats took 0.023 to 0.026 core before and 0.025 to 0.027 after (`scripts/pool-cost`,
three runs each in turn on a busy machine; "after" includes other changes to the pool).

## Twins

| option | |
|---|---|
| leave guests' forks out of the digest of papers | A node that was down would never learn of one |
| count a twin's fork against the place | It would brand a key that did nothing |
| **hold the proof with its invitation, against that key alone** | Chosen |

Nodes that knew a guest by different keys then kept charging each other 64 kB for each relayed page that did not
fit, and kept pulling it. A failed proof of a fork now counts as a failed seal, and after either the peer's pages
of that guest are neither checked nor asked for until its link is new. A page of a guest that does not fit costs one
signature, the price at which a liar could already buy one. With 56 twins among 40 seats for 12 s (simulated), 1,449
frames of honest peers were dropped before and none after, and the most used of an honest ration fell from 32 MB to 7 kB.

## Work that a node does for itself

Pages were charged only if they were read while a message was being handled. A witness that saw a gap pulled from
itself a moment later, and searched its vault for free: 100 replayed seals a second took 8,963 ms of CPU in 5 s.
They now take 61 ms, where an idle mesh takes 56 (simulated, six nodes in one thread).

| option | |
|---|---|
| pull from the author instead | The pages may be on this disk alone |
| only charge the author for the search | An honest peer's pull could still be led into it, and would pay 2 MB |
| **search the vault only at a start, and charge the author for what a node asks of itself** | Chosen. A node claims only pages that it has followed, so a pull needs no more of the vault than the page that it names |

Reads for relayed pages that waited their turn, and for an answer that waited for a sync, are charged too. So is the
draft that follows the answer to a `Lack`: 5,000 of those got 268 MB before. A reviewer found these, and the search
did not: it knows neither sparse page numbers nor twins, and does not look at what honest peers are charged.

## The search for cost

[docs/model.md](details/lab.md#cost) says how it works. It counts calls and branches, by rewriting the core's
classes as they load, because CPU time on a busy machine is too noisy to climb on or to assert.

All simulated: five real nodes in one thread. Each figure is the share of the limit, so over 1 is a finding.

| recipe | before | after | how it was found |
|---|---|---|---|
| a roster of 20,000 colliding keys | 1.5 | 0.02 | known; the search finds it |
| one prefix at 40,000 ages | over 4, where the trial stops | 0.14 | known; the search finds it |
| padded news | 39 | 0.00 | known; the search finds it |
| confirmations of 8,000 IPv6 prefixes with one hash code | 1.6 | 0.25 | the search |
| 50,000 called prefixes with one rank | 1.5 | 0.76 | reading |
| pulls that search a large page and find nothing to send | 1.02 | 0.16 | reading; the search missed it |
| one prefix at many ages and 100 confidences | 1.2 after the first fix | 0.85 | by hand |

The first search kept only the dearest recipe of each kind, so padding hid the ages. It now starts afresh
after each finding. On the old code it was run with rosters of at most 20,000 rows, since one of 65,000 took minutes.
The limits were guessed before the first run, at a few times what honest pages cost, and have not been moved.
An element of an array copy first counted an eighth of a step, which hid the rank, and now counts half.

## What is left

- A liar can still fill its witnesses' disks at about five times its allowance, by making up gaps. A log
  that only its author holds looks the same as the last copy of an honest one. One budget for new pages
  and such repairs would close it, but would slow the repair of last copies threefold or more. Checking stamps
  does not close it: a seat that has used a tenth of its allowance for a year has the rest to make up.
- An honest peer still pays the size of a page that it relays in vain: one that a liar sent first, or a twin's.
  Allowances bound that, but in a mesh of hundreds the liars' allowances together are more than rations refill by (arithmetic).
- It also pays for a twin's pages that it sends to a repair, and for the search when its client reads a liar's sparse log.
- Evidence that has gone to the scratch files is filed as it came, so reading one prefix back costs as
  much as all that was said of it, repeats included. That is linear, and bounded by allowances.
- An item costs the same allowance whatever it does. The dearest ones cost several times the usual.
