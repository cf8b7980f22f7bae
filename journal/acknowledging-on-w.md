# Acknowledging on the marks of W seats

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
