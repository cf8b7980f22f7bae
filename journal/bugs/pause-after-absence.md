# pause-after-absence

**Open.** Its answers are now marked.

**Found by** a model that wrote none of the code, [reading the tests](../reading-the-tests-a-fourth-time.md#found).

**How it showed.** A node was down for some lives during a pause. It came back `fresh`, and showed an older `early` block as `paused`.

**Cause.** An early block has no certificate. Whether it has held since before the pause shows only in verdicts that have left the evidence.

**What was done.** After a start, or an absence of over a life, the node says `stale` of each early block that it finds and holds back. It still does not enforce them. `PauseAfterRestartTest.orSaysThatItCannotTellOfThatOneAlone` shows the mark, and `aNodeThatWasDownForSeveralLivesKeepsAnOlderEarlyBlock` the bug.

| option, by reading | why not |
|---|---|
| Enforce in doubt | The pause is there to spare the prefixes that a fault keeps accusing, and those look the same |
| Search the logs, as `why --at` does | Every seat searches its disk, for each prefix and each life of the absence. A promotion has up to a million |
| Fetch the pages of the absence again | That is all the mesh's traffic of that time |
| Take the lists of over f seats | It takes a new message, and the early rule is each node's own. For a promotion alone it would work |

**Cost.** The mark is also on early blocks that did begin in the pause, even after a short restart. It lasts until they or the pause end.
