# A retired site lost its last entries

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** Five of 11 seats were retired while five others were down. Their logs read as 200 with 5 of 20 entries.

**Cause.** The end was counted among the present seats, and one holder's mark was passed over as a possible lie.

**Fix.** [Both rosters count](../taking-over-logs.md), and one mark is followed where too few old keys are left.

**Test.** `TakeoverTest`.

**Cost.** Such a log can be left with no known end, so that a read which reaches it is a 503.
