# Acknowledging on the marks of W seats

*Status: replaced by [two-ways-to-acknowledge](two-ways-to-acknowledge.md). Subject: logs.*

A page is acknowledged once a majority has marked it. W seats can be `fresh` without any honest one of those, since the two groups may share only liars. That is the root of five open bugs.

| bug | why a bare majority causes it |
|---|---|
| larger-side-fresh, split-quorum | Six honest seats and three liars of 16 acknowledge. The other seven and the same liars are fresh |
| local-forgery, and a log that stays unreadable after a split | The liars and a thief give the seats that missed a page a majority for another |
| fresh-mesh-cannot-read | Seven of 11 have a page. The four silent seats and two liars could have acknowledged another, before its key was stolen |

## Options

| option | outcome |
|---|---|
| Be fresh only with about 70% | Not built. A cut of 40% would make every node stale |
| Read whatever W seats have marked | Not built. It trades a 503 for a forgery in the last case above |
| Ask for W marks only while liars bridge a cut | Impossible. To the smaller side, that looks like seven dead seats |
| Always ask for W marks, and count ends and final heads to match | Built as a patch of three lines, and not kept |

## What the patch did

The tests of larger-side-fresh, split-quorum and fresh-mesh-cannot-read passed, and the split behind local-forgery could no longer be set up.

In all, 48 of 1,011 cases of `core` and 95 of 758 scenarios changed their result. Of those in `core`, most post while only a bare majority runs, as 4 of 7 or 6 of 11. The scenarios' failures were not read one by one.
The rule also withdraws item 27 of the promises, and leaves `recover` and `policy vouch` little use, since both exist to let a bare majority write.

It was left out for that work, and not because it failed. Each of those tests needs a replacement that is as strict. The upgrade needs a rule too: a page that a bare majority acknowledged before it, and that is not final yet, must still be met by the smaller counts.

## The rule that was kept

W is one seat more than it takes, in half of all sizes. The seats that acknowledge need only share an honest one with any W, and be most: A = max(majority, N − W + f + 1). A log's end then takes N − A + f + 1 answers, which is never over W.

| seats | majority | W | A | answers for an end, before | now |
|--:|--:|--:|--:|--:|--:|
| 7 | 4 | 5 | 4 | 5 | 5 |
| 11 | 6 | 7 | 7 | 8 | 7 |
| 16 | 9 | 10 | 10 | 11 | 10 |
| 3,000 | 1,501 | 1,800 | 1,800 | 2,099 | 1,800 |

W was built first, and changed 41 cases of `core`. It would also have kept four cases on real processes from reaching their bugs, since they post at 4 of 7. With A no count changes up to 10 seats.
The price is that two groups of W − 1 can share only liars, so a local read there is [provisional](bugs/local-forgery.md).

One guess above was wrong: no count closes split-unreadable. If the liars deny their marks, W − f honest seats with the true page face about as many with the forgery.

## The upgrade

A page that a bare majority acknowledged just before the stop can be missed by the smaller count, if liars deny it.

| option | outcome |
|---|---|
| Tell operators to wait for final heads before the stop | Not built. A crash, or an outage of a third, does not wait |
| Poll each log once by the old count | Not built. At 3,000 seats that is 9 million questions a node |
| Treat the upgrade as a change of roster | Not built. A takeover believes the author, who may be a thief |
| Keep the old counts until a head is final by them | Failed its test. A checkpoint may list the page before, and a final head allows for f liars only with the author among them |
| The same, but no seat endorses below its own mark, and the endorsers must meet any majority without the author | Kept, for [half the checkpoints](bugs/upgrade-hides-pages-before-split.md). It costs no message, and one flag in a report of marks |

A new key, and a founder that never ran before, inherit nothing. Like any seat that has lost its marks, they count among the f until that checkpoint.

The case retired-site-loses-entries had 6 of 11 seats acknowledge, which they no longer can. It now has 7 of 12, of which again all but one are retired.
