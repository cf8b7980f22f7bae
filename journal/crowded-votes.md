# Votes too full for a watermark

*Status: stands. Subject: blocks.*

## The problem

[Two runs at 3,000 seats](three-thousand-seats.md#runs) faltered about 710 s in, and stayed stale even after the load had ended. Stack samples were in `ClaimRef.isWithin`, which is slow only for ragged masks.

## What it was

Two things, of which only the second is a fault of the protocol.

**The node had no slack.** Its thread was busy 0.86 to 0.90 of the time, and the collector stopped it for most of the rest. Expiry adds a pass over all prefixes each minute, and more tallies: about 0.1 core.
[Making it cheaper](cost-at-3000-seats.md) mends that.

**A mesh that had been late could not come back.** We found this by reading, and then played it in `CrowdedVotesTest`:

1. A late mesh makes large claims, which repeat the findings in flight. A seat skipped those that were certified meanwhile, so its masks were ragged, and up to 1 KB each.
2. A vote had about 4 KB at 3,000 seats. With four such tips it left out the watermark.
3. A claim of progress joins tips. But it had to be new, and progress needs watermarks.

With that room, 16 seats that restart with four such tips are not ready after 30 s under the old rules. Small meshes had 24 KB, so no test could meet it.
**That this is what the two runs met is an inference:** they recorded no votes, and we did not get the old code to minute 12 again. Our one try fell behind in its first minute, on a loaded machine.

## The rules now

| rule | why |
|---|---|
| A claim that joins tips needs no news, and is also due when they take a quarter of a vote | ends the deadlock |
| A seat also endorses what is certified already. Only its news counts against padding | an honest claim's mask is mostly one run |
| Tips get two thirds of a vote, and endorsements the rest | before, both lists were halved together, so endorsements could cost the watermark |
| A vote has 4 KiB at every size | small meshes test the limit |
| An endorsement is repeated only until its own news is certified, and grows only with news | see below |
| A refused debt does not count toward the 16 refusals of a tick | see below |

The last two come from 300 real nodes, where blocks waited 2 to 5 s for certificates while heartbeats were 0.6 s old, and votes had 400 to 1,700 bytes.
The rig cannot show that, since its seats all agree. Real ones differ on many debts, and debts come first in a claim. What each gains on real nodes was not measured apart.

**A wrong guess:** our first test had liars claim findings that were false in turn. It passed under the old rules, since false findings are read slowly, and a fifth tip or the next minute joined the rest.
It takes findings of an unknown kind, and a restart that stops the progress.

## Padding

Each seat's heartbeats had 16 bytes a millisecond at 3,000 seats, so 599 liars could make every node take 77 Mbit/s. Now they have 4, which makes 19.
A heartbeat over its budget is not pulled either. Sections of up to 1.6 KB all pass, and those of 6 KB once in 1.75 s.

A smaller bound on one heartbeat would not do: a vote must hold a whole mask to name and one to endorse. A guest's sections have 256 bytes, and no vote.

**Left open:** liars can still make honest votes long, by claims that are true in part. The same budget bounds that, at 96 Mbit/s for all seats together.
That (long-votes) has since been played. In `LongVotesTest` liars claim in every turn with masks of 1 KiB, and pass nothing on. Honest votes grow to 3.9 kB, yet all stay fresh and certify each block in time. It has 7 and 11 seats, so the bandwidth at 3,000 is still arithmetic.
