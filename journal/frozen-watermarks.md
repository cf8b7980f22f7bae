# Frozen watermarks

*Status: partly replaced by [slow-refill](slow-refill.md). Subject: blocks.*

## The problem

A seat holds its watermark back while a block that it has found lacks a certificate. A finding ends once the mesh's watermark has passed its life.
So if the finders are too few to certify it and too many to spare, nobody is fresh until its hold ends. [The earlier sweeps](third-core-sweeps.md) knew of no way left to get there. There were two.

| way | found by | cure |
|---|---|---|
| Just W seats run, and one restarts. It knows only the certified progress, up to a minute old, and finds a quorum that the others refuse as too late. This lasts until the next minute | seed 10338 | Progress is claimed every 5 s while the watermark is that old |
| Liars show a deciding vote to an island in whose cells they are its witnesses. After 10 s the page has left every memory, so at the heal nobody can fetch it | reading; `UnheldVoteTest` then passed with a cut of 3 s, and failed at all 19 honest nodes with one of 15 s | A page stays in memory until it is final |

## General cures that I did not build

All by reasoning.

| cure | why not |
|---|---|
| A finder lets go after some time | In an overloaded mesh that makes nodes fresh without a true block. A freeze is at least marked `stale` |
| It lets go once W seats have voted on a claim without that finding | Seats that refuse do not vote, so it takes a new claim or field. And the finders would still differ from the rest for a life |
| Seats endorse whatever over *f* have, as in Bracha's broadcast | One misled or sunk seat and the liars could then certify anything |

So I removed the causes: the seats must have the same evidence, and the same view of what is too late.

## What stays

**The hazard is not shown to be gone.** By reading, honest seats can still differ for good in two ways:

- A page is final and no honest disk has it, since all its witnesses lie, and then some seats restart.
- Pages that wait to be final fill their room. Each log has a share that no other can take, but a liar can overfill its own.

The cost of keeping those pages was not measured at size. It is at most 32 MiB.

## Since

Every node now keeps each page that it has heard on its disk, and serves it, so neither way is left. `UnevenEvidenceTest` shows a deciding vote to six seats of 16 in a cut of 90 s, with power cuts. All are fresh with the block after the heal.
