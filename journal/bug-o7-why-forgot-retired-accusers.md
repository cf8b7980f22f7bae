# O7: `why` forgot retired accusers

**How it showed.** After the two seats that made a block were retired it said "0 reporters at 0 sites accused it". After
a rotation it said that the quorum had expired. And the runbook's `allow add 0.0.0.0/0` emptied `repmesh blocks`, so the
false blocks could not be found.

**Cause.** The search took only the rows of seats that still count. The summary knew of two reasons for a quorum to be
gone, and this is a third.

**Fix.** Retired rows are searched too, and their verdicts are marked. The summary says that they no longer count.
`blocks --allowed`, or `/v1/blocks?allowed=true`, lists the pooled blocks that the allowlist overrides.

**Test.** `AfterACaptureTest`.

**Cost.** A search for a held block reads retired logs too. A field more in the answer.

**What is left.** While the other accusers are a live quorum by themselves, only they are listed.
