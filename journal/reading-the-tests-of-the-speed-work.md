# Reading the tests of the speed work

*Status: a check. Subject: testing.*

**Problem.** A fault test may be replaced only by one as strict, and a limit stands only if two situations look the same and need opposite answers.
A model that wrote none of the code read the changes from `514f5c06` to `b2502545`, so every verdict here is model-labelled. It ran no test.

## Weaker, worst first

| check | what changed | verdict |
|---|---|---|
| `BlocksInACutTest.aBacklogThatTakesLongToFetch...` | Nothing. It failed at `74889cb9`, and passed again with no fix | **It passes by luck:** [5 of 10 other seeds fail](bugs/slow-backlog-makes-majority-stale.md), and 6 did before. The bug is listed, but no test is expected to fail |
| `lab/planted` | Ten of 48 patches had stopped applying, six of them in these changes, with both on fsync and three on `fresh` | **Refitted** in `3c0a3e54`, with the same seeds, and all apply now. By the refitter's runs the simulator catches nine. **`never-withdraw` is not caught,** by `outgrown-roster` or `outgrown-liars`, and was not at `f155936a` either. Why was not traced. `block-at-some-nodes` now names `CERTIFIED_IS_NEVER_LOST`, which breaks before `CONNECTED_NODES_AGREE` can; `lift-at-some-nodes` still shows that one. Whether the other 38 compile was not tried |
| `TrailingNodeTest`, `aa64ff1d` | The test is new, and its workload was then changed since it failed. Clears come 10 s after the attack, not 1, and the lift after 20 s, not 10 | The test was wrong: it awaits no 200, so an attack could be newer than its clears. But the change left 5 lifts that could miss the 10 s, of 15. **Mended** in `851291d6`, and as strict again |
| The rig's throttle, `ec91d2d9` | It pins its node to one core | **A milder fault.** By the commit, the core's thread had got only a fifth of the share, so the new form is nearer to what it claims. `RigIT` has the same limits, and no record says that it had failed. Figures from before, such as those of slow-catch-up-at-size, do not compare with later ones |
| Two tests of `FeedCommandTest` | `SyslogSenderTest` wants the repeats to end after 3 minutes, not 5 s, and its shortest idle timeout is 3 s, not none | **Weaker, and justified:** the old end was the guess that [lost lines](syslog-delivery.md). Idle timeouts of 1 and 2 s should still work, and have no test |
| `PackageIT` | Packaging may take 15 minutes, not 4 | Justified: it now trains a cache. It is no fault test, and has one more check |

## As strict, or stricter

| test | as strict? |
|---|---|
| `BlockOriginsTest.aLiftThatOutwaits...` | Yes. It lost its mark as a known bug by waiting 3 s, not 1, but the old timing stays under the mark as `andOneThatWasClaimedPromptly` |
| `ClosingCoversTest.aLoneSurvivors...`, `RebootInAChangeTest` | Stricter. They are no longer expected to fail, and have more sizes |
| `LoadedEvidenceTest` | Yes. It changed with the early replay, and went back with it when a fault test failed |
| `CoreThreadTest` | Stricter. One failure must end the node |
| `PauseAfterRestartTest`, `EndedBlocksTest`, `PolicyPartnersTest`, `StandInNode`, `Liar`, `VoteBenchmark` | Yes. Helpers moved, or follow a signature |
| `model/rosters-pages.h` | Stricter. It checks every page on a line, and has one more broken form |

All other tests only gained cases. The simulator, the judges, `lab/promises`, `test-support` and the earlier cases are unchanged.

## The benchmark

Its traffic, judge and definitions are unchanged. Two things bear on comparisons:

- Above 1,200 seats the rig's simulated seats follow the new gap. Among 3,000 its node gets the same verdicts in 40% of the pages, so compare with `--set page_gap_ms=400` too.
- Nodes now start with profiles that were trained on the benchmark's own steady traffic. The package has them too. The old version has none unless it is trained by hand.

## Clocks in the new tests

Those of the core and the lab have fixed seeds and simulated time. Two others could fail on a machine that stalls:

- `EndedBlocksTest.aLiftIsDatedByOurClockWhateverTheMeshsTime` awaits no poll. It needs the first to be answered within 3 real seconds.
- `SyslogSenderTest.serve` counts idle seconds by `available()` on a real socket. With its new timeout of 3 s, a line has about a real millisecond to cross the loopback.

## Limits

`docs/promise-list.md` is unchanged.

| entry | verdict |
|---|---|
| A block outlasts its end by a suspension **and the delay of the keepers' answers** | **Doubtful.** It was widened after [seed 7900181](simulated-overload.md#what-it-found) failed, and no test shows the new part. One slow answer is ambiguous, but a doubt only ever grows (`Doubt.or`), and nothing shows that asking again could not narrow it |
| The same entry, for the `long-sleep` seeds 8200014 and 8200019 | **Not covered.** A `fresh` node says `local` where a certificate is overdue. The entry does not say that, the cause is by reading, and the known issues do not list it |
| A log whose author was down during a forced roster has no known end | Stands. Its test, `ClosingCoversTest.theLogOfAnAuthorThatIsDown...`, is not named |
| Pages before a lost one; a fast clock after a reboot in a cut; a node that is far behind | Narrower than before. The first two stand, and the last is also a known issue |
| A collector that keeps no connection for 3 minutes gets the whole state every hour | A limit. It left the known issues, and is in `docs/api.md` but not among the limits |

lone-survivor-waits is open, and has only a test that asserts today's behaviour.
