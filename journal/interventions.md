# Pausing, lifting and promoting blocks

*Status: stands. Subject: policy.*

## The problem

In a pilot, a bad rule took the blocks from 53 to 3,053 in 15 s. Nothing alerted, and a lift took a command at 21% of the seats.
A botnet that three sites saw could not be listed, and the policy holds 10,000 entries where a botnet has 400,000.

## Options

Only the chosen designs were built, but for the first table of early blocks. The others were rejected by argument, and have no numbers.

| question | rejected | why | chosen |
|---|---|---|---|
| What does an entry name? | The prefixes | 400,000 signed entries | A rule: a date, a span of time, or a number of sites |
| What does a lift do? | Counts as a certified clear | Votes would read the policy, and policy keys could then stall certificates | Hides the block, which is still renewed and scored |
| Which blocks does `--since` end? | Those that began since | A node that restarts knows a block's beginning only for 70 minutes, so nodes would differ | Those whose newest quorum is in the span. The price: an older block that was renewed in it goes too |
| What does a pause hold back? | What a node sees begin | After a restart every block begins | What began by its first claim's turn. That was the turn of whichever claim came first, and is now the least |
| How is a pause extended? | The new entry states its start | One stolen key could state a year ago, and free everything | Pauses that overlap are one |
| One key's 30 minutes | Refuse more from peers | Nodes would differ by the order of arrival | The earliest count, by date |
| Where is a pause's effect kept? | Worked out at each look | No event could tell the state before | Four bits for each prefix that is held back |
| Which watches does the early tier tally? | All, 200 a tick, as before | A round of 400,000 takes 250 s | Those with new verdicts, in rounds that rest by their work; all of them once when the rule changes |
| A promotion's hold | The tier's 120 s | It would drop only a part of what the operator had just listed | A life |

## Measured

Four real nodes shared two cores of a busy machine, so each had half a core. There were 400,000 prefixes, and one node ran nftables. A client timed one new block after another meanwhile. Each figure is of one run.

| | in force at all, s | CPU of a node, s | packets follow by, s | slowest new block, s |
|---|--:|--:|--:|--:|
| none | | | | 0.96 |
| promote, early blocks in a sorted tree (`b7d4e053`) | 13.2 | 6.4 | not run | 1.44 |
| promote, in the table of pooled blocks | 9.8 | 4.7 | 11.0 | 1.29 |
| its end: without nftables; with | 3.5; 5.3 | 1.7; 2.5 | 5.5 | 0.97 |
| a pause that was drafted before the blocks | 5.0; 7.0 | 2.3; 3.4 | 7.0 | |
| its end | 5.2; 7.3 | 2.4; 3.5 | 7.9 | 1.40 |
| lift | 6.0; 12.9 | 2.9; 6.1 | 13.5 | 1.39 |

Both cores were full throughout, so the time is twice a node's CPU. The second run had a profiler at one node, and the machine's load was 40 to 58 and not 25 to 34. So the table's gain is not shown by itself.
The core's thread took 2.3 s of the promotion and 2.9 s of the lift, nearly all waiting for memory in hash tables. The history's thread took 1.2 s of the lift.
With 3,000 seats and 225 verdicts on a prefix, a tally by site took 6 to 7 µs in a loop. That adds about 2 s to a promotion.

## What went wrong

- When one key ended its own pause, a longer pause that had continued it lost its start, and released all that was held back. A removal now breaks the chain only if it came before the next pause.
- The ring of events kept a state in three bits, and `paused` is the ninth.

## A restart during a pause

A node that started in a pause took an old block for a new one. Its beginning came from the first claim or verdict that was still kept, and those expire after 70 and 10 minutes. An early block began anew with its newest verdict.
The same cause had a form with no restart: a block that had returned after a lift was dated by its newest quorum, so its first renewal in a pause paused it.

| option | why not |
|---|---|
| A renewal's finding states the block's beginning | A new field that every seat must check, and that a restarted seat could not |
| Keep all claims while a pause lasts | Votes would read the policy, and a day's claims would be kept. It does nothing for `local` or `early` |
| Always save each block's beginning | Writes all the time, for a rare event |
| Save the prefixes as the pause begins | A block that ends while the node is down, and begins again, would pass for old |
| **Save the older blocks during a pause, each with its newest time and its end** | Chosen. A block that is found after a start continues a saved one if it begins before that one's end, and no clear or lift lies between |

The list is beside the key, so it outlives a wipe. It is about 22 bytes a block, in 16 values for each kind. A node that missed the pause's beginning tallies the verdicts from before it.

## A backdated pause

One key could date a pause up to 30 minutes back, and so pause blocks that were in force. A date just before midnight also spent yesterday's minutes today, for 60 in one day.
An earlier date gains no other minutes: to be in force now, it must cover the pause that it pushes out of the budget.

Now a node refuses such a pause from a client, and each day is charged its part. Peers must still be believed, or a pause that a cut had delayed would hold at some nodes only.
To date it by its arrival at each node was rejected for the same reason. So a captured seat can still pass one on, which is [a limit](../docs/limits.md#of-a-pause).

## Measured again, at `c43f28a0`

Four real nodes shared two cores of a machine with a load of 90 to 150, with 400,000 prefixes and no enforcer. Each figure is of one run, and all but the pause had a profiler at one node.

| | in force at all, s | CPU of a node, s | of that in the core's thread, s |
|---|--:|--:|--:|
| promote | 10.1 | 4.7 | 3.0 |
| its end | 3.7 | 1.6 | 0.9 |
| lift | 8.9 | 3.3 | 1.6 |
| pause, with all of them older | not timed | 2.7 | 2.0 |

Nothing was made faster. The profile is flat: of the promotion, the tally took 0.9 s, the history 0.5 and the new category of each event 0.3. Of the lift, the history took 1.0 s. The rest is lookups in several tables.
The pause wrote about 9 MB beside the key. A node that was killed in it came back with all 400,000 in force, and 100 newer ones paused.

## Not shown

The 10 s were missed three times on half a core, and never measured on a whole one. Nothing ran above 8 real nodes or 40 simulated ones, and the simulator's seeds draw no intervention.
