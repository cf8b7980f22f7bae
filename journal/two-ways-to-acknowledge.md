# Two ways to acknowledge a page

*Status: stands. Subject: logs.*

**The problem.** About 60% of the seats acknowledged a page. If the liars among them then denied it, and a thief gave the other 40% a rival, the honest seats stood 40 to 40.
Reads were 503s for good ([split-unreadable](bugs/split-unreadable.md)), and local reads at the misled seats gave the forgery with a mark ([local-forgery](bugs/local-forgery.md)).
`StolenKeyTest` and `check.py stolen-after-a-cut` showed both, and [an earlier attempt](older-branch.md) had proved that no rule for readers can mend it. So the 200 had to wait for more.

## Options

| option | writes with | outcome |
|---|--:|---|
| W marks, as before but never W − 1 | 60% | Model: one liar that denies its mark hides the page, at 7 seats |
| Over N / 2 + f marks, and reads as before | 70% | Model: two liars of 11 hide the page |
| The same, and reads by most marks | 70% | Model: a thief and a liar of 11 show two readers two majorities |
| The same, with a second vote after a fork, as in Alpenglow | 70% | By reasoning only. See below |
| Signed receipts, sent back to the seats | 60% | Arithmetic: 115 kB for each page and seat, at 3,000 |
| Always wait for the final head | 60% | Safe, but every post takes 0.7 s, not one round trip |
| W + f marks only | 80% | Safe, but 0 of 100 posts are acknowledged at W seats. Built as `1c0de3b1`, and taken out by `33b35a5a` |
| **W + f marks, or W seats have it as final** | 60% | Kept |

**The plan was 70%, and that was the wrong guess.** At 70% the true page has most marks, but not W honest ones. So some reader must go by most marks, and then W marks no longer prove a page:

| honest seats | liars say | what has happened |
|---|---|---|
| 51% have X, 29% have Y | Y | X was acknowledged |
| 31% have X, 49% have Y | X | Y had W marks, and was read |

Both show 51 to 49. Final heads would have needed a second vote, and seats would have had to freeze after a fork and say what they had seen. That is a view change.
At W + f, which is 80%, the honest receipts alone are W. Readers, final heads and repair keep their one rule, and only the author waits longer. The 70% bought nothing but a quicker answer with 20% to 30% away.

## The second path

The author asks every seat for a receipt once its page is final there. With checkpoints every 4 s [that had timed out](older-branch.md#waiting-for-a-final-head), and at 7 of 11 or 10 of 16 no head turned final at all.

| change | why |
|---|---|
| A final head takes W − 1 seats besides the author | It took W at half of all sizes, to bear a thief and f liars besides. But a thief could drop that margin by proving its own fork, and reads never had it |
| Two checkpoints a second while an author waits, of those logs only | A full one is 108 kB at 3,000 seats |
| The next maker that is heard stands in for a silent one | With 40% dead, five turns in a row are lost 1% of the time |
| A heartbeat goes at once with such an endorsement | It waited up to 750 ms |
| A seat stores the pages itself if the witnesses fall short | At 100 seats with 40% dead, about a fifth of the logs lose most witnesses (arithmetic) |

These were built together, so no gain was measured by itself. `SecondPathTest` posts 100 times, on simulated time with no delay on the links:

| seats that run | median | slowest | before, over 5 s |
|---|--:|--:|--:|
| 5 of 7 | 760 ms | 2,356 ms | |
| 7 of 11 | 677 ms | 1,432 ms | 30 of 30 |
| 10 of 16 | 670 ms | 1,830 ms | 30 of 30 |
| 24 of 40 | 775 ms | 1,331 ms | |

Those figures are of turns of 500 ms. Posts at the very moment of a 40% cut then took over 3 s in 2 of 8 seeds of `sites-cut-away`, at 20 seats.
The guess was dead makers, who are not yet known to be silent. Turns of 250 ms left 5 of 24, and a shorter wait for late pages changed nothing, so that was taken out.
The cause was that a maker left out its own log, since it had not asked itself. Now 40 of 40 pass, in 2.7 s at worst.

The first draft took 2f + 1 such receipts, which is enough for readers. But they need not meet the W seats that hand a roster over, so it takes W.

## What else the model and the tests found

- **Equal final heads are not enough.** Liars can leave each honest seat with another, so that no f + 1 agree. A seat now counts later ones on its own chain, and polls a split log by itself.
- **An answer to a poll was not synced.** A read could give a page that all had only heard, and after a power cut its rival.
- **Below its final head a seat gave a receipt for any page.** It now gives one for its mark, and the author checks that against what it has signed.
- **A seat that had lost its marks learnt them from a checkpoint of before the loss.** Quicker final heads turned an old test red.
- **The model's seats forget nothing, and real ones did.** A seat that holds no page kept 4 hashes across a restart. A thief led two sides 8 pages on, and the acknowledged page was not final after 900 s. With the oldest hashes saved too, it took 177 s at 40 seats.
- **Asking for final heads made an overload worse.** With 17 ms for each frame, 540 of 800 posts failed, and none before. A node that is behind now waits a post's whole time for marks, and none fails.
- **Receipts beyond a gap no longer count as marks.** Their hashes, their bounds and their part in a log's end are gone.

## What it costs

- An author asks 90% of the seats for marks, where it asked 68%. That is a third more receipts.
- At 7, 9, 12 seats and so on, one seat more must run: 5 of 7, not 4.
- With 20% to 40% away, each page has two receipts, and each seat saves its marks a few times a second. Links with a second of delay are then too slow for a post's deadline. Before the turns were shortened, so were 0.7 s and two detours. A retry gets its 200.
- One liar that keeps asking causes two small checkpoints a second.
- A holder that is cut off before a page is final shows it only in a 503's `disputed`, since a misled seat would look the same.
- Up to 5 seats, a thief is a fifth of the mesh or more, and can still split a log.
