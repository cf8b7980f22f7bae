# X2: a node that was late to see that nobody writes lost the excerpts of the dead

Who found it was not recorded.

**How it showed.** `SilentReportersTest#whatWasPassedOnWhileNobodyWrote*` failed once an unrelated change had shifted the nodes' heartbeats. Two nodes of 16 lacked three dead
reporters' verdicts for as long as the disks stayed full.

**Cause.** Excerpts go over the links only while no pages are written, and a node dropped those that came before it had seen that. Nodes see it up to a heartbeat
apart, and each sends an excerpt on only once. The two were a second later than the rest, and dropped every copy.

**Fix.** They wait (`EarlyExcerpts`), and count if the node comes to see that writing has stopped. When there are too many, the sender with the most loses its oldest.

**Test.** `SilentReportersTest#anExcerptThatComesJustBefore*`. The first test is unchanged.

**Cost.** Hostile seats can make a node hold 160,000 more items for 30 s.
