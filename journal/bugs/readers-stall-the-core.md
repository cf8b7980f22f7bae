# readers-stall-the-core, readers-stop-a-pause, readers-stop-a-lift

**Found by** a model that wrote none of the code, testing clients and connectors.

**How they showed.** All three took only read tokens.

| readers | what happened |
|---|---|
| 500 ask `/v1/reasons`, under a policy of 9,000 entries | Every post got 503, the node turned `stale`, and a block took 18 to 25 s |
| 14 download a log slowly | `policy pause`, `lift` and `promote` exited 1 |
| 200 ask `/v1/watches` | `policy lift` and `promote` timed out |

**Cause.** Readers had a line and a memory of their own only at the routes where that had once gone wrong. Everywhere else they shared the operator's, and any number of their calls could queue on the core's thread. `PolicyView.around` read every entry.

**Fix.** `CoreCalls` lets eight calls of read tokens at the core at a time, for every route. Watches, previews, `why`, logs, enforcers' lists, reporters, the fleet, outcomes and the policy's changes take their line and their memory by the token. `around` searches the sorted entries.

**Cost.** Long lists for full and sensor tokens may take 96 MiB more. A reader's call costs one more hop between threads.

**Not done.** Readers can still take the core's idle time. MISP and TAXII have one line for all tokens, and so have the searches behind `why`.

**Test.** `CoreCallsTest`, `LongListsTest.readersWhoHoldAllTheirMemoryLeaveSensorsAndOperatorsTheirLists`.
