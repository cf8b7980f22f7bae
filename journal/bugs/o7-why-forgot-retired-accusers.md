# O7: `why` forgot retired accusers

**How it showed.** After the two seats that made a block were retired it said "0 reporters at 0 sites accused it". After
a rotation it said that the quorum had expired. And the runbook's `allow add 0.0.0.0/0` emptied `repmesh blocks`, so the
false blocks could not be found. Found by an independent tester who followed the guides, on real processes.

**Cause.** The search took only the rows of seats that still count. The summary knew of two reasons for a quorum to be
gone, and this is a third.

**Fix.** Retired rows are searched too, and their verdicts are marked. The summary says that they no longer count.
`blocks --allowed`, or `/v1/blocks?allowed=true`, lists the pooled blocks that the allowlist overrides.

**Test.** `AfterACaptureTest`.

**Cost.** A search for a held block reads retired logs too. A field more in the answer.

**Beside a live quorum** they were still left out, as reading showed. Now the last life of each retired key's log is searched for any block. What is found weighs nothing there,
and does not displace the verdict of its seat's new key (`AfterACaptureTest.theyAreNamedBesideALiveQuorumToo...`). It costs a search for each key that has written in that time, or whose log's end is unknown.
