# Running the test suite side by side

*Status: stands. Subject: testing.*

## The problem

`.ci/run` took 42 minutes on 32 cores, so it was seldom run on the commit that landed. It ran Spin's searches in turn, and
then one Maven build in which each module was checked, compiled and tested before the next, four classes at a time at most.

## Where the CPU goes

All figures are from single runs on 24 cores of a 32-core machine, and other work used about five of those. So wall times are
high, and CPU times are the ones to compare.

| what | CPU seconds | wall |
|---|---|---|
| `lab`'s 1,016 tests, 20 threads in one JVM | 6,800 | 599 s |
| the build with static checks, then the 86 tests on real processes, 3 classes at a time | 5,900, without nodes that outlive their launcher | about 200 s, then 590 s |
| `core`'s 899 tests, 6 threads | 700 | 395 s, of which one test takes 359 |
| Spin's 37 searches | 150 | |
| the whole suite, as it now is | 14,450, likewise | see below |

On 32 cores that is a floor of 7.5 minutes. Ten minutes needs nearly every core busy all the time, while tests with deadlines run.

## What each change gained

| change | before | after |
|---|---|---|
| Tests wait for a build without static checks. Those compile into `target/lint` meanwhile | about 200 s | 34 s |
| Spin's searches run six at a time | their 150 s of CPU, in turn | 42 s |
| Simulated tests run by method, in one JVM | `LostDiskTest`'s methods add up to 1,185 s, and a class was not divided | all of `lab` in 599 s, in the same run |
| All parts run at once | a sum | the longest part. Not timed by itself |
| Simulations run at the lowest priority | | No gain in time. All 86 tests on real processes passed in both of two runs, at load averages up to 87 |

## Whole runs

It had 24 shared cores for 14 minutes and 12 after that, and took 19 minutes: `model` 47 s, `unit` 537, `processes` 648,
`core` 695, `lint` 737 and `lab.sim` 1,110. Those tests all passed. The linters found two faults in the new code, and `mesh` met the race below.
Its CPU time suggested 9 to 10 minutes on 32 free cores, and suggests about two hours on two.

**On 32 cores, at `bb896015`, it took over 14 minutes.** Every part but `lab.sim` had ended after 10. The last to run was one method of `LocalBlocksAfterRestartTest`, with over 430 s of CPU on one thread. That test goes with the second core.

## What failed

- **A JVM for each simulated class.** Of the nine that had ended after 160 s, none took under 35 s of CPU, probably since
  each JVM compiles the core again. `lab` has 88 such classes. It was stopped.
- **Several runs of Maven in one checkout** shared Surefire's temporary folder. One that found no test in a module deleted it under
  another, whose JVM then could not start. Each part now has its own.
- **The static checks at a low priority.** They are a chain of mostly single-threaded steps, and took 737 s instead of 200. They now have the normal one.
- **One priority for all simulations.** `core`'s one long test got 0.4 of a core beside `lab.sim`'s 24 threads. `lab.sim` now comes last; that gain is not measured.
- **Trusting priorities.** `1a1eca8a` passed on one 32-core machine, and on another three of `RigIT`'s four cases failed: a restarted node took 15.2 to 21.7 s to be fresh, where 15 are allowed.
  I take the simulations beside it for the cause, since a priority does not share out a core's second hardware thread or its caches, but could not look at that machine. The lab's simulations now wait for the tests that have deadlines.
- **A wrong guess:** that clusters could take the same addresses. They claim them with a symbolic link, which is atomic. The tests
  that could collide were those that start nodes without the launcher, on fixed addresses. They now use `Loopback`.

## With one core

At `95dbc3a7` the suite took 998 s on 32 cores that other work shared, at load averages around 60. **It has not been timed whole since the changes below.** Each figure is one run on that busy machine.

| part | seconds | what it waited for | change | after |
|---|---|---|---|---|
| `lab.sim` | 540 | One test played seed 7 three times and then seed 8: 532 s | The four run at once. And a profile of the long seeds had 63% in `Endorsements`, which read refused findings again on every tick | 156 s for both changes, on five cores |
| `processes` | 427 | `PolicyIT`, 257 s, started a JVM for each command, at 3 s of CPU | Its commands run in the test's JVM | 97 s, on two cores |
| | | `NftablesIT`, 264 s | Two classes. Six classes run at once, where five did | not run |
| `unit` | 391 | Maven tests modules in turn, and `node` took 223 s | `node` is a part of its own | not run |
| | | `OperatorTest`, 82 s, built every command's model for each line | Only the one that is named | 36 s |
| `mesh` | 178 | | It gets a fifth of the cores while tests with deadlines run | not run |

A class cache for the nodes that tests start was measured and left out. Four nodes took 4.3 to 5.5 s of CPU each to be fresh without it, and 3.4 to 3.5 with it, and it takes 20 s to make.

## On two cores

Fourteen of the classes on real processes ran in turn under `taskset`, with no limit on memory. Twelve passed, among them the demo's 16 nodes (318 s), the rig and `BlocksSpreadIT`'s 19.

- `HiddenPageIT`'s 34 nodes had not ended after six minutes. It now has 19, and passed in 151 s, on nodes that had also become cheaper.
- **`CheckIT` failed in four runs of four,** the last two at `0b1f4a9d`. Five unharmed nodes say `stale` 10 to 13 s into the first load, and in two runs the node that had been cut off was late too. No other promise broke. The test is unchanged.

Of its eight seats one lies, one is cut off and one is wiped, so each of the other five is needed for a wide majority. The same command outside Maven passed once, as did the second core's.
Two shorter runs passed too, and logged the parts of the watermark. Heartbeats were about 1 s late, but a node that was behind ended no sweep for up to 6.4 s. With the certificate, the mesh's watermark was 7.3 s old, of the 9.5 allowed.
Since `e85e9f44` it has [passed two runs of two](crowded-cores.md), so the margin there is little known.
