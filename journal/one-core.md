# Deleting the second core

*Status: stands. Subject: the whole design.*

## The problem

With two cores, every part that met one had two sides: three interfaces with a choice behind them in the node, two programs in the simulator, two sets of seats in the rig, and two judges in the checker.
Worse, most tests of the node ran only on the default. So the third core had passed its own judges while nobody knew whether the console, the alerts or the runbook worked with it.

The second core's last commit is `33831a28`. The deletion is `95dbc3a7`, and `e35b61a8` moved `mesh` into `core`. [Why then.](third-core.md#why-it-became-the-only-core)
The old manual and the past runs are in `journal/second-core/`.

## How it was cut

A script listed what each Java file names, and whatever in `core` the node, the sensor and the third core could not reach was deleted.
Three threads held far more than they seemed to. One constant in `Rules` kept nearly all of the old credibility. The old proofs and the old archives kept the old page with its news, notices and excerpts, until they got readers of their own.

It grew on a branch that merged the main line every few minutes, and files kept their names until the end, so that the work on the third core could go on.

## What the old tests found in the third core

The tests of the API and the links, and all those on real processes, were run as they stood.

| found | by | mended by |
|---|---|---|
| The console's rate of verdicts and three series of the dashboard stood at 0, and the alert on forgeries could never fire | reading: the metrics' list against the code. A counter that is never counted is shown as 0, so the dashboard's test found data for it | Counting them under the old names |
| A stale node said `partial: false` | `CutOffIT` | Partial whenever it is not fresh |
| A log with two holders in reach was not `short_of_copies` | `DiskStateTest` | The author counts its witnesses' heartbeats. The second core asked them what they held, which cost two messages and is not back |
| A node that waits after a reboot did not name `repmesh recover` | `RecoverIT` | The sentence |

These tests held a rule that has changed, and now hold the new one:

| test | was | is |
|---|---|---|
| `RecoverIT` | waits after a crash of all | after a reboot of all |
| `OutOfReachIT` | a wiped node in a minority has no block | exactly its peer's certified one |
| `HiddenPageIT` | an island acknowledges, and the wiped author then writes nothing | it does not, and the author writes on after that page |
| `HostilePeersIT` | the liar forks on a timer | on clears that the test gives it to join |
| `CheckIT`, through the checker | copies were counted after a hostile node's 200 too | only after an honest one's, as many |
| `HostilePeerTest` | an unknown frame closes the link | it is skipped; `Peers` penalizes a malformed one |

## The fuzzers

The second core's messages were one sealed interface, which the fuzzers walked. The third's are records beside their rules, and most are not public.
A list in the tests would miss the next one, so `Decoders` finds every record with a `read` and a `write` among the classes.

The search for cost needs well-formed frames, since a malformed one only silences its sender. So it draws again, and halves its lists, until the record's own decoder takes it.
Two fixed recipes for each kind found every kind of message paid for. Heartbeats that were padded to 48 KiB scored 9.85 times the limit on what is spread.
They have a budget of their own, which the search did not know, and it now counts that as allowed. By arithmetic, that budget lets f liars cost each node 77 Mbit/s.

## What is left

- The whole suite first ran at `95dbc3a7`. It found two faults of lint, and two cases of `DailyCommandsIT` that assumed the second core: one read a weight before its certificate, and one's proof was too small. A longer list had not helped that, since a page takes only 1,000 of it.
- Jazzer and the search for cost have not been run on the new targets, only their everyday slices.
- Lost with the second core: the arena's studies of cost and divergence.
- A second reader found the changed tests as strict, but for `HiddenPageIT`, which no longer hides an acknowledged page. The checker's `put-back-barely-stored` has that case.
